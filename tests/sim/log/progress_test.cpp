// Faults that last: zones fail link by link, disks fill, and gateways die and are replaced. After
// each few, the log must go on if the manual says that it does. COMOVE_SEEDS chooses the seeds.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/log/log_cluster.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

constexpr std::size_t kSeats = 5;
constexpr std::size_t kMajority = 3;
constexpr int kBursts = 8;
/// Time to notice a silence, and then to excuse.
constexpr Duration kCalm = 3s;
constexpr Duration kPatience = 5s;

Voters zone(std::size_t number) { return Voters(0b11) << 2 * number; }
Voters only(std::size_t seat) { return Voters().set(seat); }
bool is_within(Voters part, Voters whole) { return (part & ~whole).none(); }

/// Five seats in zones of 2 + 2 + 1. It goes by the faults that it has made, and asks the replicas
/// only whether they are past the gate.
class Siege {
 public:
  explicit Siege(std::uint64_t seed)
      : cluster(seed, kSeats, make_config()), random_(cluster.world().random()) {
    cluster.load_period = 30ms;
    cluster.audit_share = 0.1;
    links_.fill(~Voters{});
    cluster.settle();
  }

  /// Returns the first stop that the manual does not allow, or nothing.
  std::string run() {
    for (int burst = 0; burst < kBursts; ++burst) {
      for (auto faults = 1 + random_.below(2); faults > 0; --faults) strike();
      calm();
      if (must_commit() && !cluster.commits(3, kPatience)) return "the log stops" + describe();
      note_circles();
      if (!survives_a_restart()) return "a restart stops the log" + describe();
      if (makes_swaps && !survives_a_swap()) return "two that boot do not stand in" + describe();
      if (makes_lone_boots && !survives_a_lone_boot()) return "a lone boot waits" + describe();
    }
    mend_all();
    calm();
    return cluster.commits(3, kPatience) ? "" : "the log does not heal" + describe();
  }

  LogCluster cluster;
  /// How often three were all that was left, and one of them restarted.
  int restarts = 0;
  /// In a swap one of such three dies, and the other two boot.
  bool makes_swaps = false;
  int swaps = 0;
  /// In one of these a replica boots while a second is dead, and a third has a full disk.
  bool makes_lone_boots = false;
  /// How often that third had never rejoined, and the log waited for the second.
  int waits_for_all = 0;

 private:
  static Config make_config() {
    Config config = LogCluster::small_config();
    config.has_zone = true;
    return config;
  }

  std::size_t machine(std::size_t seat) { return cluster.members()[seat]; }

  void strike() {
    const std::size_t seat = random_.below(kSeats);
    const std::size_t number = random_.below(3);
    switch (random_.below(12)) {
      case 0:
      case 1:
      case 2:
        return set_links(zone(number), zone((number + 1) % 3), random_.chance(0.4));
      case 3:
        return set_links(zone(number), ~zone(number), random_.chance(0.3));
      case 4:
        return set_links(only(seat), only(random_.below(kSeats)), false);
      case 5:
        return set_power(zone(number), false);
      case 6:
        return set_power(only(seat), down_[seat]);
      case 7:
      case 8:
        return set_room(seat, full_[seat]);
      case 9:
        return begin_replacement(seat);
      default:
        return mend_all();
    }
  }

  void set_links(Voters these, Voters those, bool works) {
    for (std::size_t seat = 0; seat < kSeats; ++seat) {
      const Voters others = (these[seat] ? those : Voters{}) | (those[seat] ? these : Voters{});
      links_[seat] = (works ? links_[seat] | others : links_[seat] & ~others) | only(seat);
    }
    for (std::size_t from = 0; from < cluster.size(); ++from) {
      for (std::size_t to = 0; to < cluster.size(); ++to) {
        const bool is_linked = links_[cluster.seat_of(from)][cluster.seat_of(to)];
        const std::string sender = LogCluster::host(from);
        is_linked ? cluster.network().heal(sender, LogCluster::host(to))
                  : cluster.network().cut(sender, LogCluster::host(to));
      }
    }
  }

