#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "view/window.hpp"

/// The definition of an edge, in integers wide enough that nothing is rounded.
namespace comove {

/// The sum over the window of the products of two instruments' returns.
std::int64_t sum_of_products(const Window& window, Vertex a, Vertex b);

/// Whether the pair's correlation is at least the window's threshold, as real numbers. `products`
/// is their sum_of_products(), and both have variance.
bool reaches_threshold(const Window& window, Vertex a, Vertex b, std::int64_t products);

/// One instrument's share in its correlations. With `products` as above, a pair's correlation is
/// (products - a.mean * b.mean - a.market * b.market) / (a.spread * b.spread).
/// Each field is within 2^-45 * sqrt(Moments::squares) of its true value.
struct Loading {
  double mean = 0;
  double market = 0;
  /// Exactly 0 if, and only if, the instrument has no variance in this view.
  double spread = 0;
};

/// The places over which series are correlated: how many they are, and what the market did.
class Frame {
 public:
  /// The window's places but those `left_out`.
  explicit Frame(const Window& window, std::span<const Place> left_out = {});

  /// Of a series with these sums over them.
  Loading loading(const Moments& x) const;

  /// At one of them: see the function of the same name.
  double market_direction(const Place& place) const;

  std::int64_t length() const { return length_; }
  const MarketMoments& market() const { return market_; }

 private:
  std::int64_t length_;
  MarketMoments market_;
  double root_of_length_;
  /// The market's scatter times the length, and the root of that.
  double market_squares_;
  double market_size_;
};

/// For many slots, one Frame is quicker.
Loading loading(const Window& window, Vertex v);

/// The market's series less its mean, scaled to a length of 1, which Loading::market multiplies.
/// All 0 if the market has no variance.
std::vector<double> market_direction(const Window& window);

/// Whether the mean and the market are so nearly all of the series that little precision would be
/// left, were they taken out of a sum of products in floating point.
bool is_faint(const Window& window, Vertex v, const Loading& loading);

/// In floating point, for people to read. Both have variance, and `products` is as above.
double correlation(const Window& window, Vertex a, const Loading& x, Vertex b, const Loading& y,
                   std::int64_t products);

}  // namespace comove
