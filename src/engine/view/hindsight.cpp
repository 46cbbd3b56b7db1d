#include "view/hindsight.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "view/fit.hpp"
#include "view/renumbering.hpp"

namespace comove {
namespace {

/// With moves at fewer places, a stretch says nothing. A closed market is not an uncorrelated one.
constexpr std::size_t kLeastTraded = 5;

/// The size of a typical return at the place, from a sample of the slots. Through the root, a few
/// wild instruments count for little.
double loudness_of(const Place& place, const Window& window) {
  constexpr Vertex kSampled = 256;
  const Vertex stride = 1 + window.instruments() / kSampled;
  double roots = 0;
  double slots = 0;
  for (Vertex v = 0; v < window.instruments(); v += stride, ++slots) {
    roots +=
        std::sqrt(std::abs(static_cast<double>((*place.returns)[window.symbols().columns[v]])));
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

}  // namespace

void Hindsight::move_on(const Window& last, const Window& next, std::size_t shift) {
  for (const Place& place : last.places().first(shift)) {
    places_.push_back({.returns = place.returns, .market = place.market});
  }
  const std::size_t dropped = places_.size() - std::min(places_.size(), kMostPlaces);
  places_.erase(places_.begin(), places_.begin() + static_cast<std::ptrdiff_t>(dropped));

  const auto drop = static_cast<std::uint8_t>(std::min(dropped, kMostPlaces));
  for (std::uint8_t& foreign : foreign_) foreign -= std::min(foreign, drop);
  foreign_.resize(last.instruments());
  if (&last.symbols() == &next.symbols()) return;
  const auto before = std::exchange(foreign_, {});
  foreign_.assign(next.instruments(), places_.size());
  for (Vertex v = 0; const Vertex now : follow_slots(last.symbols(), next.symbols())) {
    if (now != kHasNoSlot && next.symbols().columns[now] == last.symbols().columns[v]) {
      foreign_[now] = before[v];
    }
    ++v;
  }
}

void Hindsight::gather(const Window& window, std::span<const Vertex> slots, Crew& crew) {
  follow_market(window);
  std::map<Vertex, Trace> before = std::exchange(traces_, {});
  std::vector<std::pair<Vertex, Trace*>> due;
  for (const Vertex v : slots) {
    const auto [trace, is_new] = traces_.try_emplace(v, std::move(before[v]));
    if (is_new) due.emplace_back(v, &trace->second);
  }
  constexpr std::size_t kAtOnce = 32;
  crew.for_each((due.size() + kAtOnce - 1) / kAtOnce, [&](std::size_t task) {
    for (std::size_t i = task * kAtOnce; i < std::min(due.size(), (task + 1) * kAtOnce); ++i) {
      update(*due[i].second, window, due[i].first);
    }
  });
}

void Hindsight::update(Trace& trace, const Window& window, Vertex v) const {
  const std::size_t length = places_.size() + window.length();
  const std::uint64_t shift = window.position() - trace.position;
  const bool is_same = trace.key == window.symbols().keys[v] && trace.cap == window.cap(v);
  const std::size_t kept = is_same && shift < length ? length - shift : 0;
  trace.returns.erase(trace.returns.begin(),
                      trace.returns.end() - static_cast<std::ptrdiff_t>(kept));
  for (std::size_t t = kept; t < length; ++t) {
    const bool is_foreign = t < places_.size() && t < foreign_[v];
    trace.returns.push_back(is_foreign ? 0 : window.at(place_at(window, t), v));
  }
  trace = {window.symbols().keys[v], window.cap(v), window.position(), std::move(trace.returns)};
}

void Hindsight::follow_market(const Window& window) {
  const std::size_t length = places_.size() + window.length();
  const std::uint64_t shift = window.position() - position_;
  const std::size_t kept = !market_.empty() && shift < length ? length - shift : 0;
  for (std::vector<double>* series : {&market_, &loudness_}) {
    series->erase(series->begin(), series->end() - static_cast<std::ptrdiff_t>(kept));
  }
  for (std::size_t t = kept; t < length; ++t) {
    market_.push_back(static_cast<double>(place_at(window, t).market));
    loudness_.push_back(loudness_of(place_at(window, t), window));
  }
  position_ = window.position();

  std::vector<double> heard = loudness_;
  std::erase(heard, 0.0);
  const auto middle = heard.begin() + std::ssize(heard) / 2;
  std::ranges::nth_element(heard, middle);
  usual_loudness_ = heard.empty() ? 0 : *middle;
}

std::optional<double> Hindsight::mean_correlation(std::span<const Vertex> members, Stretch stretch,
                                                  Steps steps) const {
  if (stretch.age + stretch.length / 2 > market_.size()) return std::nullopt;
  const std::size_t end = market_.size() - stretch.age;
  const std::size_t length = std::min(end, stretch.length);
  const std::size_t first = end - length;
  std::vector<std::span<const std::int32_t>> series;
  series.reserve(members.size());
  for (const Vertex v : members)
    series.push_back(std::span(traces_.at(v).returns).subspan(first, length));
  std::size_t traded = 0;
  for (std::size_t t = 0; t < length && traded < kLeastTraded; ++t) {
    if (std::ranges::any_of(series, [t](const auto& returns) { return returns[t] != 0; })) ++traded;
  }
  if (traded < std::min(kLeastTraded, length)) return std::nullopt;

  std::vector<double> scales(length, 1);
  std::vector<double> market(length);
  for (std::size_t t = 0; t < length; ++t) {
    if (steps != Steps::kAsTheyAre && loudness_[first + t] > usual_loudness_) {
      scales[t] = usual_loudness_ / loudness_[first + t];
    }
    market[t] = scales[t] * market_[first + t];
  }
  Fit fit(market);
  std::vector<std::int32_t> scaled(length);
  for (std::span<const std::int32_t> returns : series) {
    if (steps != Steps::kAsTheyAre) {
      for (std::size_t t = 0; t < length; ++t) {
        scaled[t] = static_cast<std::int32_t>(returns[t] * scales[t]);
      }
      if (steps == Steps::kTamed) cut_outliers(scaled);
      returns = scaled;
    }
    fit.add(returns);
  }
  return fit.mean_correlation();
}

bool Hindsight::is_clique(const Window& window, std::span<const Vertex> members) const {
  Fit fit(std::span{market_}.last(window.length()));
  std::vector<std::vector<double>> directions;
  for (const Vertex v : members) {
    const std::vector<double>& own =
        fit.add(std::span(traces_.at(v).returns).last(window.length()));
    const auto is_linked = [&](const auto& other) {
      return dot(own, other) >= window.threshold_e4() / 1e4;
    };
    if (!std::ranges::all_of(directions, is_linked)) return false;
    directions.push_back(own);
  }
  return true;
}

}  // namespace comove