  void set_power(Voters seats, bool on) {
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      if (!seats[cluster.seat_of(rank)]) continue;
      on ? cluster.machine(rank).reboot() : cluster.machine(rank).lose_power();
    }
    down_ = on ? down_ & ~seats : down_ | seats;
  }

  void set_room(std::size_t seat, bool has_room) {
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      if (cluster.seat_of(rank) != seat) continue;
      sim::Disk& disk = cluster.disk(rank);
      disk.faults = {};
      if (!has_room) disk.faults.capacity_bytes -= disk.free_bytes();
    }
    full_[seat] = !has_room;
  }

  /// The new machine shares the lot of its seat, so it may be dead or cut off for a long time.
  void begin_replacement(std::size_t seat) {
    if (newcomer_) return;
    leaver_ = machine(seat);
    newcomer_ = cluster.add_machine(seat);
    set_links({}, {}, true);
    set_power(only(seat), !down_[seat]);
    set_room(seat, !full_[seat]);
  }

  void mend_all() {
    set_links(~Voters{}, ~Voters{}, true);
    for (std::size_t seat = 0; seat < kSeats; ++seat) set_room(seat, true);
    set_power(~Voters{}, true);
  }

  /// A replacement waits until the faults have been noticed. One that began just before would leave
  /// four voters, of which the manual lets only one fail.
  void calm() {
    spdlog::info("siege:{}", describe());
    if (newcomer_) cluster.world().run_for(1s);
    for (int tries = 0; newcomer_ && tries < 20 && !cluster.is_member(*newcomer_); ++tries) {
      cluster.ask_to_seat(*newcomer_);
      cluster.world().run_for(100ms);
    }
    // Gates that open change who is sound, and so begin the wait for an excuse anew.
    for (std::array<Voters, kSeats> before{}, now = survey(); before != now; now = survey()) {
      before = now;
      cluster.world().run_for(kCalm);
    }
    if (!newcomer_ || !cluster.votes(*newcomer_)) return;
    cluster.scrap(leaver_);
    newcomer_.reset();
  }

  Voters heard_by(std::size_t seat) const { return down_[seat] ? Voters{} : links_[seat] & ~down_; }

  /// For each seat, the voters that it hears, that are past the gate, and that have room.
  std::array<Voters, kSeats> survey() {
    Voters sound = voters_of(cluster.roster()) & ~full_;
    for (std::size_t seat = 0; seat < kSeats; ++seat) {
      if (cluster.status(machine(seat)).gated) sound.reset(seat);
    }
    std::array<Voters, kSeats> seen;
    for (std::size_t seat = 0; seat < kSeats; ++seat) seen[seat] = sound & heard_by(seat);
    return seen;
  }

  static bool is_true_of_all(Voters seats, const auto& test) {
    for (std::size_t seat = 0; seat < kSeats; ++seat) {
      if (seats[seat] && !test(seat)) return false;
    }
    return true;
  }

  /// The manual's wait: it has excused the rest, and hears neither of the two that it stayed with.
  bool may_wait(std::size_t seat) const {
    return circles_[seat].any() && (circles_[seat] & heard_by(seat)).count() < 2;
  }

  bool must_commit() {
    const std::array<Voters, kSeats> seen = survey();
    for (unsigned bits = 0; bits < 1U << kSeats; ++bits) {
      const Voters seats(bits);
      const auto takes_part = [&](std::size_t seat) {
        return is_within(seats, seen[seat]) && !may_wait(seat);
      };
      if (seats.count() == kMajority && is_true_of_all(seats, takes_part)) return true;
    }
    return false;
  }

  void note_circles() {
    const std::array<Voters, kSeats> seen = survey();
    for (std::size_t seat = 0; seat < kSeats; ++seat) {
      const auto is_all_that_is_left = [&](Voters circle) {
        return is_true_of_all(circle & heard_by(seat),
                              [&](std::size_t other) { return is_within(seen[other], circle); });
      };
      if (may_wait(seat)) continue;
      if (!is_all_that_is_left(circles_[seat])) circles_[seat].reset();
      if (seen[seat][seat] && seen[seat].count() == kMajority && is_all_that_is_left(seen[seat])) {
        circles_[seat] = seen[seat];
      }
    }
  }

  bool is_one_of_the_last_three(std::size_t seat) {
    const std::array<Voters, kSeats> seen = survey();
    const auto agrees = [&](std::size_t other) {
      return seen[other] == seen[seat] && circles_[other] == seen[seat];
    };
    return circles_[seat].any() && agrees(seat) && is_true_of_all(seen[seat], agrees);
  }

  /// `must_commit` asks nothing of a replica whose gate is shut, so this one makes two open.
  bool survives_a_swap() {
    const std::size_t seat = random_.below(kSeats);
    if (newcomer_ || !is_one_of_the_last_three(seat)) return true;
    ++swaps;
    const Voters rest = ~circles_[seat];
    spdlog::info("siege: r{} dies, and {} boot", machine(seat), rest.to_string());
    mend_all();
    set_power(rest | only(seat), false);
    for (std::size_t other = 0; other < kSeats; ++other) {
      if (rest[other] && random_.chance(0.5)) cluster.replace_disk(machine(other), {});
    }
    cluster.world().run_for(cluster.world().between(0s, 2s));
    set_power(rest, true);
    calm();
    if (!cluster.commits(3, kPatience)) return false;
    calm();
    note_circles();
    return true;
  }

  bool survives_a_lone_boot() {
    mend_all();
    calm();
    note_circles();
    if (newcomer_) return true;
    const std::size_t booting = random_.below(kSeats);
    const std::size_t stride = 1 + random_.below(kSeats - 1);
    const std::size_t dead = (booting + stride) % kSeats;
    const std::size_t full = (dead + stride) % kSeats;
    // If all five have only just been powered, `calm` has seen no change and has let no time pass.
    const bool fills_at_boot = survey() == std::array<Voters, kSeats>{};
    // The full disk must not be left with the only copy of an entry.
    set_room(full, false);
    cluster.world().run_for(cluster.world().between(1s, 2s));
    spdlog::info("siege: r{} dies, and r{} boots", machine(dead), machine(booting));
    set_power(only(booting) | only(dead), false);
    if (random_.chance(0.5)) cluster.replace_disk(machine(booting), {});
    cluster.world().run_for(cluster.world().between(0s, 3s));
    set_power(only(booting), true);
    calm();
    // The manual's wait: only two have rejoined, so the gate needs all the others.
    if (fills_at_boot && cluster.status(machine(full)).gated) {
      ++waits_for_all;
      set_power(only(dead), true);
      calm();
    }
    if (!cluster.commits(3, kPatience)) return false;
    calm();
    note_circles();
    return true;
  }

  bool survives_a_restart() {
    const std::size_t seat = random_.below(kSeats);
    if (!is_one_of_the_last_three(seat)) return true;
    ++restarts;
    const std::size_t rank = machine(seat);
    spdlog::info("siege: r{} restarts", rank);
    cluster.machine(rank).lose_power();
    if (random_.chance(0.5)) cluster.replace_disk(rank, {});
    cluster.world().run_for(cluster.world().between(0s, 2s));
    cluster.machine(rank).reboot();
    const auto is_back = [&] { return !cluster.status(rank).gated; };
    if (!cluster.world().run_until(is_back, kPatience) || !cluster.commits(3, kPatience)) {
      return false;
    }
    calm();
    note_circles();
    return true;
  }

  std::string describe() {
    std::string text;
    for (std::size_t seat = 0; seat < kSeats; ++seat) {
      const Status status = cluster.status(machine(seat));
      text += fmt::format("\nr{}: hears {} full {} gated {} votes {} leads {} circle {} excuses {}",
                          machine(seat), heard_by(seat).to_string(), full_.test(seat), status.gated,
                          status.votes, status.leading, circles_[seat].to_string(),
                          status.excused.size());
    }
    return text;
  }

  Random& random_;
  std::array<Voters, kSeats> links_;
  Voters down_;
  Voters full_;
  /// For each seat, the three that were last all that was left, as far as it can know.
  std::array<Voters, kSeats> circles_;
  std::optional<std::size_t> newcomer_;
  std::size_t leaver_ = 0;
};

