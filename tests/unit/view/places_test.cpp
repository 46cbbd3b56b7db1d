#include "view/places.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

#include "base/random.hpp"

namespace comove {
namespace {

TEST(Places, NoCopyChangesWithAnother) {
  using Model = std::deque<std::pair<std::int64_t, Jumps>>;
  std::vector<std::pair<Places, Model>> copies{{Places(std::vector<Place>(5)), Model(5)}};
  Random random(1);
  for (std::int64_t turn = 1; turn < 2000; ++turn) {
    auto& [places, model] = random.chance(0.95) ? copies.back() : copies[random.below(copies.size())];
    if (random.chance(0.2)) places.make_room();
    if (random.chance(0.02)) {
      places.set_passed_over(model.back().second = add_jumps({}, {{.key = 1, .value = turn}}));
    }
    places.slide({.market = turn});
    model.pop_front();
    model.emplace_back(turn, nullptr);
    if (random.chance(0.05)) copies.push_back(copies[random.below(copies.size())]);
  }
  for (const auto& [places, model] : copies) {
    Model held;
    for (const Place& place : places.all()) held.emplace_back(place.market, place.passed_over);
    EXPECT_EQ(held, model);
  }
}

}  // namespace
}  // namespace comove
