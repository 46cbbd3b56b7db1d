#include "events/recent.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "documents/documents.hpp"
#include "events/detector.hpp"
#include "screen/json.hpp"
#include "wire/settings.hpp"

namespace comove::events {
namespace {

constexpr std::size_t kCapacity = 1000;

/// Groups that come, grow, go and change ids, with gaps between versions and spells of warming up.
std::vector<wire::Result> market(std::uint64_t seed, int results) {
  Random random{seed};
  std::vector<wire::Result> all;
  std::array<std::uint64_t, 4> sizes{};
  std::int64_t version = 0;
  for (int i = 0; i < results; ++i) {
    wire::Result& result = all.emplace_back();
    result.set_follows(version);
    version += i == 0 || random.chance(0.002) ? 500 : 1 + random.below(20) / 19;
    result.set_version(version);
    result.set_warming_up(i % 700 < 10);
    for (std::size_t family = 0; family < sizes.size(); ++family) {
      if (random.chance(0.02)) sizes[family] = 20 * random.below(3);
      if (sizes[family] == 0) continue;
      wire::Group& group = *result.add_groups();
      group.set_id(family + sizes.size() * (i / 30));
      for (std::uint64_t member = 0; member < sizes[family]; ++member) {
        group.add_members(fmt::format("{}-{}", family, member));
      }
    }
  }
  return all;
}

std::vector<OutlinePtr> all_of(const Recent& recent) {
  return {recent.outlines().begin(), recent.outlines().end()};
}

boost::json::array events_json(std::span<const Event> events) {
  return screen::array_of(events, documents::event);
}

boost::json::array sizes_json(std::span<const OutlinePtr> outlines) {
  return screen::array_of(outlines, [](const auto& outline) { return documents::sizes(*outline); });
}

TEST(Recent, GivesTheSameEventsAndSizesAsWholeOutlines) {
  const wire::Settings settings = wire::default_settings();
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    const std::vector<wire::Result> results = market(seed, 2000);
    Recent recent{kCapacity};
    std::vector<OutlinePtr> whole;
    for (const wire::Result& result : results) {
      whole.push_back(outline_of(result, settings));
      // It starts late, and is given the past either before or after it has a full lookback.
      if (whole.size() > 300) recent.add(result, settings);
      if (whole.size() == 320 + 50 * seed) recent.extend_back(std::span{whole}.first(300));
      if (whole.size() < 600 || whole.size() % 100 != 0) continue;
      const auto same = std::span{whole}.last(std::min(whole.size(), kCapacity));
      const Version from = same[kEventLookbackSteps]->version;
      const std::vector<Event> events = find_events(same, from, 1s);
      ASSERT_FALSE(events.empty());
      ASSERT_EQ(events_json(find_events(all_of(recent), from, 1s)), events_json(events));
      ASSERT_EQ(sizes_json(all_of(recent)), sizes_json(same));
    }
    const auto has_members = [](const OutlinePtr& outline) {
      return !outline->groups.empty() && outline->groups.front().members;
    };
    EXPECT_LE(std::ranges::count_if(recent.outlines(), has_members), kEventLookbackSteps + 1);
  }
}

TEST(Recent, EventsFollowTheSettingsOfTheirOwnTime) {
  wire::Settings later = wire::default_settings();
  later.set_min_size(50);
  Recent then{kCapacity};
  Recent now{kCapacity};
  for (wire::Result& result : market(1, 600)) {
    then.add(result, wire::default_settings());
    result.set_max_groups(10);
    result.set_min_size(3);
    now.add(result, later);
  }
  const boost::json::array events = events_json(find_events(all_of(then), {}, 1s));
  EXPECT_FALSE(events.empty());
  EXPECT_EQ(events_json(find_events(all_of(now), {}, 1s)), events);
}

TEST(Recent, KnowsEventsOnlyWithTheWholeLookbackOrAfterAnAbsence) {
  wire::Result result;
  result.set_version(1000);
  result.set_follows(990);
  EXPECT_FALSE(Recent{kCapacity}.add(result, wire::default_settings()).events);
  result.add_gaps()->set_absent_view("default");
  EXPECT_TRUE(Recent{kCapacity}.add(result, wire::default_settings()).events);
}

}  // namespace
}  // namespace comove::events