using RandomSieges = testing::TestWithParam<std::uint64_t>;

TEST_P(RandomSieges, AConnectedMajorityWithSoundDisksCommits) {
  SCOPED_TRACE(fmt::format("COMOVE_SEEDS={}", GetParam()));
  Siege siege(GetParam());
  EXPECT_EQ(siege.run(), "");
  EXPECT_EQ(siege.cluster.violation(), "");
  RecordProperty("restarts", siege.restarts);
}

TEST_P(RandomSieges, TwoThatBootStandInForOneOfTheLastThree) {
  SCOPED_TRACE(fmt::format("COMOVE_SEEDS={}", GetParam()));
  Siege siege(GetParam());
  siege.makes_swaps = true;
  EXPECT_EQ(siege.run(), "");
  EXPECT_EQ(siege.cluster.violation(), "");
  RecordProperty("swaps", siege.swaps);
}

TEST_P(RandomSieges, OneThatBootsStandsInForAFullDisk) {
  SCOPED_TRACE(fmt::format("COMOVE_SEEDS={}", GetParam()));
  Siege siege(GetParam());
  siege.makes_lone_boots = true;
  EXPECT_EQ(siege.run(), "");
  EXPECT_EQ(siege.cluster.violation(), "");
  RecordProperty("waits_for_all", siege.waits_for_all);
}

