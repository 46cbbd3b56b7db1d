#include "figures/hindsight.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "view/fit.hpp"
#include "view/renumbering.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

/// With moves at fewer places, a stretch says nothing. A closed market is not an uncorrelated one.
constexpr std::size_t kLeastTraded = 5;

/// A trace has room for this many new places before it is moved up.
constexpr std::size_t kSparePlaces = 24;
/// It is forgotten once it has not been asked for in this many.
constexpr std::size_t kMostUnused = 8;

/// For that many more returns. The `newest` are kept.
void make_room(std::vector<std::int32_t>& returns, std::size_t more, std::size_t newest) {
  if (returns.size() + more <= returns.capacity() || returns.size() <= newest) return;
  returns.erase(returns.begin(), returns.end() - static_cast<std::ptrdiff_t>(newest));
}

/// The size of a typical return at the place, from a sample of the slots. Through the root, a few
/// wild instruments count for little.
double loudness_of(const Place& place, const Window& window) {
  constexpr Vertex kSampled = 256;
  const Vertex stride = 1 + window.instruments() / kSampled;
  double roots = 0;
  double slots = 0;
  for (Vertex v = 0; v < window.instruments(); v += stride, ++slots) {
    roots += std::sqrt(std::abs(static_cast<double>(place.view[window.symbols().columns[v]])));
  }
  return slots == 0 ? 0 : roots * roots / (slots * slots);
}

/// To 1.5 times the mean size of the moves, which is 1.2 standard deviations of normal returns.
void cut_outliers(std::span<std::int32_t> returns) {
  std::int64_t total = 0;
  std::int64_t moves = 0;
  for (const std::int32_t x : returns) {
    total += std::abs(x);
    moves += x != 0 ? 1 : 0;
  }
  const auto most = static_cast<std::int32_t>(3 * total / std::max<std::int64_t>(2 * moves, 1));
  for (std::int32_t& x : returns) x = std::clamp(x, -most, most);
}

/// What one mean correlation needs. A result has dozens of them.
struct Room {
  std::vector<std::span<const std::int32_t>> series;
  std::vector<double> scales;
  std::vector<double> market;
  std::vector<std::int32_t> scaled;
  Fit fit;
};

}  // namespace

void Hindsight::move_to(const WindowPtr& window) {
  if (window == window_) return;
  const WindowPtr last = window_;
  const std::optional<std::size_t> shift = last ? window->places_since(*last) : std::nullopt;
  if (!shift) *this = {};
  window_ = window;
  if (shift) return move_on(*last, *shift);
  places_.assign(window->before().begin(), window->before().end());
  foreign_.resize(window->instruments());
}

void Hindsight::move_on(const Window& last, std::size_t shift) {
  const Window& next = *window_;
  for (const Place& place : last.places().first(shift)) {
    places_.push_back({.returns = place.returns,
                       .step_returns = nullptr,
                       .market = place.market,
                       .view = place.view});
  }
  const std::size_t dropped = places_.size() - std::min(places_.size(), kMostPlaces);
  places_.erase(places_.begin(), places_.begin() + static_cast<std::ptrdiff_t>(dropped));

  const auto drop = static_cast<std::uint8_t>(std::min(dropped, kMostPlaces));
  vectorised([drop, all = std::span(foreign_)] {
    for (std::uint8_t& foreign : all) foreign -= std::min(foreign, drop);
  });
  if (&last.symbols() == &next.symbols()) return;
  const auto before = std::exchange(foreign_, {});
  foreign_.assign(next.instruments(), places_.size());
  for (Vertex v = 0; const Vertex now : follow_slots(last.symbols(), next.symbols())) {
    if (now != kHasNoSlot && next.symbols().columns[now] == last.symbols().columns[v]) {
      foreign_[now] = before[v];
    }
    ++v;
  }
  absl::erase_if(traces_, [&](const auto& entry) {
    const Vertex v = entry.first;
    return v >= next.instruments() || last.symbols().keys[v] != next.symbols().keys[v] ||
           last.symbols().columns[v] != next.symbols().columns[v];
  });
}

void Hindsight::gather(std::span<const Vertex> slots) {
  const Window& window = *window_;
  if (follow_market()) {
    // Where nothing is ever prepared, this is what bounds the copies.
    absl::erase_if(traces_, [&](const auto& entry) {
      return window.position() - entry.second.position > kMostUnused;
    });
  }
  for (const Vertex v : slots) {
    const std::vector<std::int32_t>& returns = traces_[v].returns;
    hwy::Prefetch(returns.data() + returns.size());
  }
  std::vector<Vertex> unread;
  for (const Vertex v : slots) {
    Trace& trace = traces_.at(v);
    const std::uint64_t shift =
        window.position() - std::exchange(trace.position, window.position());
    if (trace.cap != window.cap(v) || shift > window.length()) {
      trace.cap = window.cap(v);
      unread.push_back(v);
      continue;
    }
    make_room(trace.returns, shift, length());
    for (const Place& place : window.places().last(shift))
      trace.returns.push_back(window.at(place, v));
  }
  std::ranges::sort(unread);
  read_afresh(unread);
}

void Hindsight::prepare(std::span<const Vertex> slots) {
  gather(slots);
  for (const Vertex v : slots) make_room(traces_.at(v).returns, 1, length());
}

