#include "measure/pair_sums.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "measure/line.hpp"
#include "view/exact.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

using kernel::Band;
using kernel::kBand;

/// The sum of a slot's scaled squares when its scale is chosen, and the range in which that is kept.
/// By the Cauchy-Schwarz inequality no sum of products passes the upper bound.
constexpr double kUsualSquares = 0x1p27;
constexpr double kLeastSquares = kUsualSquares / 4;
constexpr double kMostSquares = 0.999 * 0x1p31;

/// A margin in floats has passed through fewer roundings than this, of 2^-24 each, of terms whose
/// sizes add up to no more than the root of the product of both slots' scaled squares.
constexpr double kFloatError = 24 * 0x1p-24;

/// So many places are read at once, and then added to all sums.
constexpr std::size_t kPlacesAtOnce = 64;

double known_squares(const Window& window, Vertex v, const Place& unknown) {
  const std::int64_t x = window.at(unknown, v);
  return static_cast<double>(window.moments(v).squares - x * x);
}

}  // namespace

std::span<kernel::Square> PairSums::squares_of(std::size_t band) const {
  return {squares_.as<kernel::Square>() + first_square(band), band + 1};
}

/// Takes the window's places from `first` on, but for one.
void PairSums::move_to(const WindowPtr& window, std::ptrdiff_t first, const std::stop_token& stop) {
  const WindowPtr before = std::exchange(window_, window);
  const std::span<const Place> places = window->places();
  const std::ptrdiff_t end = first + std::ssize(places) - 1;
  const Place& unknown = first == 0 ? places.back() : places.front();
  const std::optional<std::size_t> shift = before ? window->places_since(*before) : std::nullopt;
  const auto lag = static_cast<std::ptrdiff_t>(shift.value_or(0));
  first_ -= lag;
  end_ -= lag;
  std::vector<Vertex> stale;
  const bool slides = shift && end_ - first > std::abs(first - first_);
  if (slides) stale = find_stale(*before, unknown);
  if (!slides || 3 * stale.size() > window->instruments()) {
    start_afresh(unknown);
    stale.clear();
    first_ = end_ = first;
  }

  std::vector<Change> changes;
  const auto held = [&](std::ptrdiff_t t) { return &before->places()[t + lag]; };
  for (; first_ < first; ++first_) changes.push_back({held(first_), -1});
  while (first_ > first) changes.push_back({&places[--first_], 1});
  while (end_ > end) changes.push_back({held(--end_), -1});
  do {
    while (end_ < end && changes.size() < kPlacesAtOnce) changes.push_back({&places[end_++], 1});
    apply(std::exchange(changes, {}));
  } while (end_ < end && !stop.stop_requested());
  if (stop.stop_requested()) return;
  for (const Vertex v : stale) set_scale(v, unknown);
  count_again(stale, places.subspan(first, end - first));
}

/// Gives up the sums of the slots that have a new cap, or have left the range of their scale.
std::vector<Vertex> PairSums::find_stale(const Window& before, const Place& unknown) {
  const Window& window = *window_;
  std::vector<Vertex> stale;
  for (Vertex v = 0; v < window.instruments(); ++v) {
    const double squares = known_squares(window, v, unknown) * scales_[v] * scales_[v];
    const bool fits = squares <= kMostSquares && (squares >= kLeastSquares || squares == 0);
    if (fits && scales_[v] != 0 && window.cap(v) == before.cap(v)) continue;
    scales_[v] = 0;
    stale.push_back(v);
  }
  return stale;
}

void PairSums::set_scale(Vertex v, const Place& unknown) {
  const double squares = std::max(known_squares(*window_, v, unknown), 1.0);
  scales_[v] = static_cast<float>(std::sqrt(kUsualSquares / squares));
}

void PairSums::start_afresh(const Place& unknown) {
  std::fill_n(squares_.as<kernel::Square>(), first_square(bands_), kernel::Square{});
  bands_ = count_pieces(window_->instruments(), kBand);
  squares_.grow(first_square(bands_) * sizeof(kernel::Square));
  scales_.assign(bands_ * kBand, 0);
  for (Vertex v = 0; v < window_->instruments(); ++v) set_scale(v, unknown);
}

/// The scaled returns at those places, by band and then by place.
void PairSums::read(std::span<const Change> changes, Terms& terms) const {
  constexpr std::size_t kAhead = 2;
  terms.resize(bands_ * changes.size());
  std::vector<std::int32_t> returns(bands_ * kBand);
  for (const Change& change : changes) hwy::Prefetch(change.place->returns.get());
  for (std::size_t t = 0; t < changes.size(); ++t) {
    if (t + kAhead < changes.size()) changes[t + kAhead].place->returns->prefetch();
    window_->read(*changes[t].place, 0, std::span(returns).first(window_->instruments()));
    vectorised([in = returns.data(), scales = scales_.data(), out = &terms[t], bands = bands_,
                stride = changes.size()] {
      for (std::size_t band = 0; band < bands; ++band) {
#pragma GCC ivdep
#pragma GCC unroll 1
        for (std::size_t i = 0; i < kBand; ++i) {
          out[band * stride][i] = static_cast<float>(in[band * kBand + i]) * scales[band * kBand + i];
        }
      }
    });
  }
}

