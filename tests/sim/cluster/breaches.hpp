#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>
#include <vector>

namespace comove::sim {

/// What the checkers have found, a line each.
struct Breaches {
  template <typename... Args>
  void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
    if (!holds) found.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  std::vector<std::string> found;
};

}  // namespace comove::sim
