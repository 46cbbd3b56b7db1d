#include "view/direction.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "view/add_capped.hpp"
#include "view/fit.hpp"
#include "view/robust.hpp"
#include "view/sides.hpp"

namespace comove {
namespace {

/// Columns are scanned in blocks of this many, so that their sums stay in the cache.
constexpr std::size_t kBlock = 4096;

/// What is left of a series after a fit, as a share of its length, is rounding if it is below this.
constexpr double kRounding = 1e-10;

/// Scales the series to a length of 1, unless little is left of its length `before`.
Direction normalised(Direction series, double before) {
  const double length = std::sqrt(dot(series, series));
  if (length <= before * kRounding) return {};
  for (double& x : series) x /= length;
  return series;
}

/// `market` is a direction, or empty.
Direction standardised(Direction series, const Direction& market) {
  const double before = std::sqrt(dot(series, series));
  const double mean =
      std::reduce(series.begin(), series.end()) / static_cast<double>(series.size());
  for (double& x : series) x -= mean;
  const double fit = market.empty() ? 0 : dot(series, market);
  for (std::size_t at = 0; at < market.size(); ++at) series[at] -= fit * market[at];
  return normalised(std::move(series), before);
}

Direction standardised(const Window& window, Direction series) {
  if (window.view().residual()) return normalised(std::move(series), 0);
  Direction market;
  market.reserve(window.length());
  for (const Place& place : window.places()) market.push_back(static_cast<double>(place.market));
  return standardised(std::move(series), standardised(std::move(market), {}));
}

}  // namespace

Direction direction_of(const Window& window, Column column) {
  std::vector<std::int32_t> returns;
  returns.reserve(window.length());
  for (const Place& place : window.places()) returns.push_back((*place.returns)[column]);
  Direction series(returns.begin(), returns.end());
  if (window.view().robust()) {
    const double cap = robust_cap(median_size(returns), kWholeReturnLimit);
    for (double& x : series) x = std::clamp(x, -cap, cap);
  }
  return standardised(window, std::move(series));
}

Direction direction_of(const Window& window, Vertex v) {
  Direction series;
  series.reserve(window.length());
  for (const Place& place : window.places()) series.push_back(window.at(place, v));
  return standardised(window, std::move(series));
}

Direction mean_direction(const Window& window, std::span<const Vertex> members) {
  // Taking out the mean and the market is linear, so it is done once, to the sum.
  std::vector<Vertex> falling;
  if (window.view().residual()) falling = falling_side(window, members);
  // A group that has only that side moves with it.
  if (falling.size() == members.size()) falling.clear();
  std::ranges::sort(falling);
  std::vector<double> weights;
  for (const Vertex v : members) {
    const double spread = loading(window, v).spread;
    const double sign = std::ranges::binary_search(falling, v) ? -1 : 1;
    weights.push_back(spread == 0 ? 0 : sign / spread);
  }
  Direction sums;
  for (const Place& place : window.places()) {
    double& sum = sums.emplace_back();
    for (std::size_t i = 0; i < members.size(); ++i)
      sum += weights[i] * window.at(place, members[i]);
  }
  return standardised(window, std::move(sums));
}

double correlation(const Direction& a, const Direction& b) { return dot(a, b); }

Scanner::Scanner(const Window& window) : window_(&window), scales_(window.instruments()) {
  for (Vertex v = 0; v < window.instruments(); ++v) {
    const std::size_t column = index(window.symbols().columns[v]);
    caps_.resize(std::max(caps_.size(), column + 1));
    caps_[column] = static_cast<float>(window.cap(v));
    const Loading own = window.moves_enough(v) ? loading(window, v) : Loading{};
    const double spread = own.spread;
    if (spread > 0 && is_faint(window, v, own)) faint_.push_back(v);
    // The spread is in the unit of Window::at().
    const int unit = window.cap(v) > kReturnLimit ? kWholeReturnLimit / kReturnLimit : 1;
    if (spread > 0) scales_[v] = static_cast<float>(1 / (spread * unit));
  }
}

std::vector<std::vector<float>> Scanner::scan(std::span<const Direction> directions) const {
  // A direction has no share in the mean or the market, so the other series need not lose theirs.
  const auto places = window_->places();
  std::vector<std::vector<float>> sums(directions.size(), std::vector<float>(caps_.size()));
  const auto add = [&](std::size_t at, std::size_t first, std::span<const std::int32_t> returns) {
    for (std::size_t d = 0; d < directions.size(); ++d) {
      if (directions[d].empty()) continue;
      add_capped(returns, &caps_[first], static_cast<float>(directions[d][at]), &sums[d][first]);
    }
  };
  for (std::size_t first = 0; first < caps_.size(); first += kBlock) {
    for (std::size_t at = 0; at < places.size(); ++at) {
      if (places[at].returns->is_narrow()) continue;
      const auto dense = places[at].returns->dense();
      const std::size_t end = std::min({first + kBlock, dense.size(), caps_.size()});
      if (first < end) add(at, first, dense.subspan(first, end - first));
    }
  }
  std::vector<Column> columns;
  while (window_->is_of_list() && columns.size() < caps_.size()) {
    columns.push_back(static_cast<Column>(columns.size()));
  }
  std::vector<std::int32_t> widened(columns.size());
  for (std::size_t at = 0; at < places.size(); ++at) {
    if (places[at].returns->is_narrow()) {
      places[at].returns->read(columns, widened.data());
      add(at, 0, widened);
      continue;
    }
    for (const auto& [column, value] : places[at].returns->sparse()) {
      if (index(column) < caps_.size()) add(at, index(column), {&value, 1});
    }
  }
  for (std::vector<float>& by_column : sums) {
    std::vector<float> by_slot(scales_.size());
    for (Vertex v = 0; v < by_slot.size(); ++v) {
      const float sum = by_column[index(window_->symbols().columns[v])];
      by_slot[v] = std::clamp(sum * scales_[v], -1.0F, 1.0F);
    }
    by_column = std::move(by_slot);
  }
  for (const Vertex v : faint_) {
    const Direction own = direction_of(*window_, v);
    for (std::size_t d = 0; d < directions.size(); ++d) {
      const bool is_known = !own.empty() && !directions[d].empty();
      sums[d][v] = is_known ? static_cast<float>(correlation(own, directions[d])) : 0;
    }
  }
  return sums;
}

}  // namespace comove