void Hindsight::read_afresh(std::span<const Vertex> slots) {
  if (slots.empty()) return;
  std::vector<SliceView> slices;
  slices.reserve(length());
  for (const Place& place : places_) slices.push_back(place.view);
  for (const Place& place : window_->places()) slices.push_back(place.view);
  std::vector<Column> columns;
  columns.reserve(slots.size());
  for (const Vertex v : slots) columns.push_back(window_->symbols().columns[v]);
  read_series(slices, columns, [&](std::size_t i, std::span<std::int32_t> series) {
    Trace& trace = traces_.at(slots[i]);
    cap_all(series, trace.cap);
    std::fill_n(series.begin(), std::min<std::size_t>(foreign_[slots[i]], places_.size()), 0);
    trace.returns.reserve(kMostPlaces + window_->length() + kSparePlaces);
    trace.returns.assign(series.begin(), series.end());
  });
}

/// Returns whether it had to.
bool Hindsight::follow_market() {
  const Window& window = *window_;
  const std::size_t length = this->length();
  const std::uint64_t shift = window.position() - position_;
  if (shift == 0 && market_.size() == length) return false;
  const std::size_t kept = !market_.empty() && shift < length ? length - shift : 0;
  if (kept == 0) heard_.clear();
  for (std::size_t t = 0; kept > 0 && t + kept < loudness_.size(); ++t) {
    if (loudness_[t] != 0) heard_.erase(std::ranges::lower_bound(heard_, loudness_[t]));
  }
  for (std::vector<double>* series : {&market_, &loudness_}) {
    series->erase(series->begin(), series->end() - static_cast<std::ptrdiff_t>(kept));
  }
  for (std::size_t t = kept; t < length; ++t) {
    market_.push_back(static_cast<double>(place_at(t).market));
    const double loudness = loudness_.emplace_back(loudness_of(place_at(t), window));
    if (loudness != 0) heard_.insert(std::ranges::upper_bound(heard_, loudness), loudness);
  }
  position_ = window.position();
  return true;
}

std::optional<double> Hindsight::mean_correlation(std::span<const Vertex> members, Stretch stretch,
                                                  Steps steps) const {
  if (stretch.age + stretch.length / 2 > market_.size()) return std::nullopt;
  const std::size_t end = market_.size() - stretch.age;
  const std::size_t length = std::min(end, stretch.length);
  const std::size_t first = end - length;
  thread_local Room room;
  auto& [series, scales, market, scaled, fit] = room;
  series.clear();
  for (const Vertex v : members) series.push_back(returns_of(v).subspan(first, length));
  for (const std::span<const std::int32_t> returns : series) {
    constexpr std::size_t kInLine = 16;
    for (std::size_t t = 0; t < length; t += kInLine) hwy::Prefetch(&returns[t]);
  }
  std::size_t traded = 0;
  for (std::size_t t = 0; t < length && traded < kLeastTraded; ++t) {
    if (std::ranges::any_of(series, [t](const auto& returns) { return returns[t] != 0; })) ++traded;
  }
  if (traded < std::min(kLeastTraded, length)) return std::nullopt;

  market.assign(&market_[first], market_.data() + end);
  if (steps != Steps::kAsTheyAre) {
    scales.resize(length);
    scaled.resize(length);
    vectorised([usual = heard_.empty() ? 1 : heard_[heard_.size() / 2], loud = &loudness_[first],
                out = std::span(scales), moves = market.data()] {
      for (std::size_t t = 0; t < out.size(); ++t) {
        out[t] = usual / std::max(loud[t], usual);
        moves[t] *= out[t];
      }
    });
  }
  fit.restart(market);
  for (std::span<const std::int32_t> returns : series) {
    if (steps != Steps::kAsTheyAre) {
      vectorised([returns, scale = scales.data(), out = scaled.data()] {
        for (std::size_t t = 0; t < returns.size(); ++t)
          out[t] = static_cast<std::int32_t>(returns[t] * scale[t]);
      });
      if (steps == Steps::kTamed) vectorised([all = std::span(scaled)] { cut_outliers(all); });
      returns = scaled;
    }
    fit.add(returns);
  }
  return fit.mean_correlation();
}

bool Hindsight::was_halted(Vertex v, std::size_t least_places) const {
  // A name that moves at random times has one such pause in thousands.
  constexpr std::size_t kLeastUsualPauses = 8;
  const std::span<const std::int32_t> returns = returns_of(v);
  const std::size_t zeros = vectorised([returns] {
    std::uint32_t count = 0;
    for (const std::int32_t x : returns) count += x == 0 ? 1 : 0;
    return count;
  });
  if (zeros < least_places) return false;
  std::size_t places = 0;
  std::size_t moves = 0;
  std::size_t pause = 0;
  std::size_t longest = 0;
  for (std::size_t t = 0; t < returns.size(); ++t) {
    if (returns[t] == 0 && loudness_[t] == 0) continue;
    ++places;
    moves += returns[t] != 0 ? 1 : 0;
    pause = returns[t] != 0 ? 0 : pause + 1;
    longest = std::max(longest, pause);
  }
  return longest >= least_places && longest * (moves + 1) >= kLeastUsualPauses * (places - longest);
}

bool Hindsight::is_clique(std::span<const Vertex> members) const {
  const Window& window = *window_;
  const Fit fit(std::span{market_}.last(window.length()));
  std::vector<std::vector<double>> directions;
  for (const Vertex v : members) {
    std::vector<double> own = fit.direction_of(returns_of(v).last(window.length()));
    const auto is_linked = [&](const auto& other) {
      return dot(own, other) >= window.threshold_e4() / 1e4;
    };
    if (!std::ranges::all_of(directions, is_linked)) return false;
    directions.push_back(std::move(own));
  }
  return true;
}

}  // namespace comove
