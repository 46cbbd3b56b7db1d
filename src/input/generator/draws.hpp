#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>
#include <vector>

#include "base/random.hpp"
#include "base/time.hpp"

/// Distributions on Random. The standard library's own differ from one implementation to the next.
namespace comove::generator {

inline double uniform(Random& random, double low, double high) {
  return low + (high - low) * random.unit();
}

/// Uniform from 0 to `most`, both included.
inline Duration up_to(Random& random, Duration most) {
  return Duration{random.below(most.count() + 1)};
}

/// Box and Muller's method.
inline double normal(Random& random) {
  const double radius = std::sqrt(-2 * std::log(1 - random.unit()));
  return radius * std::cos(2 * std::numbers::pi * random.unit());
}

/// Student's t with more than two degrees of freedom, scaled to a variance of 1. Bailey's method.
inline double student(Random& random, double degrees) {
  const double radius = std::sqrt((degrees - 2) * (std::pow(1 - random.unit(), -2 / degrees) - 1));
  return radius * std::cos(2 * std::numbers::pi * random.unit());
}

/// `count` different elements, or all of them if there are fewer.
inline std::vector<std::uint32_t> sample(Random& random, std::vector<std::uint32_t> from,
                                         std::size_t count) {
  count = std::min(count, from.size());
  for (std::size_t i = 0; i < count; ++i) {
    std::swap(from[i], from[i + random.below(from.size() - i)]);
  }
  from.resize(count);
  return from;
}

template <typename Choices>
auto pick(Random& random, const Choices& choices) {
  return choices[random.below(choices.size())];
}

}  // namespace comove::generator