TEST(FixedSieges, OneOfTheLastThreeRestartsJustAsTheOtherTwoReturn) {
  Siege siege(907772);
  siege.makes_swaps = true;
  EXPECT_EQ(siege.run(), "");
  EXPECT_EQ(siege.cluster.violation(), "");
}

TEST(FixedSieges, ADiskFillsBeforeItsReplicaHasRejoined) {
  Siege siege(900614);
  siege.makes_lone_boots = true;
  EXPECT_EQ(siege.run(), "");
  EXPECT_EQ(siege.cluster.violation(), "");
}

/// Whether one of a few seeds ends in that `stop`, if every answer is changed by `lie`. A lie may
/// cause other stops too.
bool finds(std::string_view stop, const std::function<void(wire::LogAnswer&)>& lie,
           bool makes_swaps = false) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Siege siege(seed);
    siege.makes_swaps = makes_swaps;
    siege.cluster.tamper = [&](std::size_t, std::size_t, wire::LogMessage& message) {
      if (message.has_answer()) lie(*message.mutable_answer());
      return true;
    };
    if (siege.run().starts_with(stop)) return true;
  }
  return false;
}

TEST(SiegeSabotage, TheLogStopsIfEachReplicaGoesOnlyByWhomItHears) {
  EXPECT_TRUE(finds("the log stops", [](wire::LogAnswer& answer) { answer.clear_sound(); }));
}

TEST(SiegeSabotage, ARestartStopsItIfAFullDiskCountsAsSound) {
  EXPECT_TRUE(
      finds("a restart stops the log", [](wire::LogAnswer& answer) { answer.set_stores(true); }));
}

TEST(SiegeSabotage, TwoThatBootStayGatedIfNobodySpeaksForTheDead) {
  EXPECT_TRUE(finds(
      "two that boot do not stand in",
      [](wire::LogAnswer& answer) { answer.clear_vouched_circles(); }, true));
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomSieges, sim::seeds(30, 1), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