void PairSums::apply(std::span<const Change> changes) {
  if (changes.empty()) return;
  Terms terms;
  read(changes, terms);
  crew_.for_each(bands_, [&](std::size_t band) {
    thread_local Terms rows;
    rows.assign(&terms[band * changes.size()], terms.data() + (band + 1) * changes.size());
    for (std::size_t t = 0; t < changes.size(); ++t) {
      if (changes[t].sign > 0) continue;
      for (float& term : rows[t]) term = -term;
    }
    kernel::add_products(squares_of(band), rows, terms.data());
  });
}

/// Replaces these slots' sums with all others.
void PairSums::count_again(std::span<const Vertex> slots, std::span<const Place> known) {
  if (slots.empty()) return;
  // A square for each band of rows, and each kBand of the slots as its columns.
  const std::size_t pieces = count_pieces(slots.size(), kBand);
  std::vector<kernel::Square> sums(bands_ * pieces);
  std::vector<Change> changes;
  Terms terms;
  Terms columns;
  for (std::size_t block = 0; block * kPlacesAtOnce < known.size(); ++block) {
    changes.clear();
    for (const Place& place : piece(known, block, kPlacesAtOnce)) changes.push_back({&place, 1});
    read(changes, terms);
    const std::size_t count = changes.size();
    columns.assign(pieces * count, {});
    for (std::size_t i = 0; i < slots.size(); ++i) {
      for (std::size_t t = 0; t < count; ++t) {
        columns[i / kBand * count + t][i % kBand] =
            terms[slots[i] / kBand * count + t][slots[i] % kBand];
      }
    }
    crew_.for_each(bands_, [&](std::size_t band) {
      kernel::add_products(std::span(sums).subspan(band * pieces, pieces),
                           std::span(terms).subspan(band * count, count), columns.data(),
                           std::min(slots.size(), kBand));
    });
  }
  for (std::size_t i = 0; i < slots.size(); ++i) {
    const std::size_t own = slots[i] / kBand;
    const std::size_t lane = slots[i] % kBand;
    for (std::size_t band = 0; band < bands_; ++band) {
      const Band<std::int32_t>& some = sums[band * pieces + i / kBand][i % kBand];
      if (band >= own) squares_of(band)[own][lane] = some;
      for (std::size_t c = 0; band <= own && c < kBand; ++c) {
        squares_of(own)[band][c][lane] = some[c];
      }
    }
  }
}

std::vector<kernel::Shares> PairSums::find_shares() const {
  const Window& window = *window_;
  const Frame frame(window);
  const double root_of_threshold = std::sqrt(window.threshold_e4() / 1e4);
  // Each product is off by up to a half. With this, the product of two doubts bounds both errors.
  const double rounding = window.length() / 2.0;
  kernel::Shares none{};
  none.bars.fill(std::numeric_limits<float>::quiet_NaN());
  std::vector<kernel::Shares> all(bands_, none);
  for (Vertex v = 0; v < window.instruments(); ++v) {
    const Moments moments = window.moments(v);
    const Loading loading = frame.loading(moments);
    if (!window.moves_enough(v) || loading.spread == 0) continue;
    const double scale = scales_[v];
    const double squares = static_cast<double>(moments.squares) * scale * scale;
    kernel::Shares& shares = all[v / kBand];
    shares.newest[v % kBand] = static_cast<float>(window.at(window.places().back(), v) * scale);
    shares.means[v % kBand] = static_cast<float>(loading.mean * scale);
    shares.markets[v % kBand] = static_cast<float>(loading.market * scale);
    shares.bars[v % kBand] = static_cast<float>(loading.spread * root_of_threshold * scale);
    shares.doubts[v % kBand] = std::sqrt(static_cast<float>(rounding + kFloatError * squares));
  }
  return all;
}

void PairSums::settle(Vertex first_row, Vertex first_column, const kernel::SquareBits& doubtful,
                      kernel::SquareBits& links) const {
  for (Vertex r = 0; r < kBand; ++r) {
    links[r] &= ~doubtful[r];
    for (unsigned rest = doubtful[r]; rest != 0; rest &= rest - 1) {
      const Vertex a = first_row + r;
      const Vertex b = first_column + std::countr_zero(rest);
      if (b < a && reaches_threshold(*window_, a, b, sum_of_products(*window_, a, b))) {
        links[r] |= rest & -rest;
      }
    }
  }
}

PairSums::Links PairSums::close(const WindowPtr& window) {
  move_to(window, 0, {});
  const std::vector<kernel::Shares> shares = find_shares();
  Links links(first_square(bands_));
  crew_.for_each(bands_, [&](std::size_t band) {
    const std::span<const kernel::Square> squares = squares_of(band);
    kernel::SquareBits* const out = &links[first_square(band)];
    for (std::size_t i = 0; i < squares.size(); ++i) {
      kernel::SquareBits doubtful;
      i += kernel::find_margins(squares.subspan(i), shares[band], &shares[i], out + i, doubtful);
      if (i < squares.size()) settle(band * kBand, i * kBand, doubtful, out[i]);
    }
    for (std::size_t r = 0; r < kBand; ++r) out[band][r] &= (1U << r) - 1;
  });
  return links;
}

}  // namespace comove
