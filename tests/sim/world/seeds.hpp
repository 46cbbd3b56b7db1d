#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdint>
#include <cstdlib>

namespace comove::sim {

/// COMOVE_SEEDS=FIRST-LAST replaces the fixed seeds, and COMOVE_TRACE=1 shows the nodes' logs and
/// the records.
inline auto seeds(std::uint64_t fixed_count, std::uint64_t fixed_first = 0) {
  spdlog::set_level(std::getenv("COMOVE_TRACE") != nullptr ? spdlog::level::debug
                                                           : spdlog::level::off);
  const char* range = std::getenv("COMOVE_SEEDS");
  if (range == nullptr)
    return testing::Range<std::uint64_t>(fixed_first, fixed_first + fixed_count);
  char* dash = nullptr;
  const std::uint64_t first = std::strtoull(range, &dash, 10);
  return testing::Range<std::uint64_t>(
      first, (*dash == '-' ? std::strtoull(dash + 1, nullptr, 10) : first) + 1);
}

}  // namespace comove::sim
