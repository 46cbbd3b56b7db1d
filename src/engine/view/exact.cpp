#include "view/exact.hpp"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>

namespace comove {
namespace {

/// A residual is below 2^175, so the two sides of the comparison are below 2^377.
using Wide = boost::multiprecision::int512_t;

/// The covariance of two series, times the square of the window's length.
__int128_t scatter(const Window& window, __int128_t products, __int128_t sum_a, __int128_t sum_b) {
  return window.length() * products - sum_a * sum_b;
}

__int128_t market_scatter(const Window& window) {
  const MarketMoments& market = window.market();
  return scatter(window, market.squares, market.sum, market.sum);
}

__int128_t scatter_with_market(const Window& window, const Moments& x) {
  return scatter(window, x.with_market, x.sum, window.market().sum);
}

/// The scatter that the market leaves unexplained, times the market's own if it has any.
Wide residual(const Window& window, const Moments& a, const Moments& b, std::int64_t products) {
  Wide plain = scatter(window, products, a.sum, b.sum);
  const __int128_t market = market_scatter(window);
  if (market == 0) return plain;
  return plain * market - Wide{scatter_with_market(window, a)} * scatter_with_market(window, b);
}

}  // namespace

std::int64_t sum_of_products(const Window& window, Vertex a, Vertex b) {
  std::int64_t sum = 0;
  for (const Place& place : window.places()) {
    sum += std::int64_t{window.at(place, a)} * window.at(place, b);
  }
  return sum;
}

bool reaches_threshold(const Window& window, Vertex a, Vertex b, std::int64_t products) {
  const Moments& x = window.moments(a);
  const Moments& y = window.moments(b);
  const Wide shared = residual(window, x, y, products) * 10'000;
  const std::uint32_t threshold = window.threshold_e4();
  return shared > 0 && shared * shared >= residual(window, x, x, x.squares) *
                                              residual(window, y, y, y.squares) *
                                              (threshold * threshold);
}

Loading loading(const Window& window, Vertex v) {
  const Moments& x = window.moments(v);
  const double length = window.length();
  const auto total = static_cast<double>(scatter(window, x.squares, x.sum, x.sum)) / length;
  Loading result{.mean = static_cast<double>(x.sum) / std::sqrt(length)};
  double unexplained = total;
  if (const auto market = static_cast<double>(market_scatter(window)) * length; market != 0) {
    result.market = static_cast<double>(scatter_with_market(window, x)) / std::sqrt(market);
    unexplained -= result.market * result.market;
    // Where the market explains nearly everything, that difference has lost too many digits.
    if (unexplained < total / 256) {
      unexplained = residual(window, x, x, x.squares).convert_to<double>() / market;
    }
  }
  result.spread = std::sqrt(unexplained);
  return result;
}

std::vector<double> market_direction(const Window& window) {
  std::vector<double> direction(window.length());
  const double size = std::sqrt(static_cast<double>(market_scatter(window)) * window.length());
  for (std::size_t t = 0; t < direction.size() && size > 0; ++t) {
    const __int128_t market = window.places()[t].market;
    direction[t] = static_cast<double>(window.length() * market - window.market().sum) / size;
  }
  return direction;
}

bool is_faint(const Window& window, Vertex v, const Loading& loading) {
  return 256 * loading.spread * loading.spread < static_cast<double>(window.moments(v).squares);
}

double correlation(const Window& window, Vertex a, const Loading& x, Vertex b, const Loading& y,
                   std::int64_t products) {
  double shared = static_cast<double>(products) - x.mean * y.mean - x.market * y.market;
  if (is_faint(window, a, x) || is_faint(window, b, y)) {
    const double market = std::max(1.0, static_cast<double>(market_scatter(window)));
    shared = residual(window, window.moments(a), window.moments(b), products).convert_to<double>() /
             (market * window.length());
  }
  return std::clamp(shared / (x.spread * y.spread), -1.0, 1.0);
}

}  // namespace comove
