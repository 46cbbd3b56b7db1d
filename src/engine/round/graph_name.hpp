#pragma once

#include <compare>
#include <cstdint>

#include "base/time.hpp"

namespace comove {

/// Which graph a piece belongs to. A version alone does not say: after the log has lost its tail, a
/// node that has yet to notice holds other returns under the same versions.
struct GraphName {
  /// 0 for the empty graph, from which a snapshot starts.
  Version version;
  /// The Window::id() of the window that the graph was computed from.
  std::uint64_t window_id = 0;

  /// The graph that a StripeUpdate or a GraphUpdate leads to, and the one that it starts from.
  static GraphName of(const auto& update) {
    return {to_version(update.version()), update.window_id()};
  }
  static GraphName base_of(const auto& update) {
    return {to_version(update.base()), update.base() == 0 ? 0 : update.base_window_id()};
  }

  auto operator<=>(const GraphName&) const = default;
};

}  // namespace comove
