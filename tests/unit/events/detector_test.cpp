#include "events/detector.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>

#include "base/random.hpp"
#include "wire/settings.hpp"

namespace comove::events {
namespace {

struct Listed {
  std::uint64_t id;
  std::string family;
  int size;
  int first = 0;
};

/// The events of versions `from` to 400, on a list of three groups.
std::string events_of(const std::function<std::vector<Listed>(int version)>& script, int from = 1,
                      int warm_from = 0, bool emerging = false) {
  wire::Settings settings = wire::default_settings();
  settings.set_groups(3);
  std::vector<OutlinePtr> outlines;
  for (int version = std::max(1, from - kEventLookbackSteps); version <= 400; ++version) {
    wire::Result result;
    result.set_version(version);
    result.set_emerging(emerging);
    result.set_warming_up(version < warm_from);
    for (const Listed& listed : script(version)) {
      wire::Group& group = *result.add_groups();
      group.set_id(listed.id);
      for (int member = 0; member < listed.size; ++member) {
        group.add_members(fmt::format("{}{}", listed.family, listed.first + member));
      }
    }
    outlines.push_back(outline_of(result, settings));
  }
  std::string out;
  for (const Event& event : find_events(outlines, to_version(from), 1s)) {
    out += fmt::format("{}: #{} {}>{}; ", count(event.version), event.group.id, event.size_before,
                       event.size);
  }
  return out;
}

TEST(Events, AnEmergingCrowdIsRaisedAtOnceAndNeverBreaksUp) {
  const auto crowd = [](int version) -> std::vector<Listed> {
    constexpr int kSizes[] = {4, 8, 10, 9, 12, 17, 23, 19, 25, 25};
    if (version < 100 || version >= 110) return {{1, "chance", 3 + version % 7}};
    if (version == 108) return {{2, "N", 14}, {3, "N", 11, 14}};  // Two pieces of it.
    return {{2, "N", kSizes[version - 100]}};
  };
  EXPECT_EQ(events_of(crowd, 1, 0, true), "102: #2 0>10; 106: #2 17>23; ");
  EXPECT_EQ(events_of(crowd, 104, 0, true), "106: #2 17>23; ");
  EXPECT_EQ(events_of(crowd), "");
}

std::vector<Listed> a_life(int version) {
  if (version < 100 || version >= 300) return {{1, "A", 90}, {2, "B", 12}, {3, "C", 10}};
  return {{1, "A", 90}, {4, "N", version < 200 ? 20 : 40}, {2, "B", 12}};
}

TEST(Events, AGroupFormsGrowsAndBreaksUpOnceEach) {
  EXPECT_EQ(events_of(a_life), "114: #4 0>20; 214: #4 20>40; 314: #4 40>0; ");
}

TEST(Events, DoNotDependOnWhereTheRangeBegins) {
  for (int from = 115; from <= 214; from += 9) {
    EXPECT_EQ(events_of(a_life, from), "214: #4 20>40; 314: #4 40>0; ") << from;
  }
}

TEST(Events, AFlickeringStartIsOneEvent) {
  const auto script = [](int version) -> std::vector<Listed> {
    if (version < 100 || (version < 130 && version % 4 == 1)) return {};
    return {{static_cast<std::uint64_t>(std::min(version, 130)), "N", 20}};
  };
  EXPECT_EQ(events_of(script), "144: #130 0>20; ");
}

TEST(Events, NoiseInSizesIdsAndTheLastPlaceRaisesNone) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Random random{seed};
    std::uint64_t id = 10;
    const auto script = [&](int version) {
      const auto wobble = [&](int size) { return size + static_cast<int>(random.below(5)); };
      const std::uint64_t spell = version / 25;
      std::vector<Listed> groups{{1, "A", wobble(90)}};
      if (random.below(10) == 0) {
        ++id;  // It drops out for a version and comes back under a new id.
        groups.push_back({2, "X", 11});
      } else {
        groups.push_back({id, "B", wobble(30)});
      }
      groups.push_back({1000 + spell, spell % 2 == 0 ? "C" : "D", 10});
      return groups;
    };
    EXPECT_EQ(events_of(script), "") << "seed " << seed;
  }
}

TEST(Events, AGroupThatIsAbsorbedHasNotBrokenUp) {
  const auto script = [](int version) -> std::vector<Listed> {
    if (version < 100) return {{1, "A", 12}};
    return {{2, "A", 80}};
  };
  EXPECT_EQ(events_of(script), "114: #2 12>80; ");
}

TEST(Events, AGroupThatLeavesInPiecesBreaksUpOnceWhenTheLastHasGone) {
  for (const int last : {110, 118}) {
    const auto script = [last](int version) -> std::vector<Listed> {
      if (version < 100) return {{1, "A", 60}};
      if (version < 110) return {{1, "A", 30}, {2, "A", 20, 30}};
      if (version < last) return {{2, "A", 20, 30}};
      return {};
    };
    EXPECT_EQ(events_of(script), fmt::format("{}: #1 60>0; ", last + 14));
  }
}

TEST(Events, AGroupThatArrivesInPiecesFormsOnce) {
  const auto script = [](int version) -> std::vector<Listed> {
    if (version < 100) return {};
    if (version < 112) return {{1, "A", 30}, {2, "A", 20, 30}};
    return {{1, "A", 60}};
  };
  EXPECT_EQ(events_of(script), "114: #1 0>60; ");
}

TEST(Events, NoneComeOfAWindowFillingUp) {
  EXPECT_EQ(events_of(a_life, 1, 105), "214: #4 20>40; 314: #4 40>0; ");
}

}  // namespace
}  // namespace comove::events
