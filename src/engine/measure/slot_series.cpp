#include "measure/slot_series.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/error.hpp"
#include "measure/kernel.hpp"

namespace comove {
namespace {

/// With more replaced series than this, starting afresh is cheaper than mending their pairs. In a
/// short window, little of a pair's mending is the sum of its products.
std::size_t most_replaced(const Window& window) {
  return std::size_t{window.instruments()} * window.length() / (10 * window.length() + 1000);
}

/// The tiles of one task, so that it is worth handing to another thread.
constexpr std::size_t kTaskTiles = 8;

/// The slots whose series in `to` does not continue that in `from`. A vacant slot is not among
/// them, since its pairs are not looked at until it is held again.
std::vector<Vertex> replaced_series(const Window& from, const Window& to) {
  std::vector<Vertex> replaced;
  for (Vertex v = 0; v < to.instruments(); ++v) {
    if (to.symbols().columns[v] == kNoColumn) continue;
    if (v >= from.instruments() || from.symbols().keys[v] != to.symbols().keys[v] ||
        from.cap(v) != to.cap(v)) {
      replaced.push_back(v);
    }
  }
  return replaced;
}

}  // namespace

std::optional<std::size_t> places_between(const Window& from, const Window& to, std::size_t most) {
  const std::size_t shift = to.position() - from.position();
  const bool slides =
      from.length() == to.length() && shift <= std::min<std::size_t>(most, to.length() / 2) &&
      std::ranges::equal(from.places().subspan(shift), to.places().first(to.length() - shift), {},
                         &Place::returns, &Place::returns);
  return slides ? std::optional(shift) : std::nullopt;
}

bool SlotSeries::move_to(WindowPtr window, std::size_t max_steps, Crew& crew) {
  const WindowPtr before = std::exchange(window_, std::move(window));
  invariant(!before || before->instruments() <= window_->instruments(), "slots never shrink");
  const auto shift = before ? places_between(*before, *window_, max_steps) : std::nullopt;
  replaced_ = shift ? replaced_series(*before, *window_) : std::vector<Vertex>{};
  const bool slides = shift && replaced_.size() <= most_replaced(*window_);
  if (!slides) {
    replaced_.clear();
    steps_.clear();
    if (before && before->length() != window_->length()) returns_ = {};
  }
  oldest_ = slides ? index(*shift) : 0;
  steps_.resize(steps_.size() + (slides ? *shift : 0));
  grow();
  crew.for_each((tiles() + kTaskTiles - 1) / kTaskTiles, [&](std::size_t task) {
    const std::size_t end = std::min(tiles(), (task + 1) * kTaskTiles);
    for (std::size_t tile = task * kTaskTiles; tile < end; ++tile) {
      if (!slides) {
        copy_places(tile * kTile, std::min<Vertex>((tile + 1) * kTile, window_->instruments()));
      }
      take_tile(tile, slides ? *shift : 0);
    }
    take_replaced({std::ranges::lower_bound(replaced_, task * kTaskTiles * kTile),
                   std::ranges::lower_bound(replaced_, end * kTile)});
  });
  return slides;
}

void SlotSeries::grow() {
  using kernel::kPlacesAtOnce;
  stride_ = (window_->length() + kPlacesAtOnce - 1) / kPlacesAtOnce * kPlacesAtOnce;
  eligible_.resize(count_tiles(window_->instruments()));
  returns_.grow(tiles() * kTile * stride_ * sizeof(float));
  loadings_.resize(tiles() * kTile);
  for (Step& step : steps_) {
    step.entering.grow(tiles());
    step.leaving.grow(tiles());
  }
}

/// Takes one tile's share of the window's last `steps` places, and its loadings.
void SlotSeries::take_tile(std::size_t tile, std::size_t steps) {
  const Window& window = *window_;
  const Vertex first = tile * kTile;
  const Vertex end = std::min(first + kTile, window.instruments());
  for (std::size_t back = steps; back > 0; --back) {
    Step& step = steps_[steps_.size() - back];
    const Place& place = window.places()[window.length() - back];
    const std::size_t at = index(window.length() - back);
    for (Vertex v = first; v < end; ++v) step.leaving[v] = ring(v)[at];
    for (Vertex v = first; v < end; ++v) {
      ring(v)[at] = step.entering[v] = static_cast<float>(window.at(place, v));
    }
  }
  std::uint64_t eligible = 0;
  for (Vertex v = first; v < end; ++v) {
    loadings_[v] = comove::loading(window, v);
    if (window.moves_enough(v) && loadings_[v].spread > 0) {
      eligible |= std::uint64_t{1} << v % kTile;
    }
  }
  eligible_[tile] = eligible;
}

void SlotSeries::take_replaced(std::span<const Vertex> slots) {
  // Every return is a cache miss. Taken a place at a time, many of those overlap.
  for (std::size_t t = 0; t < window_->length() && !slots.empty(); ++t) {
    const Place& place = window_->places()[t];
    const std::size_t at = index(t);
    for (const Vertex v : slots) ring(v)[at] = static_cast<float>(window_->at(place, v));
  }
  for (Step& step : steps_) {
    for (const Vertex v : slots) step.entering[v] = step.leaving[v] = 0;
  }
}

/// For one tile.
void SlotSeries::copy_places(Vertex first, Vertex end) {
  Line<std::int32_t> returns{};
  for (std::size_t t = 0; t < window_->length(); ++t) {
    const Place& place = window_->places()[t];
    const std::size_t at = index(t);
    window_->read(place, first, std::span(returns).first(end - first));
    for (Vertex v = first; v < end; ++v) ring(v)[at] = static_cast<float>(returns[v - first]);
  }
}

void SlotSeries::keep_last_steps(std::size_t count) {
  steps_.erase(steps_.begin(), steps_.end() - count);
}

void SlotSeries::prefetch(Vertex v) const {
  // The processor follows a longer series by itself.
  constexpr std::size_t kMostPlaces = 320;
  const float* const series = of(v);
  hwy::Prefetch(&loadings_[v]);
  for (std::size_t t = 0; t < std::min(stride_, kMostPlaces); t += kernel::kPlacesAtOnce) {
    hwy::Prefetch(series + t);
  }
}

std::vector<Line<double>> SlotSeries::sums_of_products(std::span<const Vertex> few,
                                                       const Line<Vertex>& many) const {
  const auto series_of = [this](Vertex v) { return of(v); };
  std::vector<const float*> few_series(few.size());
  Line<const float*> many_series{};
  std::ranges::transform(few, few_series.begin(), series_of);
  std::ranges::transform(many, many_series.begin(), series_of);
  std::vector<Line<double>> sums(few.size());
  kernel::sums_of_products(few_series, many_series, stride_, sums.data());
  return sums;
}

double SlotSeries::sum_of_products(Vertex a, Vertex b) const {
  return kernel::sum_of_products(of(a), of(b), stride_);
}

float SlotSeries::excess(Vertex a, Vertex b, double products) const {
  const Loading& x = loadings_[a];
  const Loading& y = loadings_[b];
  const double shared = products - x.mean * y.mean - x.market * y.market;
  return static_cast<float>(shared / (x.spread * y.spread) - window_->threshold_e4() * 1e-4);
}

bool SlotSeries::are_linked(Vertex a, Vertex b) const {
  const float rough = kernel::rough_sum_of_products(of(a), of(b), stride_);
  const std::optional<bool> linked =
      link_unless_near(a, b, rough, kernel::rounding_of_sum(window_->length()));
  return linked ? *linked : are_linked(a, b, sum_of_products(a, b));
}

std::span<const Edge> SlotSeries::keep_linked(std::span<Edge> pairs) const {
  thread_local std::vector<float> room;
  room.resize(std::max(room.size(), pairs.size()));
  const float* rough = room.data();
  kernel::rough_sums_of_products(pairs, of(0), stride_, room.data());
  const double error = kernel::rounding_of_sum(window_->length());
  std::size_t kept = 0;
  for (const Edge pair : pairs) {
    const std::optional<bool> linked = link_unless_near(pair.a, pair.b, *rough++, error);
    pairs[kept] = pair;
    kept += static_cast<std::size_t>(linked ? *linked : are_linked(pair.a, pair.b));
  }
  return pairs.first(kept);
}

bool SlotSeries::are_linked(Vertex a, Vertex b, double products) const {
  // As in reaches_threshold(), but with the loadings at hand.
  const std::optional<bool> linked = link_unless_near(a, b, products, 0x1p-40);
  return linked ? *linked : reaches_threshold(*window_, a, b, std::llround(products));
}

/// Nothing if the pair is as near the threshold as `error` times sqrt(squares of a * squares of b).
/// That root is no less than the sum of the sizes of its products.
inline std::optional<bool> SlotSeries::link_unless_near(Vertex a, Vertex b, double products,
                                                        double error) const {
  const Loading& x = loadings_[a];
  const Loading& y = loadings_[b];
  const double margin = products - x.mean * y.mean - x.market * y.market -
                        window_->threshold_e4() * 1e-4 * x.spread * y.spread;
  const auto squares = [](const Loading& z) {
    return z.mean * z.mean + z.market * z.market + z.spread * z.spread;
  };
  if (margin * margin > error * error * squares(x) * squares(y)) return margin > 0;
  return std::nullopt;
}

std::uint64_t SlotSeries::linked_among(std::span<const Vertex> rows, std::uint64_t chosen,
                                       Vertex v) const {
  std::uint64_t linked = 0;
  for (; chosen != 0 && is_eligible(v); chosen &= chosen - 1) {
    const int i = std::countr_zero(chosen);
    linked |= std::uint64_t{is_eligible(rows[i]) && are_linked(rows[i], v)} << i;
  }
  return linked;
}

}  // namespace comove
