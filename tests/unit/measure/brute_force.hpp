#pragma once

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <numeric>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "comove/step.pb.h"
#include "graph/edge_set.hpp"

/// The graph straight from its definition. It projects each series and has no running sums, so it
/// shares neither code nor formulas with the library.
namespace comove::test {

using Pairs = std::set<std::pair<Vertex, Vertex>>;
using Big = boost::multiprecision::checked_int1024_t;
using Series = std::vector<Big>;

inline Pairs to_pairs(std::string_view edge_set) {
  Pairs pairs;
  for (EdgeSetReader reader(edge_set, 1 << 16); reader.next();) {
    for (const Vertex column : reader.columns()) pairs.emplace(reader.row(), column);
  }
  return pairs;
}

inline Big dot(const Series& a, const Series& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), Big{0});
}

/// A positive multiple of the part of `x` at right angles to `direction`.
inline Series reject(Series x, const Series& direction) {
  const Big length = dot(direction, direction);
  const Big along = dot(x, direction);
  for (std::size_t t = 0; t < x.size() && length != 0; ++t) {
    x[t] = x[t] * length - direction[t] * along;
  }
  return x;
}

/// The edges of the first view at the last step.
inline Pairs brute_force(std::span<const wire::Step> steps) {
  const wire::Settings& settings = steps.back().settings();
  const wire::View& view = settings.views(0);
  const Vertex instruments = steps.back().returns_size();
  std::vector<Series> series(instruments);
  std::vector<std::uint32_t> moves(instruments);
  Series market(settings.window());
  for (std::uint32_t age = 0; age < settings.window(); ++age) {
    std::vector<int> totals(instruments);
    for (const wire::Step& step : steps) {
      const auto back = (steps.back().version() - step.version()) / settings.step_s() - age;
      if (back < 0 || back >= view.horizon()) continue;
      for (int v = 0; v < step.returns_size(); ++v) {
        totals[v] += step.returns(v);
        moves[v] += back == 0 && step.returns(v) != 0 ? 1 : 0;
      }
    }
    for (Vertex v = 0; v < instruments; ++v) {
      market[age] += series[v].emplace_back(std::clamp(totals[v], -1'000'000, 1'000'000));
    }
  }
  const Series ones(settings.window(), 1);
  std::vector<Big> variances;
  for (Series& x : series) {
    x = reject(x, ones);
    if (view.market_neutral()) x = reject(x, reject(market, ones));
    variances.push_back(dot(x, x));
  }
  Pairs edges;
  for (Vertex a = 0; a < instruments; ++a) {
    for (Vertex b = 0; b < a; ++b) {
      if (std::min(moves[a], moves[b]) < settings.min_moves()) continue;
      const Big shared = dot(series[a], series[b]) * 10'000;
      const Big bar = variances[a] * variances[b] * view.threshold_e4() * view.threshold_e4();
      if (shared > 0 && shared * shared >= bar) edges.emplace(a, b);
    }
  }
  return edges;
}

}  // namespace comove::test
