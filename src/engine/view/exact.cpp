#include "view/exact.hpp"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>

namespace comove {
namespace {

/// A residual is below 2^175, so the two sides of the comparison are below 2^377.
using Wide = boost::multiprecision::int512_t;

/// The covariance of two series, times the square of their length. `over` is a Window or a Frame.
__int128_t scatter(const auto& over, __int128_t products, __int128_t sum_a, __int128_t sum_b) {
  return over.length() * products - sum_a * sum_b;
}

/// Rounds as a cast does, which for 128 bits is a slow call.
double to_double(__int128_t x) {
  const auto narrow = static_cast<std::int64_t>(x);
  return narrow == x ? static_cast<double>(narrow) : static_cast<double>(x);
}

__int128_t market_scatter(const auto& over) {
  const MarketMoments& market = over.market();
  return scatter(over, market.squares, market.sum, market.sum);
}

__int128_t scatter_with_market(const auto& over, const Moments& x) {
  return scatter(over, x.with_market, x.sum, over.market().sum);
}

/// The scatter that the market leaves unexplained, times the market's own if it has any.
Wide residual(const auto& over, const Moments& a, const Moments& b, std::int64_t products) {
  Wide plain = scatter(over, products, a.sum, b.sum);
  const __int128_t market = market_scatter(over);
  if (market == 0) return plain;
  return plain * market - Wide{scatter_with_market(over, a)} * scatter_with_market(over, b);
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
  // Each of the margin's three products is within 2^-44 of the root below of the truth (see
  // Loading), and rounding them adds less. So wide integers are needed only very near a tie.
  const Frame frame(window);
  const Loading p = frame.loading(x);
  const Loading q = frame.loading(y);
  const double margin = static_cast<double>(products) - p.mean * q.mean - p.market * q.market -
                        window.threshold_e4() * 1e-4 * p.spread * q.spread;
  const double root = std::sqrt(static_cast<double>(x.squares) * static_cast<double>(y.squares));
  if (std::abs(margin) > 0x1p-40 * root) return margin > 0;

  const Wide shared = residual(window, x, y, products) * 10'000;
  const std::uint32_t threshold = window.threshold_e4();
  return shared > 0 && shared * shared >= residual(window, x, x, x.squares) *
                                              residual(window, y, y, y.squares) *
                                              (threshold * threshold);
}

Frame::Frame(const Window& window, std::span<const Place> left_out)
    : length_(window.length() - std::ssize(left_out)),
      market_(window.market()),
      root_of_length_(std::sqrt(static_cast<double>(length_))) {
  for (const Place& place : left_out) {
    market_.sum -= place.market;
    market_.squares -= static_cast<__int128_t>(place.market) * place.market;
  }
  market_squares_ = to_double(market_scatter(*this)) * static_cast<double>(length_);
  market_size_ = std::sqrt(market_squares_);
}

Loading Frame::loading(const Moments& x) const {
  const double total =
      to_double(scatter(*this, x.squares, x.sum, x.sum)) / static_cast<double>(length_);
  Loading result{.mean = static_cast<double>(x.sum) / root_of_length_};
  double unexplained = total;
  if (market_squares_ != 0) {
    result.market = to_double(scatter_with_market(*this, x)) / market_size_;
    unexplained -= result.market * result.market;
    // Where the market explains nearly everything, that difference has lost too many digits.
    if (unexplained < total / 256) {
      unexplained = residual(*this, x, x, x.squares).convert_to<double>() / market_squares_;
    }
  }
  result.spread = std::sqrt(unexplained);
  return result;
}

double Frame::market_direction(const Place& place) const {
  if (market_size_ == 0) return 0;
  return to_double(length_ * __int128_t{place.market} - market_.sum) / market_size_;
}

Loading loading(const Window& window, Vertex v) { return Frame(window).loading(window.moments(v)); }

std::vector<double> market_direction(const Window& window) {
  const Frame frame(window);
  std::vector<double> direction;
  direction.reserve(window.length());
  for (const Place& place : window.places()) direction.push_back(frame.market_direction(place));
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
