#include "measure/pair_sums.hpp"

#include <algorithm>
#include <cmath>
#include <new>
#include <numeric>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "view/exact.hpp"

namespace comove {
namespace {

using kernel::kTileColumns;
using kernel::kTileSums;

/// How many places one pass of a rebuild adds. A tile's worth of them fits the nearest cache.
constexpr std::size_t kPassDepth = 64;

/// How many bands use a tile's worth of places while it is in that cache.
constexpr std::size_t kPassBands = 8;

/// When more than one series in this many has changed, a rebuild is cheaper than mending the sums.
constexpr std::size_t kRebuildShare = 16;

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

using Pass = std::span<const Place* const>;

/// The returns of some slots at some places, as doubles, in blocks of `width` slots. A block holds
/// place after place, and the last is padded with zeros.
class Factors {
 public:
  Factors(const Window& window, Pass pass, std::span<const Vertex> slots, std::size_t width)
      : depth_(pass.size()), values_(allocate<double>(depth_ * (slots.size() + width))) {
    double* next = values_.get();
    for (std::size_t first = 0; first <= slots.size() / width * width; first += width) {
      for (const Place* place : pass) {
        for (std::size_t i = first; i < first + width; ++i) {
          *next++ = i < slots.size() ? window.at(*place, slots[i]) : 0;
        }
      }
    }
  }

  const double* from(std::size_t first) const { return &values_[first * depth_]; }

