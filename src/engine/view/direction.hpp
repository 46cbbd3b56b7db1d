#pragma once

#include <span>
#include <vector>

#include "view/exact.hpp"
#include "view/window.hpp"

/// Correlations of one series with all the instruments of a window. They are for people to read:
/// in floating point, good to about five decimals, and they never decide an edge.
namespace comove {

/// A series less its mean, and in a market-neutral view less its fit to the market, scaled to a
/// length of 1. The correlation of two series is the dot product of their directions. It is empty
/// if the series has no variance.
using Direction = std::vector<double>;

/// Of an instrument in this window's view that holds no slot.
Direction direction_of(const Window& window, Column column);

/// Of a slot's holder, from the very series that decides its edges.
Direction direction_of(const Window& window, Vertex v);

/// Of the members' mean standardised return.
Direction mean_direction(const Window& window, std::span<const Vertex> members);

/// Neither is empty.
double correlation(const Direction& a, const Direction& b);

/// Correlates directions with every instrument that could have an edge, in one pass over a window.
class Scanner {
 public:
  /// The window is borrowed.
  explicit Scanner(const Window& window);

  /// For each direction, its correlation with each slot. That is 0 if the direction is empty, or
  /// the slot's holder has too few moves or no variance.
  std::vector<std::vector<float>> scan(std::span<const Direction> directions) const;

 private:
  const Window* window_;
  /// By column: the bound on its returns.
  std::vector<float> caps_;
  /// By slot: what turns a sum of products with a direction into a correlation.
  std::vector<float> scales_;
  /// The slots that are too faint for sums in single precision.
  std::vector<Vertex> faint_;
};

}  // namespace comove
