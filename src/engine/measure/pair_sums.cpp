#include "measure/pair_sums.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "measure/line.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

using kernel::Band;
using kernel::kBand;

/// The sum of a slot's scaled squares when its scale is chosen, and the range in which that is
/// kept. By the Cauchy-Schwarz inequality no sum of products passes the upper bound.
constexpr double kUsualSquares = 0x1p28;
constexpr double kLeastSquares = kUsualSquares / 4;
constexpr double kMostSquares = 0.999 * 0x1p31;

/// How many roundings of 2^-24 each a stored product has passed through, and a margin in floats,
/// with some to spare. The sizes of what is rounded add up to no more than the root of the product
/// of both slots' scaled squares.
constexpr double kRoundingsOfSum = 4;
constexpr double kRoundingsOfMargin = 24;

/// So many places are read at once, and then added to all sums.
constexpr std::size_t kPlacesAtOnce = 64;
constexpr std::size_t kTaskBands = 16;

double known_squares(const Window& window, Vertex v, const Place& unknown) {
  const std::int64_t x = window.at(unknown, v);
  return static_cast<double>(window.moments(v).squares - x * x);
}

}  // namespace

kernel::Squares PairSums::squares_of(std::size_t band) const {
  return {uppers_.as<kernel::Halves>() + first_square(band),
          lowers_.as<kernel::Halves>() + first_square(band), band + 1};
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
  Stale stale;
  const bool slides = shift && end_ - first > std::abs(first - first_);
  if (slides) stale = find_stale(*before, unknown);
  if (!slides || 3 * (stale.unscaled.size() + stale.recapped.size()) > window->instruments()) {
    start_afresh(unknown);
    stale = {};
    first_ = end_ = first;
  }

  std::vector<Change> changes;
  const auto leave = [&](std::ptrdiff_t t) {
    changes.push_back({&before->places()[t + lag], -1, before.get()});
  };
  const auto enter = [&](std::ptrdiff_t t) { changes.push_back({&places[t], 1, window.get()}); };
  while (first_ < first) leave(first_++);
  while (end_ > end) leave(--end_);
  if (!stale.recapped.empty())
    recap(stale.recapped, *before, places.subspan(first_, end_ - first_));
  while (first_ > first) enter(--first_);
  do {
    while (end_ < end && changes.size() < kPlacesAtOnce) enter(end_++);
    apply(std::exchange(changes, {}));
  } while (end_ < end && !stop.stop_requested());

  if (stale.unscaled.empty() || stop.stop_requested()) return;
  for (const Vertex v : stale.unscaled) set_scale(v, unknown);
  for (std::ptrdiff_t t = first; t < end; ++t) enter(t);
  apply_to(stale.unscaled, changes, true);
}

/// Takes the scales from those that need another.
PairSums::Stale PairSums::find_stale(const Window& before, const Place& unknown) {
  const Window& window = *window_;
  Stale stale;
  for (Vertex v = 0; v < window.instruments(); ++v) {
    const double squares = known_squares(window, v, unknown) * scales_[v] * scales_[v];
    const bool fits = squares <= kMostSquares && (squares >= kLeastSquares || squares == 0);
    if (!fits || scales_[v] == 0) {
      scales_[v] = 0;
      stale.unscaled.push_back(v);
    } else if (window.cap(v) != before.cap(v)) {
      stale.recapped.push_back(v);
    }
  }
  return stale;
}

/// Gives these slots their new caps at those places, of which few reach a cap.
void PairSums::recap(std::span<const Vertex> slots, const Window& before,
                     std::span<const Place> places) {
  std::vector<SliceView> slices(places.size());
  std::ranges::transform(places, slices.begin(), &Place::view);
  std::vector<Column> columns;
  for (const Vertex v : slots) columns.push_back(window_->symbols().columns[v]);
  std::vector<char> differs(places.size());
  read_series(slices, columns, [&](std::size_t i, std::span<std::int32_t> series) {
    const std::int32_t then = before.cap(slots[i]);
    const std::int32_t now = window_->cap(slots[i]);
    for (std::size_t t = 0; t < series.size(); ++t) {
      differs[t] |= within_cap(series[t], then) != within_cap(series[t], now) ? 1 : 0;
    }
  });
  std::vector<Change> changes;
  for (std::size_t t = 0; t < places.size(); ++t) {
    if (differs[t] == 0) continue;
    changes.push_back({&places[t], -1, &before});
    changes.push_back({&places[t], 1, window_.get()});
  }
  apply_to(slots, changes, false);
}

