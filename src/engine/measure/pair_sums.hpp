#pragma once

#include <hwy/aligned_allocator.h>

#include <cstdint>
#include <span>
#include <vector>

#include "graph/stripes.hpp"
#include "measure/kernel.hpp"
#include "view/window.hpp"

namespace comove {

/// Tells which pairs of one stripe reach a window's threshold, from exact running sums of products:
/// 8 bytes for each pair. Its answers depend on the last window alone, never on the way there.
class PairSums {
 public:
  explicit PairSums(StripeId id) : id_(id) {}

  /// Starts the move to `window`, which has no fewer slots than the last. One that is a few places
  /// later on the same Tape costs about one pass over the sums, and any other a rebuild.
  void begin(WindowPtr window);

  /// Finishes the move for one band, and sets a bit in `rows` for each of its pairs that reaches
  /// the threshold. Call it once for every band after begin(). `rows` holds the band's rows one
  /// after another, band_words() each. Bits on and above the diagonal mean nothing.
  void test_band(std::uint32_t band, std::span<std::uint64_t> rows);

  static constexpr std::size_t band_words(Vertex first_row) {
    return first_row / kernel::kTileColumns + 1;
  }

 private:
  struct Band {
    Vertex first_row = 0;
    std::size_t tiles = 0;
    hwy::AlignedFreeUniquePtr<double[]> sums;

    double& sum(Vertex row, Vertex column);
  };

  void grow(Vertex instruments);
  void add_places(const Window& window, std::span<const Place> places, double sign);
  void recompute(std::span<const Vertex> changed, std::span<const Place> places);
  void set_terms();

  StripeId id_;
  WindowPtr window_;
  std::vector<Band> bands_;
  /// Of the whole universe.
  std::size_t tiles_ = 0;
  hwy::AlignedFreeUniquePtr<kernel::Terms[]> terms_;
  std::vector<kernel::Pair> close_;
};

}  // namespace comove
