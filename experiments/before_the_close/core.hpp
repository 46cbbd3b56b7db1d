#pragma once

#include <immintrin.h>

#include <cmath>
#include <span>
#include <vector>

#include "view/window.hpp"

namespace comove::experiment {

inline constexpr Vertex kLanes = 16;

/// Rows, or columns, in rising order.
using Slots = std::span<const Vertex>;

/// The part of a window that the next one keeps: all but its oldest place.
struct Core {
  explicit Core(const Window& from)
      : window(&from), mean(from.instruments() + kLanes), scale(mean.size()) {
    const double length = from.length() - 1;
    for (Vertex v = 0; v < from.instruments(); ++v) {
      const double oldest = from.at(from.places().front(), v);
      const double sum = static_cast<double>(from.moments(v).sum) - oldest;
      const double squares = static_cast<double>(from.moments(v).squares) - oldest * oldest;
      mean[v] = sum / length;
      scale[v] = 1 / std::sqrt(squares - sum * mean[v]);
    }
  }

  std::span<const Place> places() const { return window->places().subspan(1); }

  const Window* window;
  std::vector<double> mean;
  /// Gives the centred series a length of 1.
  std::vector<double> scale;
};

}  // namespace comove::experiment
