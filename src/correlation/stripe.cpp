#include "correlation/stripe.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "base/error.hpp"
#include "correlation/exact.hpp"
#include "graph/edge_set.hpp"

namespace comove {
namespace {

using kernel::kTileColumns;
using kernel::kTileSums;

/// How many slices one pass of a rebuild adds. A tile's worth of them fits the nearest cache.
constexpr std::size_t kPassDepth = 64;

/// Each of a margin's three products is within 2^-44 * sqrt(a.squares * b.squares) of the truth
/// (see Loading), and rounding them adds less. The square of this is 2^-40, which covers it all.
constexpr double kDoubt = 0x1p-20;

/// How many steps `to` lies after `from`, if it shares enough slices to be worth sliding to.
std::size_t steps_between(const Window& from, const Window& to) {
  const auto before = from.slices();
  const auto after = to.slices();
  const std::size_t steps =
      count(to.version()) / to.settings().step_s() - count(from.version()) / to.settings().step_s();
  const bool slides = before.size() == after.size() && steps <= after.size() / 2 &&
                      std::ranges::equal(before.subspan(steps), after.first(after.size() - steps));
  return slides ? steps : 0;
}

}  // namespace

std::string Stripe::advance(WindowPtr window) {
  const WindowPtr before = std::exchange(window_, std::move(window));
  invariant(!before || before->instruments() <= window_->instruments(), "instruments never leave");
  grow(window_->instruments());
  const auto slices = window_->slices();
  // The pass that tests the pairs adds the last slice, so only the others are added here.
  if (const std::size_t steps = before ? steps_between(*before, *window_) : 0; steps > 0) {
    add_slices(before->slices().subspan(1, steps - 1), -1);
    add_slices(slices.last(steps).first(steps - 1), 1);
    set_terms(*slices.back(), *before->slices().front());
  } else {
    for (Band& band : bands_) std::fill_n(band.sums.get(), band.tiles * kTileSums, 0);
    add_slices(slices.first(slices.size() - 1), 1);
    set_terms(*slices.back(), Slice{});
  }
  return step();
}

std::string Stripe::snapshot() const {
  EdgeSetWriter writer;
  for (const Band& band : bands_) {
    for (Vertex row = 0; row < kBandRows; ++row) {
      writer.add_row(band.first_row + row,
                     std::span(band.edges).subspan(row * band.tiles, band.tiles));
    }
  }
  return std::move(writer).finish();
}

void Stripe::grow(Vertex instruments) {
  // A new instrument's earlier returns are 0, so its sums are too.
  while (id_.first_row(bands_.size()) < instruments) {
    Band band{.first_row = id_.first_row(bands_.size())};
    band.tiles = band.first_row / kTileColumns + 1;
    band.sums = hwy::AllocateAligned<double>(band.tiles * kTileSums);
    std::fill_n(band.sums.get(), band.tiles * kTileSums, 0);
    band.edges.resize(band.tiles * kBandRows);
    bands_.push_back(std::move(band));
  }
  if (const std::size_t tiles = instruments / kTileColumns + 1; tiles > tiles_) {
    tiles_ = tiles;
    terms_ = hwy::AllocateAligned<kernel::Terms>(tiles);
  }
}

void Stripe::add_slices(std::span<const SlicePtr> slices, double sign) {
  std::vector<const Slice*> moving;
  for (const SlicePtr& slice : slices) {
    if (!slice->returns.empty()) moving.push_back(slice.get());
  }
  for (std::size_t first = 0; first < moving.size(); first += kPassDepth) {
    const std::size_t depth = std::min(kPassDepth, moving.size() - first);
    const auto factors = hwy::AllocateAligned<double>(tiles_ * depth * kTileColumns);
    const auto at = [&](Vertex v) {
      return &factors[v / kTileColumns * depth * kTileColumns + v % kTileColumns];
    };
    for (std::size_t k = 0; k < depth; ++k) {
      const Slice& slice = *moving[first + k];
      for (Vertex v = 0; v < tiles_ * kTileColumns; ++v) at(v)[k * kTileColumns] = slice[v];
    }
    for (Band& band : bands_) {
      for (std::size_t tile = 0; tile < band.tiles; ++tile) {
        kernel::add_products(&band.sums[tile * kTileSums], at(band.first_row),
                             at(tile * kTileColumns), depth, sign);
      }
    }
  }
}

void Stripe::set_terms(const Slice& entering, const Slice& leaving) {
  const Window& window = *window_;
  const double root_threshold = std::sqrt(window.view().threshold_e4() / 1e4);
  for (Vertex v = 0; v < tiles_ * kTileColumns; ++v) {
    const bool moves = v < window.instruments() && window.moves(v) >= window.settings().min_moves();
    const Loading x = moves ? loading(window, v) : Loading{};
    kernel::Terms& terms = terms_[v / kTileColumns];
    const std::size_t i = v % kTileColumns;
    terms.entering[i] = entering[v];
    terms.leaving[i] = leaving[v];
    terms.mean[i] = x.mean;
    terms.market[i] = x.market;
    terms.bar[i] =
        x.spread > 0 ? x.spread * root_threshold : std::numeric_limits<double>::quiet_NaN();
    terms.doubt[i] = moves ? kDoubt * std::sqrt(window.moments(v).squares) : 0;
  }
}

std::string Stripe::step() {
  EdgeSetWriter flips;
  std::vector<std::uint64_t> edges;
  std::vector<std::uint64_t> close;
  for (Band& band : bands_) {
    edges.resize(band.edges.size());
    close.resize(band.edges.size());
    kernel::step_band(band.sums.get(), band.first_row, terms_.get(), edges, close);
    settle(band, close, edges);
    for (std::size_t w = 0; w < edges.size(); ++w) {
      edges[w] ^= std::exchange(band.edges[w], edges[w]);
    }
    for (Vertex row = 0; row < kBandRows; ++row) {
      flips.add_row(band.first_row + row, std::span(edges).subspan(row * band.tiles, band.tiles));
    }
  }
  return std::move(flips).finish();
}

void Stripe::settle(const Band& band, std::span<const std::uint64_t> close,
                    std::span<std::uint64_t> edges) const {
  for (std::size_t w = 0; w < close.size(); ++w) {
    for (std::uint64_t word = close[w]; word != 0; word &= word - 1) {
      const std::size_t row = w / band.tiles;
      const std::size_t tile = w % band.tiles;
      const int bit = std::countr_zero(word);
      const auto products =
          static_cast<std::int64_t>(band.sums[tile * kTileSums + row * kTileColumns + bit]);
      if (reaches_threshold(*window_, band.first_row + row, tile * kTileColumns + bit, products)) {
        edges[w] |= std::uint64_t{1} << bit;
      }
    }
  }
}

}  // namespace comove