void PairSums::set_scale(Vertex v, const Place& unknown) {
  const double squares = std::max(known_squares(*window_, v, unknown), 1.0);
  scales_[v] = static_cast<float>(std::sqrt(kUsualSquares / squares));
}

void PairSums::start_afresh(const Place& unknown) {
  const std::size_t used = std::exchange(bands_, count_pieces(window_->instruments(), kBand));
  for (Pages* halves : {&uppers_, &lowers_}) {
    halves->grow(first_square(bands_) * sizeof(kernel::Halves));
    std::fill_n(halves->as<kernel::Halves>(), first_square(used), kernel::Halves{});
  }
  scales_.assign(bands_ * kBand, 0);
  for (Vertex v = 0; v < window_->instruments(); ++v) set_scale(v, unknown);
}

/// The scaled returns at those places, by band and then by place.
void PairSums::read(std::span<const Change> changes, Terms& terms) const {
  constexpr std::size_t kAhead = 4;
  terms.resize(bands_ * changes.size());
  std::vector<std::int32_t> returns(bands_ * kBand);
  for (const Change& change : changes.first(std::min(kAhead, changes.size()))) {
    change.place->view.prefetch();
  }
  for (std::size_t t = 0; t < changes.size(); ++t) {
    if (t + kAhead < changes.size()) changes[t + kAhead].place->view.prefetch();
    changes[t].window->read(*changes[t].place, 0, std::span(returns).first(window_->instruments()));
    vectorised([in = returns.data(), scales = scales_.data(), out = &terms[t], bands = bands_,
                stride = changes.size()] {
      for (std::size_t band = 0; band < bands; ++band) {
        Band<float> scaled;
#pragma GCC unroll 1
        for (std::size_t i = 0; i < kBand; ++i) {
          scaled[i] = static_cast<float>(in[band * kBand + i]) * scales[band * kBand + i];
        }
        out[band * stride] = scaled;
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
      for (float& term : rows[t]) term *= changes[t].sign;
    }
    kernel::add_products(squares_of(band), rows, terms.data());
  });
}

/// The same for only these slots' pairs, whose sums it adds to or `replaces`.
void PairSums::apply_to(std::span<const Vertex> slots, std::span<const Change> changes,
                        bool replaces) {
  // A square for each band of rows, and each kBand of the slots as its columns.
  const std::size_t pieces = count_pieces(slots.size(), kBand);
  std::vector<kernel::Halves> uppers(bands_ * pieces);
  std::vector<kernel::Halves> lowers(bands_ * pieces);
  const auto sums_of = [&](std::size_t band) {
    return kernel::Squares{&uppers[band * pieces], &lowers[band * pieces], pieces};
  };
  Terms terms;
  Terms columns;
  for (std::size_t block = 0; block * kPlacesAtOnce < changes.size(); ++block) {
    const std::span<const Change> some = piece(changes, block, kPlacesAtOnce);
    read(some, terms);
    columns.assign(pieces * some.size(), {});
    for (std::size_t i = 0; i < slots.size(); ++i) {
      for (std::size_t t = 0; t < some.size(); ++t) {
        columns[i / kBand * some.size() + t][i % kBand] =
            some[t].sign * terms[slots[i] / kBand * some.size() + t][slots[i] % kBand];
      }
    }
    crew_.for_each(bands_, [&](std::size_t band) {
      kernel::add_products(sums_of(band), piece<Band<float>>(terms, band, some.size()),
                           columns.data(), std::min(slots.size(), kBand));
    });
  }
  std::vector<char> is_done(window_->instruments());
  for (std::size_t i = 0; i < slots.size(); ++i) {
    is_done[slots[i]] = 1;
    for (Vertex other = 0; other < is_done.size(); ++other) {
      constexpr Vertex kAhead = 32;
      const Vertex later = std::min<Vertex>(other + kAhead, is_done.size() - 1);
      const auto [lesser, greater] = std::minmax(slots[i], later);
      squares_of(greater / kBand).prefetch(lesser / kBand, lesser % kBand);
      if (is_done[other] != 0) continue;
      const auto [b, a] = std::minmax(slots[i], other);
      const kernel::Squares squares = squares_of(a / kBand);
      const std::uint32_t old = replaces ? squares.get(b / kBand, a % kBand, b % kBand) : 0;
      const std::uint32_t more = sums_of(other / kBand).get(i / kBand, other % kBand, i % kBand);
      squares.add(b / kBand, a % kBand, b % kBand, static_cast<std::int32_t>(more - old));
    }
  }
}

/// The square of a slot's doubt. By the Cauchy-Schwarz inequality, the product of two doubts bounds
/// both what floats lose and the half by which each whole product may be off.
double PairSums::doubt_of(Vertex v, double roundings) const {
  const double squares = static_cast<double>(window_->moments(v).squares) * scales_[v] * scales_[v];
  return window_->length() / 2.0 + roundings * 0x1p-24 * squares;
}

std::vector<kernel::Shares> PairSums::find_shares(std::span<const Loading> loadings) const {
  const Window& window = *window_;
  const double root_of_threshold = std::sqrt(window.threshold_e4() / 1e4);
  kernel::Shares none{};
  none.bars.fill(std::numeric_limits<float>::quiet_NaN());
  std::vector<kernel::Shares> all(bands_, none);
  for (Vertex v = 0; v < window.instruments(); ++v) {
    const Loading& loading = loadings[v];
    if (!window.moves_enough(v) || loading.spread == 0) continue;
    const double scale = scales_[v];
    kernel::Shares& shares = all[v / kBand];
    shares.newest[v % kBand] = static_cast<float>(window.at(window.places().back(), v) * scale);
    shares.means[v % kBand] = static_cast<float>(loading.mean * scale);
    shares.markets[v % kBand] = static_cast<float>(loading.market * scale);
    shares.bars[v % kBand] = static_cast<float>(loading.spread * root_of_threshold * scale);
    shares.doubts[v % kBand] =
        std::sqrt(static_cast<float>(kernel::kLowerHalf + 1 + doubt_of(v, kRoundingsOfMargin)));
  }
  return all;
}

/// Exact, for two slots that can have edges, the greater first.
bool PairSums::are_linked(Vertex a, Vertex b, std::span<const Loading> loadings) const {
  const Window& window = *window_;
  const Loading& x = loadings[a];
  const Loading& y = loadings[b];
  const Place& newest = window.places().back();
  const double rest = static_cast<double>(window.at(newest, a)) * window.at(newest, b) -
                      x.mean * y.mean - x.market * y.market -
                      window.threshold_e4() / 1e4 * x.spread * y.spread;
  const double margin =
      squares_of(a / kBand).get(b / kBand, a % kBand, b % kBand) + rest * scales_[a] * scales_[b];
  if (margin * margin > doubt_of(a, kRoundingsOfSum) * doubt_of(b, kRoundingsOfSum)) {
    return margin > 0;
  }
  return reaches_threshold(window, a, b, sum_of_products(window, a, b));
}

PairSums::Links PairSums::close(const WindowPtr& window) {
  move_to(window, 0, {});
  const Frame frame(*window);
  std::vector<Loading> loadings(window->instruments());
  for (Vertex v = 0; v < loadings.size(); ++v) loadings[v] = frame.loading(window->moments(v));
  const std::vector<kernel::Shares> shares = find_shares(loadings);
  Links links(first_square(bands_));
  crew_.for_each(count_pieces(bands_, kTaskBands), [&](std::size_t task) {
    const std::size_t end = std::min(bands_, (task + 1) * kTaskBands);
    Links doubtful(end);
    std::vector<Edge> pairs;
    for (std::size_t band = task * kTaskBands; band < end; ++band) {
      const kernel::Squares squares = squares_of(band);
      kernel::SquareBits* const out = &links[first_square(band)];
      kernel::find_margins({squares.uppers, squares.size}, shares[band], shares.data(), out,
                           doubtful.data());
      for (std::size_t r = 0; r < kBand; ++r) {
        out[band][r] &= (1U << r) - 1;
        doubtful[band][r] &= (1U << r) - 1;
      }
      for (std::size_t i = 0; i < squares.size; ++i) {
        kernel::for_each_difference(doubtful[i], {}, [&](Vertex r, Vertex c) {
          hwy::Prefetch(&squares.lowers[i][c / 2]);
          pairs.emplace_back(band * kBand + r, i * kBand + c);
        });
      }
    }
    for (const auto [a, b] : pairs) {
      links[first_square(a / kBand) + b / kBand][a % kBand] |=
          (are_linked(a, b, loadings) ? 1U : 0U) << b % kBand;
    }
  });
  return links;
}

}  // namespace comove
