#include "measure/slot_series.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <cmath>
#include <optional>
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

/// How many places `to` lies after `from`, if it is at most `most` and they share the others.
std::optional<std::size_t> places_between(const Window& from, const Window& to, std::size_t most) {
  const std::size_t shift = to.position() - from.position();
  const bool slides =
      from.length() == to.length() && shift <= std::min<std::size_t>(most, to.length() / 2) &&
      std::ranges::equal(from.places().subspan(shift), to.places().first(to.length() - shift), {},
                         &Place::returns, &Place::returns);
  return slides ? std::optional(shift) : std::nullopt;
}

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

/// Takes one tile's share of the window's last `steps` places, and of what else has changed.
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
  for (auto v = std::ranges::lower_bound(replaced_, first); v != replaced_.end() && *v < end; ++v) {
    copy_places(*v, *v + 1);
    for (Step& step : steps_) step.entering[*v] = step.leaving[*v] = 0;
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

void SlotSeries::copy_places(Vertex first, Vertex end) {
  for (std::size_t t = 0; t < window_->length(); ++t) {
    const Place& place = window_->places()[t];
    const std::size_t at = index(t);
    for (Vertex v = first; v < end; ++v) ring(v)[at] = static_cast<float>(window_->at(place, v));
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

bool SlotSeries::are_linked(Vertex a, Vertex b) const {
  const Loading& x = loadings_[a];
  const Loading& y = loadings_[b];
  const double products = kernel::sum_of_products(of(a), of(b), stride_);
  const double margin = products - x.mean * y.mean - x.market * y.market -
                        window_->threshold_e4() * 1e-4 * x.spread * y.spread;
  // Each of those three products is within 2^-44 * sqrt(squares of a * squares of b) of the truth
  // (see Loading), and rounding them adds less. So 2^-40 times that root covers it all.
  const auto squares = [](const Loading& z) {
    return z.mean * z.mean + z.market * z.market + z.spread * z.spread;
  };
  if (margin * margin > 0x1p-80 * squares(x) * squares(y)) return margin > 0;
  return reaches_threshold(*window_, a, b, std::llround(products));
}

}  // namespace comove
