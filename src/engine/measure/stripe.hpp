#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "comove/farm.pb.h"
#include "graph/stripes.hpp"
#include "measure/pair_sums.hpp"
#include "view/window.hpp"

namespace comove {

/// One stripe of one view's graph: it turns windows into flips, whatever the kind of view. Its
/// edges depend on the last window alone, never on the way there.
class Stripe {
 public:
  explicit Stripe(StripeId id = {}) : id_(id), recent_(id) {}

  /// Moves to any window, and returns the change. That is a snapshot the first time, and whenever
  /// the window has fewer slots than the last, because then the stripe starts afresh.
  wire::StripeUpdate advance(WindowPtr window);

  /// The change from the empty graph. Not before the first advance().
  wire::StripeUpdate snapshot() const;

  /// Null before the first advance().
  const WindowPtr& window() const { return window_; }

 private:
  wire::StripeUpdate describe(const Window* base, std::string flips) const;

  StripeId id_;
  WindowPtr window_;
  PairSums recent_;
  /// For an emerging view.
  std::optional<PairSums> earlier_;
  /// For each band, its rows one after another.
  std::vector<std::vector<std::uint64_t>> edges_;
};

}  // namespace comove
