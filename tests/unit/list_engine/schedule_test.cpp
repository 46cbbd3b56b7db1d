#include "lists/schedule.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "base/random.hpp"

namespace comove::lists {
namespace {

using Time = std::chrono::nanoseconds;

/// When each task ends, if every hand takes the next as soon as it is free.
std::vector<Time> ends_of(const std::vector<Time>& costs, unsigned hands) {
  std::vector<Time> free_at(hands);
  std::vector<Time> ends;
  ends.reserve(costs.size());
  for (const Time cost : costs) ends.push_back(*std::ranges::min_element(free_at) += cost);
  std::ranges::sort(ends);
  return ends;
}

TEST(Schedule, HandsEndTogetherAndMostTasksStayEarly) {
  Random random(1);
  for (const unsigned hands : {1, 2, 8, 16}) {
    std::vector<Time> cheapest_first(500);
    for (Time& cost : cheapest_first) cost = Time{std::lround(1e4 / (random.unit() + 0.005))};
    std::ranges::sort(cheapest_first);
    std::vector<Time> planned = cheapest_first;
    end_together(std::span(planned), hands, std::identity{});
    ASSERT_TRUE(std::ranges::is_permutation(planned, cheapest_first));

    const Time share = std::reduce(planned.begin(), planned.end()) / hands;
    const std::vector<Time> ends = ends_of(planned, hands);
    const std::vector<Time> plain_ends = ends_of(cheapest_first, hands);
    EXPECT_LE(ends.back(), 1.02 * std::max(share, cheapest_first.back())) << hands;
    EXPECT_LE(ends[250], 1.25 * plain_ends[250]) << hands;
    EXPECT_TRUE(hands < 8 || plain_ends.back() > 1.1 * ends.back()) << hands;
  }
}

}  // namespace
}  // namespace comove::lists
