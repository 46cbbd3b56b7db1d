#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "comove/settings.pb.h"

namespace comove {

/// Which windows of a file or a log to look at, and how.
struct Selection {
  /// Both ends are included.
  Version from = Version::min();
  Version to = Version::max();
  /// Empty for the first.
  std::string view;

  /// Any that is set replaces the recorded setting.
  std::optional<std::uint32_t> threshold_e4;
  std::optional<bool> market_neutral;
  std::optional<std::uint32_t> horizon;
  std::optional<std::uint32_t> window;
  std::optional<std::uint32_t> min_moves;
  std::optional<std::uint32_t> groups;
  std::optional<std::uint32_t> min_size;

  /// Throws Error if the result is invalid.
  wire::Settings applied_to(wire::Settings settings) const;
};

}  // namespace comove
