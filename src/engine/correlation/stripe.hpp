#pragma once

#include <hwy/aligned_allocator.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "correlation/kernel.hpp"
#include "correlation/window.hpp"
#include "graph/stripes.hpp"

namespace comove {

/// One stripe of one view's graph, kept up from exact running sums of products: 8 bytes and a bit
/// for each of its pairs. Its edges depend on the last window alone, never on the way there.
class Stripe {
 public:
  explicit Stripe(StripeId id = {}) : id_(id) {}

  /// Moves to `window` and returns the pairs that flipped, as an edge set. The window may be any
  /// with no fewer instruments. One that is a few steps later on the same Tape costs about one pass
  /// over the sums, and any other a rebuild.
  std::string advance(WindowPtr window);

  /// The edges, as an edge set.
  std::string snapshot() const;

  /// Null before the first advance().
  const WindowPtr& window() const { return window_; }

 private:
  struct Band {
    Vertex first_row = 0;
    std::size_t tiles = 0;
    hwy::AlignedFreeUniquePtr<double[]> sums;
    /// Row after row, a word a tile.
    std::vector<std::uint64_t> edges;
  };

  void grow(Vertex instruments);
  void add_slices(std::span<const SlicePtr> slices, double sign);
  void set_terms(const Slice& entering, const Slice& leaving);
  std::string step();
  void settle(Band& band, kernel::Pair pair) const;

  StripeId id_;
  WindowPtr window_;
  std::vector<Band> bands_;
  /// Of the whole universe.
  std::size_t tiles_ = 0;
  hwy::AlignedFreeUniquePtr<kernel::Terms[]> terms_;
};

}  // namespace comove
