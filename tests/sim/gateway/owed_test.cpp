// Producers that place their quotes are killed at random, alone and as twins, and so are gateways.
// The log must tell each next run exactly which places under its cursor it lacks.

#include "market/number_ranges.hpp"
#include "sim/cluster/replica_audit.hpp"
#include "sim/gateway/rig.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Owing : public testing::TestWithParam<std::uint64_t> {
 protected:
  explicit Owing(std::uint64_t seed = 1) : rig(seed), random(mix(seed)) {}

  Producer& open(const std::string& host, const std::string& twin = "",
                 const std::string& line = "a") {
    Producer& producer = rig.produce(host, {.line = line, .any_time = true, .twin = twin});
    producer.quoting = false;
    EXPECT_TRUE(rig.world.run_until([&] { return producer.client.is_open(); }, 30s));
    return producer;
  }

  /// A quote's bid is its place, and a cursor is the last place that it stands for.
  void send(Producer& producer, bool is_twin, std::uint64_t place, std::uint64_t through,
            bool continues = true) {
    const Price bid{static_cast<std::int64_t>(place)};
    const Quote quote{times.at(place - 1), producer.client.symbol(std::to_string(place % 50)), bid,
                      bid};
    producer.client.send_numbered({&quote, 1}, {&place, is_twin ? 1U : 0U}, std::to_string(through),
                                  Placing{place, through, continues});
  }

  static std::uint64_t through_of(const Producer& producer) {
    const std::string cursor = producer.client.stored_cursor().value_or("");
    return cursor.empty() ? 0 : std::stoul(cursor);
  }

  static std::vector<std::uint64_t> owed_to(const Producer& producer) {
    std::vector<std::uint64_t> places;
    for (const auto [first, last] : from_wire(producer.client.first_receipt()->owed(), 1)) {
      for (std::uint64_t place = first; place <= last; ++place) places.push_back(place);
    }
    return places;
  }

  /// Whether each place up to `through` is either owed or stored once, and no other is stored.
  bool is_true(std::uint64_t through, const std::vector<std::uint64_t>& owed) {
    std::map<std::int64_t, int> expected;
    for (std::uint64_t place = 1; place <= through; ++place) {
      if (!std::ranges::binary_search(owed, place)) expected[static_cast<std::int64_t>(place)] = 1;
    }
    return rig.read_log().bids == expected;
  }

  void settle(const Producer& producer) {
    rig.world.run_until(
        [&] {
          return producer.client.acked() == producer.client.sent() || !producer.outcome.empty();
        },
        30s);
  }

  Rig rig;
  Random random;
  std::vector<UnixNanos> times;
};

class RandomOwing : public Owing {
 protected:
  RandomOwing() : Owing(GetParam()) {}

  void grow() {
    for (std::uint64_t left = 20 + random.below(400); left > 0; --left) {
      const UnixNanos now = rig.world.true_time();
      times.push_back(random.chance(0.02)  ? UnixNanos{1s}
                      : random.chance(0.4) ? now + rig.world.between(900ms, 3s)
                                           : now);
    }
  }

  /// Each sends what it is owed and then the rest, and is killed on the way or soon after.
  void run_and_kill(const std::vector<Producer*>& producers, bool are_twins) {
    std::vector<std::deque<std::uint64_t>> left;
    for (const Producer* producer : producers) {
      const std::vector<std::uint64_t> owed = owed_to(*producer);
      left.emplace_back(owed.begin(), owed.end());
      for (auto place = through_of(*producer) + 1; place <= times.size(); ++place) {
        left.back().push_back(place);
      }
    }
    for (std::uint64_t turns = random.below(3 * left[0].size()); turns > 0; --turns) {
      const std::size_t one = random.below(producers.size());
      if (left[one].empty()) continue;
      const std::uint64_t place = left[one].front();
      left[one].pop_front();
      send(*producers[one], are_twins, place, std::max(place, through_of(*producers[one])));
      if (random.chance(0.01)) rig.world.run_for(rig.world.between(0s, 300ms));
    }
    rig.world.run_for(rig.world.between(0s, 8ms));
    for (const Producer* producer : producers) EXPECT_EQ(producer->outcome, "");
    for (const char* host : {"one", "two"}) rig.world.machine(host).kill();
  }
};

