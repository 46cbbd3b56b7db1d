#include "view/hindsight.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/error.hpp"

namespace comove {
namespace {

/// One number for each member. Loops over all the lanes, used or not, are vectorised.
using Lanes = std::array<double, Hindsight::kMostMembers>;
constexpr std::size_t kLanes = Hindsight::kMostMembers;

struct Row {
  Lanes returns{};
  double market = 0;
};

/// Each member's series less its fit to a constant and the market, scaled to a length of 1.
std::vector<Row> standardised(std::span<const Row> given) {
  std::vector<Row> rows(given.begin(), given.end());
  const auto length = static_cast<double>(rows.size());
  Row sums;
  for (const Row& row : rows) {
    sums.market += row.market;
    for (std::size_t i = 0; i < kLanes; ++i) sums.returns[i] += row.returns[i];
  }
  Row with_market;
  for (Row& row : rows) {
    const double market = row.market -= sums.market / length;
    with_market.market += market * market;
    for (std::size_t i = 0; i < kLanes; ++i) {
      row.returns[i] -= sums.returns[i] * (1 / length);
      with_market.returns[i] += row.returns[i] * market;
    }
  }
  Lanes scales{};
  for (Row& row : rows) {
    const double share = with_market.market > 0 ? row.market / with_market.market : 0;
    for (std::size_t i = 0; i < kLanes; ++i) {
      row.returns[i] -= with_market.returns[i] * share;
      scales[i] += row.returns[i] * row.returns[i];
    }
  }
  // Returns are whole numbers, so less than this is rounding.
  for (double& scale : scales) scale = scale > 1e-3 ? 1 / std::sqrt(scale) : 0;
  for (Row& row : rows) {
    for (std::size_t i = 0; i < kLanes; ++i) row.returns[i] *= scales[i];
  }
  return rows;
}

double mean_correlation(std::span<const Row> rows, std::size_t members) {
  Lanes own{};
  double together = 0;
  for (const Row& row : rows) {
    const double sum = std::reduce(row.returns.begin(), row.returns.end());
    together += sum * sum;
    for (std::size_t i = 0; i < kLanes; ++i) own[i] += row.returns[i] * row.returns[i];
  }
  return (together - std::reduce(own.begin(), own.end())) /
         static_cast<double>(members * (members - 1));
}

bool is_clique(std::span<const Row> rows, std::size_t members, double threshold) {
  for (std::size_t a = 0; a + 1 < members; ++a) {
    Lanes with{};
    for (const Row& row : rows) {
      for (std::size_t i = 0; i < kLanes; ++i) with[i] += row.returns[a] * row.returns[i];
    }
    if (std::ranges::min(std::span(with).first(members)) < threshold) return false;
  }
  return true;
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
  foreign_.resize(next.instruments());
  if (&last.symbols() == &next.symbols()) return;
  for (Vertex v = 0; v < next.instruments(); ++v) {
    if (v >= last.instruments() || last.symbols().keys[v] != next.symbols().keys[v]) {
      foreign_[v] = places_.size();
    }
  }
}

Hindsight::Figures Hindsight::look_back(const Window& window, std::span<const Vertex> members,
                                        std::span<const std::size_t> ages) const {
  invariant(members.size() >= 2 && members.size() <= kLanes, "the members fit the lanes");
  std::vector<Row> rows(places_.size() + window.length());
  for (std::size_t t = 0; t < rows.size(); ++t) {
    const bool is_past = t < places_.size();
    const Place& place = is_past ? places_[t] : window.places()[t - places_.size()];
    rows[t].market = static_cast<double>(place.market);
    for (std::size_t i = 0; i < members.size(); ++i) {
      if (!is_past || t >= foreign_[members[i]]) rows[t].returns[i] = window.at(place, members[i]);
    }
  }
  Figures figures;
  for (const std::size_t age : ages) {
    if (age + window.length() / 2 > rows.size()) break;
    const auto until = std::span(rows).first(rows.size() - age);
    const std::vector<Row> series =
        standardised(until.last(std::min<std::size_t>(until.size(), window.length())));
    figures.mean_correlations.push_back(mean_correlation(series, members.size()));
    if (age == 0)
      figures.is_clique = is_clique(series, members.size(), window.threshold_e4() / 1e4);
  }
  return figures;
}

}  // namespace comove
