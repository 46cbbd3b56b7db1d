#include "correlation/stripe.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <new>
#include <utility>

#include "base/error.hpp"
#include "correlation/exact.hpp"
#include "graph/edge_set.hpp"

namespace comove {
namespace {

using kernel::kTileColumns;
using kernel::kTileSums;

/// How many slices one pass of a rebuild adds. A tile's worth of them fits the nearest cache.
constexpr std::size_t kPassDepth = 64;

/// How many bands use a tile's worth of slices while it is in that cache.
constexpr std::size_t kPassBands = 8;

/// Each of a margin's three products is within 2^-44 * sqrt(a.squares * b.squares) of the truth
/// (see Loading), and rounding them adds less. The square of this is 2^-40, which covers it all.
constexpr double kDoubt = 0x1p-20;

/// The bar of an instrument that may have no edges. Any other bar is above 2^-64, so the product
/// of the two dwarfs every sum, and the square of this one is still finite.
constexpr double kOutOfReach = 0x1p256;

template <typename T>
hwy::AlignedFreeUniquePtr<T[]> allocate(std::size_t items) {
  auto memory = hwy::AllocateAligned<T>(items);
  if (!memory) throw std::bad_alloc();
  return memory;
}

/// Some slices as doubles, in blocks of `width` instruments. A block holds slice after slice.
class Factors {
 public:
  Factors(std::span<const Slice* const> slices, Vertex instruments, Vertex width)
      : depth_(slices.size()), values_(allocate<double>(depth_ * instruments)) {
    double* next = values_.get();
    for (Vertex first = 0; first < instruments; first += width) {
      for (const Slice* slice : slices) {
        for (Vertex v = first; v < first + width; ++v) *next++ = (*slice)[v];
      }
    }
  }

  const double* from(Vertex first) const { return &values_[first * depth_]; }

 private:
  std::size_t depth_;
  hwy::AlignedFreeUniquePtr<double[]> values_;
};

void write_rows(EdgeSetWriter& writer, Vertex first_row, std::span<const std::uint64_t> band) {
  const std::size_t tiles = band.size() / kBandRows;
  for (Vertex row = 0; row < kBandRows; ++row) {
    writer.add_row(first_row + row, band.subspan(row * tiles, tiles));
  }
}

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
  for (const Band& band : bands_) write_rows(writer, band.first_row, band.edges);
  return std::move(writer).finish();
}

void Stripe::grow(Vertex instruments) {
  // A new instrument's earlier returns are 0, so its sums are too.
  while (id_.first_row(bands_.size()) < instruments) {
    Band band{.first_row = id_.first_row(bands_.size())};
    band.tiles = band.first_row / kTileColumns + 1;
    band.sums = allocate<double>(band.tiles * kTileSums + kernel::kLookAhead);
    std::fill_n(band.sums.get(), band.tiles * kTileSums, 0);
    band.edges.resize(band.tiles * kBandRows);
    bands_.push_back(std::move(band));
  }
  if (const std::size_t tiles = instruments / kTileColumns + 1; tiles > tiles_) {
    tiles_ = tiles;
    terms_ = allocate<kernel::Terms>(tiles);
  }
}

void Stripe::add_slices(std::span<const SlicePtr> slices, double sign) {
  std::vector<const Slice*> moving;
  for (const SlicePtr& slice : slices) {
    if (!slice->returns.empty()) moving.push_back(slice.get());
  }
  for (std::span rest{moving}; !rest.empty();) {
    const auto pass = rest.first(std::min(kPassDepth, rest.size()));
    rest = rest.subspan(pass.size());
    const Factors rows(pass, tiles_ * kTileColumns, kBandRows);
    const Factors columns(pass, tiles_ * kTileColumns, kTileColumns);
    for (std::size_t first = 0; first < bands_.size(); first += kPassBands) {
      const auto bands =
          std::span(bands_).subspan(first, std::min(kPassBands, bands_.size() - first));
      for (std::size_t tile = 0; tile < bands.back().tiles; ++tile) {
        for (Band& band : bands) {
          if (tile >= band.tiles) continue;
          kernel::add_products(&band.sums[tile * kTileSums], rows.from(band.first_row),
                               columns.from(tile * kTileColumns), pass.size(), sign);
        }
      }
    }
  }
}

void Stripe::set_terms(const Slice& entering, const Slice& leaving) {
  const Window& window = *window_;
  const double root_threshold = std::sqrt(window.view().threshold_e4() / 1e4);
  for (std::size_t tile = 0; tile < tiles_; ++tile) {
    kernel::Terms& terms = terms_[tile];
    std::int64_t most_squares = 0;
    for (std::size_t i = 0; i < kTileColumns; ++i) {
      const Vertex v = tile * kTileColumns + i;
      const bool moves =
          v < window.instruments() && window.moves(v) >= window.settings().min_moves();
      const Loading x = moves ? loading(window, v) : Loading{};
      terms.entering[i] = entering[v];
      terms.leaving[i] = leaving[v];
      terms.mean[i] = x.mean;
      terms.market[i] = x.market;
      terms.bar[i] = x.spread > 0 ? x.spread * root_threshold : kOutOfReach;
      if (x.spread > 0) most_squares = std::max(most_squares, window.moments(v).squares);
    }
    terms.doubt = kDoubt * std::sqrt(most_squares);
  }
}

std::string Stripe::step() {
  EdgeSetWriter flips;
  std::vector<std::uint64_t> words;
  std::vector<kernel::Pair> close;
  for (Band& band : bands_) {
    words = band.edges;
    close.clear();
    kernel::step_band(band.sums.get(), band.first_row, terms_.get(), band.edges, close);
    for (const kernel::Pair pair : close) settle(band, pair);
    std::ranges::transform(words, band.edges, words.begin(), std::bit_xor{});
    write_rows(flips, band.first_row, words);
  }
  return std::move(flips).finish();
}

void Stripe::settle(Band& band, kernel::Pair pair) const {
  const std::size_t row = pair.row - band.first_row;
  const std::size_t tile = pair.column / kTileColumns;
  const std::size_t column = pair.column % kTileColumns;
  const double products = band.sums[tile * kTileSums + row * kTileColumns + column];
  const std::uint64_t bit = std::uint64_t{1} << column;
  std::uint64_t& word = band.edges[row * band.tiles + tile];
  word &= ~bit;
  if (reaches_threshold(*window_, pair.row, pair.column, std::llround(products))) word |= bit;
}

}  // namespace comove