TEST_P(RandomOwing, EachPlaceUnderTheCursorIsStoredOnceOrOwed) {
  std::size_t most_owed = 0;
  for (int run = 0; run < 12; ++run) {
    const bool are_twins = random.chance(0.5);
    // A plain run fences what earlier twins still have on its way.
    Producer& first = open("one");
    std::vector<std::uint64_t> owed = owed_to(first);
    ASSERT_TRUE(is_true(through_of(first), owed)) << "run " << run;
    most_owed = std::max(most_owed, owed.size());
    if (!owed.empty()) {
      owed.pop_back();
      ASSERT_FALSE(is_true(through_of(first), owed)) << "the check must bite";
    }
    grow();
    if (are_twins) {
      first.end();
      rig.world.run_until([&] { return !first.outcome.empty(); }, 30s);
      rig.world.machine("one").kill();
      run_and_kill({&open("one", "day"), &open("two", "day")}, true);
    } else {
      run_and_kill({&first}, false);
    }
    if (const std::string leader = rig.leader(); !leader.empty() && random.chance(0.3)) {
      rig.world.machine(leader).kill();
      rig.world.run_for(rig.world.between(0s, 1s));
      rig.world.machine(leader).reboot();
    }
  }
  EXPECT_GT(most_owed, 0U);
  rig.world.run_for(5s);
  EXPECT_THAT(sim::audit_replicas(rig.world, rig.cluster), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomOwing, sim::seeds(4), testing::PrintToStringParamName());

TEST_F(Owing, AnotherSourceOwesNothingOfTheLast) {
  times = {UnixNanos{1s}, UnixNanos{1s}, rig.world.true_time()};
  Producer& first = open("one");
  for (const std::uint64_t place : {1, 2}) send(first, false, place, place, false);
  settle(first);
  Producer& second = open("two");
  EXPECT_EQ(owed_to(second), (std::vector<std::uint64_t>{1, 2}));
  send(second, false, 3, 3, false);
  settle(second);
  EXPECT_THAT(owed_to(open("three")), IsEmpty());
}

TEST_F(Owing, ATwinWithoutPlacesSettlesWhatAnotherWasRefused) {
  times = {rig.world.true_time() + 3s};
  Producer& placed = open("one", "day");
  Producer& numbered = open("two", "day");
  send(placed, true, 1, 1, false);
  rig.world.run_for(3s);
  EXPECT_EQ(placed.client.refused(), 1U);
  const Quote quote{times[0], numbered.client.symbol("1"), Price{1}, Price{1}};
  numbered.client.send_numbered({&quote, 1}, std::array<std::uint64_t, 1>{1});
  settle(numbered);
  EXPECT_THAT(owed_to(open("three")), IsEmpty());
  EXPECT_TRUE(is_true(1, {}));
}

TEST_F(Owing, ItOutlastsTheLossOfTheLinesPlace) {
  times = {UnixNanos{1s}};
  for (std::size_t line = 0; line < wire::kMaxLines + Lines::kMaxEvicted + 2; ++line) {
    Producer& producer = open("one", "", std::to_string(line));
    if (line == 1) {
      send(producer, false, 1, 1, false);
    } else {
      producer.client.send({}, "0");
    }
    producer.end();
    rig.world.run_until([&] { return !producer.outcome.empty(); }, 30s);
    rig.world.machine("one").kill();
  }
  EXPECT_EQ(owed_to(open("one", "", "1")), std::vector<std::uint64_t>{1});
}

TEST_F(Owing, AtItsBoundTheRunStopsAndAllThatItSaysStaysTrue) {
  Producer& producer = open("one");
  for (std::uint64_t place = 1; place <= 40'000; ++place) {
    times.push_back(place % 2 == 0 ? UnixNanos{1s} : rig.world.true_time());
    send(producer, false, place, place, false);
  }
  settle(producer);
  EXPECT_THAT(producer.outcome, HasSubstr("can keep track of no more"));
  Producer& next = open("two");
  EXPECT_GT(owed_to(next).size(), 10'000U);
  EXPECT_TRUE(is_true(through_of(next), owed_to(next)));
}

TEST_F(Owing, ARefusedNumberMayBeStoredHoweverLongTheSourceWasQuiet) {
  const UnixNanos now = rig.world.true_time();
  times = {now - 10min, now + 3s, now - 10min};
  Producer& ahead = open("one", "day");
  Producer& behind = open("two", "day");
  for (const std::uint64_t place : {1, 2, 3}) send(ahead, true, place, place);
  rig.world.run_for(3s);
  for (const std::uint64_t place : {1, 2, 3}) send(behind, true, place, place);
  settle(behind);
  EXPECT_EQ(behind.outcome, "");
  EXPECT_TRUE(is_true(3, {}));
}

TEST_F(Owing, ATwinsCursorWithoutQuotesIsStoredUnlessThatTwinIsBehind) {
  const auto stored_cursor = [&] {
    rig.world.run_for(1s);
    std::string cursor = open("three", "day").client.stored_cursor().value_or("");
    rig.world.machine("three").kill();
    return cursor;
  };
  const auto send_numbers = [&](Producer& twin, std::uint64_t last, UnixNanos time) {
    for (std::uint64_t number = 1; number <= last; ++number) {
      const Quote quote{time, twin.client.symbol("A"), Price{1}, Price{1}};
      twin.client.send_numbered({&quote, 1}, {&number, 1}, "at a quote");
    }
    settle(twin);
  };
  Producer& ahead = open("one", "day");
  Producer& behind = open("two", "day");
  const UnixNanos time = rig.world.true_time();
  send_numbers(ahead, 2, time);
  ahead.client.send({}, "ahead");
  EXPECT_EQ(stored_cursor(), "ahead");
  behind.client.send({}, "at its start");
  EXPECT_EQ(stored_cursor(), "ahead");
  send_numbers(behind, 1, time);
  behind.client.send({}, "behind");
  EXPECT_EQ(stored_cursor(), "ahead");
  open("four", "day").client.send({}, "resumed");
  EXPECT_EQ(stored_cursor(), "resumed");
}

}  // namespace
}  // namespace comove
