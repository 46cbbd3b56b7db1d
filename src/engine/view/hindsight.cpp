#include "view/hindsight.hpp"

#include <algorithm>
#include <utility>

#include "view/fit.hpp"

namespace comove {

void Hindsight::move_on(const Window& last, const Window& next, std::size_t shift) {
  for (const Place& place : last.places().first(shift)) {
    places_.push_back({.returns = place.returns, .market = place.market});
  }
  const std::size_t dropped = places_.size() - std::min(places_.size(), kMostPlaces);
  places_.erase(places_.begin(), places_.begin() + static_cast<std::ptrdiff_t>(dropped));

  const auto drop = static_cast<std::uint8_t>(std::min(dropped, kMostPlaces));
  for (std::uint8_t& foreign : foreign_) foreign -= std::min(foreign, drop);
  foreign_.resize(next.instruments());
  if (&last.symbols() == &next.symbols()) return;
  for (Vertex v = 0; v < next.instruments(); ++v) {
    if (v >= last.instruments() || last.symbols().keys[v] != next.symbols().keys[v]) {
      foreign_[v] = places_.size();
    }
  }
}

void Hindsight::gather(const Window& window, std::span<const Vertex> slots, Crew& crew) {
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

std::vector<double> Hindsight::market(const Window& window) const {
  std::vector<double> series(places_.size() + window.length());
  for (std::size_t t = 0; t < series.size(); ++t) {
    series[t] = static_cast<double>(place_at(window, t).market);
  }
  return series;
}

std::vector<double> Hindsight::mean_correlations(const Window& window,
                                                 std::span<const Vertex> members,
                                                 std::span<const std::size_t> ages) const {
  const std::vector<double> whole_market = market(window);
  std::vector<double> means;
  for (const std::size_t age : ages) {
    if (age + window.length() / 2 > whole_market.size()) break;
    const std::size_t end = whole_market.size() - age;
    const std::size_t length = std::min<std::size_t>(end, window.length());
    Fit fit(std::span{whole_market}.subspan(end - length, length));
    for (const Vertex v : members) {
      fit.add(std::span(traces_.at(v).returns).subspan(end - length, length));
    }
    means.push_back(fit.mean_correlation());
  }
  return means;
}

bool Hindsight::is_clique(const Window& window, std::span<const Vertex> members) const {
  const std::vector<double> whole_market = market(window);
  Fit fit(std::span{whole_market}.last(window.length()));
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