 private:
  std::size_t depth_;
  hwy::AlignedFreeUniquePtr<double[]> values_;
};

std::vector<Vertex> all_slots(const Window& window) {
  std::vector<Vertex> slots(window.instruments());
  std::iota(slots.begin(), slots.end(), 0);
  return slots;
}

/// Calls `add` with the places that are `wanted`, kPassDepth at a time.
void in_passes(std::span<const Place> places, const auto& wanted, const auto& add) {
  std::vector<const Place*> chosen;
  for (const Place& place : places) {
    if (!place.returns->is_zero() && wanted(place)) chosen.push_back(&place);
  }
  for (Pass rest{chosen}; !rest.empty(); rest = rest.subspan(std::min(kPassDepth, rest.size()))) {
    add(rest.first(std::min(kPassDepth, rest.size())));
  }
}

/// How many places `to` lies after `from`, if it shares enough of them to be worth sliding to.
std::optional<std::size_t> places_between(const Window& from, const Window& to) {
  const std::size_t shift = to.position() - from.position();
  const bool slides =
      from.length() == to.length() && shift <= to.length() / 2 &&
      std::ranges::equal(from.places().subspan(shift), to.places().first(to.length() - shift), {},
                         &Place::returns, &Place::returns);
  return slides ? std::optional(shift) : std::nullopt;
}

/// The slots whose series in `to` does not continue that in `from`: a new holder, or a new cap. A
/// vacant slot is not among them, since its sums are not looked at until it is held again.
std::vector<Vertex> changed_series(const Window& from, const Window& to) {
  std::vector<Vertex> changed;
  for (Vertex v = 0; v < to.instruments(); ++v) {
    if (to.symbols().columns[v] == kNoColumn) continue;
    if (v >= from.instruments() || from.symbols().keys[v] != to.symbols().keys[v] ||
        from.cap(v) != to.cap(v)) {
      changed.push_back(v);
    }
  }
  return changed;
}

}  // namespace

double& PairSums::Band::sum(Vertex row, Vertex column) {
  return sums[column / kTileColumns * kTileSums + (row - first_row) * kTileColumns +
              column % kTileColumns];
}

void PairSums::begin(WindowPtr window) {
  const WindowPtr before = std::exchange(window_, std::move(window));
  invariant(!before || before->instruments() <= window_->instruments(), "sums never shrink");
  grow(window_->instruments());
  set_terms();
  const auto term = [&](Vertex v) -> kernel::Terms& { return terms_[v / kTileColumns]; };
  const auto places = window_->places();
  const auto shift = before ? places_between(*before, *window_) : std::nullopt;
  const std::vector<Vertex> changed =
      shift ? changed_series(*before, *window_) : std::vector<Vertex>{};
  const bool slides = shift && changed.size() <= window_->instruments() / kRebuildShare;
  if (slides && *shift == 0) return recompute(changed, places);

  // The pass that tests the pairs adds the newest place and takes out the one that left first, so
  // only the others are dealt with here.
  const auto all_but_newest = places.first(places.size() - 1);
  for (Vertex v = 0; v < window_->instruments(); ++v) {
    term(v).entering[v % kTileColumns] = window_->at(places.back(), v);
  }
  if (!slides) {
    for (Band& band : bands_) std::fill_n(band.sums.get(), band.tiles * kTileSums, 0);
    return add_places(*window_, all_but_newest, 1);
  }
  add_places(*before, before->places().subspan(1, *shift - 1), -1);
  add_places(*window_, all_but_newest.last(*shift - 1), 1);
  for (Vertex v = 0; v < before->instruments(); ++v) {
    term(v).leaving[v % kTileColumns] = before->at(before->places().front(), v);
  }
  for (const Vertex v : changed) term(v).leaving[v % kTileColumns] = 0;
  recompute(changed, all_but_newest);
}

void PairSums::test_band(std::uint32_t band_index, std::span<std::uint64_t> rows) {
  Band& band = bands_[band_index];
  close_.clear();
  kernel::step_band(band.sums.get(), band.first_row, terms_.get(), rows, close_);
  for (const auto [row, column] : close_) {
    const std::uint64_t bit = std::uint64_t{1} << column % kTileColumns;
    std::uint64_t& word = rows[(row - band.first_row) * band.tiles + column / kTileColumns];
    word &= ~bit;
    if (reaches_threshold(*window_, row, column, std::llround(band.sum(row, column)))) word |= bit;
  }
}

void PairSums::grow(Vertex instruments) {
  while (id_.first_row(bands_.size()) < instruments) {
    Band band{.first_row = id_.first_row(bands_.size())};
    band.tiles = band_words(band.first_row);
    band.sums = allocate<double>(band.tiles * kTileSums + kernel::kLookAhead);
    std::fill_n(band.sums.get(), band.tiles * kTileSums, 0);
    bands_.push_back(std::move(band));
  }
  if (const std::size_t tiles = instruments / kTileColumns + 1; tiles > tiles_) {
    tiles_ = tiles;
    terms_ = allocate<kernel::Terms>(tiles);
  }
}

void PairSums::add_places(const Window& window, std::span<const Place> places, double sign) {
  const auto add = [&](Pass pass) {
    const std::vector<Vertex> slots = all_slots(window);
    const Factors rows(window, pass, slots, kBandRows);
    const Factors columns(window, pass, slots, kTileColumns);
    for (std::size_t first = 0; first < bands_.size(); first += kPassBands) {
      const auto bands =
          std::span(bands_).subspan(first, std::min(kPassBands, bands_.size() - first));
      for (std::size_t tile = 0; tile < bands.back().tiles; ++tile) {
        for (Band& band : bands) {
          if (tile >= band.tiles || band.first_row >= slots.size()) continue;
          kernel::add_products(&band.sums[tile * kTileSums], rows.from(band.first_row),
                               columns.from(tile * kTileColumns), pass.size(), sign);
        }
      }
    }
  };
  in_passes(
      places, [](const Place&) { return true; }, add);
}

/// Sets the sums of every pair with a `changed` slot to its products over `places`.
void PairSums::recompute(std::span<const Vertex> changed, std::span<const Place> places) {
  if (changed.empty()) return;
  const Window& window = *window_;
  // The changed slots are taken as the rows of bands that span every column.
  const std::size_t band_sums = tiles_ * kTileSums;
  std::vector<Band> scratch((changed.size() + kBandRows - 1) / kBandRows);
  for (Band& band : scratch) {
    band.sums = allocate<double>(band_sums);
    std::fill_n(band.sums.get(), band_sums, 0);
  }
  const auto any_moved = [&](const Place& place) {
    return std::ranges::any_of(changed, [&](Vertex v) { return window.at(place, v) != 0; });
  };
  in_passes(places, any_moved, [&](Pass pass) {
    const Factors rows(window, pass, changed, kBandRows);
    const Factors columns(window, pass, all_slots(window), kTileColumns);
    for (std::size_t tile = 0; tile < tiles_; ++tile) {
      for (std::size_t i = 0; i < scratch.size(); ++i) {
        kernel::add_products(&scratch[i].sums[tile * kTileSums], rows.from(i * kBandRows),
                             columns.from(tile * kTileColumns), pass.size(), 1);
      }
    }
  });

  for (Band& band : bands_) {
    const Vertex end = std::min(band.first_row + kBandRows, window.instruments());
    for (std::size_t i = 0; i < changed.size() && changed[i] < end; ++i) {
      const Vertex v = changed[i];
      const auto products = [&](Vertex u) { return scratch[i / kBandRows].sum(i % kBandRows, u); };
      for (Vertex row = std::max(band.first_row, v + 1); row < end; ++row) {
        band.sum(row, v) = products(row);
      }
      if (v < band.first_row) continue;
      for (Vertex column = 0; column < v; ++column) band.sum(v, column) = products(column);
    }
  }
}

void PairSums::set_terms() {
  const Window& window = *window_;
  const double root_threshold = std::sqrt(window.threshold_e4() / 1e4);
  for (std::size_t tile = 0; tile < tiles_; ++tile) {
    kernel::Terms& terms = terms_[tile] = {};
    std::int64_t most_squares = 0;
    for (std::size_t i = 0; i < kTileColumns; ++i) {
      const Vertex v = tile * kTileColumns + i;
      const bool moves = v < window.instruments() && window.moves_enough(v);
      const Loading x = moves ? loading(window, v) : Loading{};
      terms.mean[i] = x.mean;
      terms.market[i] = x.market;
      terms.bar[i] = x.spread > 0 ? x.spread * root_threshold : kOutOfReach;
      if (x.spread > 0) most_squares = std::max(most_squares, window.moments(v).squares);
    }
    terms.doubt = kDoubt * std::sqrt(most_squares);
  }
}

}  // namespace comove
