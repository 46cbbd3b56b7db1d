#pragma once

#include <ctime>

namespace comove {

/// The processor time that `action` takes.
double cpu_ms(const auto& action) {
  const std::clock_t start = std::clock();
  action();
  return 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

}  // namespace comove
