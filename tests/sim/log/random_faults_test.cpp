// COMOVE_SEEDS=FIRST-LAST chooses the seeds, and SPDLOG_LEVEL=info shows the replicas' logs.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <tuple>

#include "sim/log/steward.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

template <typename T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

Config draw_config(std::uint64_t seed) {
  Random random(seed);
  Config config = LogCluster::small_config();
  config.segment_bytes = one_of(random, {1 << 10, 6 << 10, 64 << 10});
  config.segment_age = one_of<Duration>(random, {300ms, 10min});
  config.retention.all.max_bytes = one_of(random, {0, 0, 1, 30 << 10});
  config.max_replay_entries = one_of(random, {100, 100'000});
  return config;
}

/// Each replica thins at a point of its own, and cuts its history files at other places.
void draw_thinning(std::uint64_t seed, Config& config) {
  Random random(mix(seed) + config.rank);
  config.retention = {
      .unmarked = {.max_bytes = one_of<std::uint64_t>(random, {1, 10 << 10, 30 << 10})}};
  config.history_file_bytes = one_of(random, {1, 2 << 10, 20 << 10});
}

bool is_any_excused(LogCluster& cluster) {
  return std::ranges::any_of(
      cluster.members(), [&](std::size_t rank) { return !cluster.status(rank).excused.empty(); });
}

bool is_any_unreleased(LogCluster& cluster) {
  return is_any_excused(cluster) || std::ranges::any_of(cluster.members(), [&](std::size_t rank) {
           return cluster.status(rank).awaits_release;
         });
}

/// Does harm at random, but never more than the log promises to survive: a minority of disks has
/// lost data at any one time, and one replica's sealed files rot. With `thins`, a disk is
/// harmed only while no other replica is still copying its history.
class Vandal {
 public:
  Vandal(LogCluster& cluster, Steward& steward, bool thins)
      : cluster_(cluster),
        steward_(steward),
        thins_(thins),
        world_(cluster.world()),
        random_(world_.random()),
        rotting_(random_.below(cluster.size())) {
    if (thins) steward.can_spare = [this](std::size_t rank) { return others_have_history(rank); };
  }
  ~Vandal() { steward_.can_spare = nullptr; }

  /// A replica whose segments do not rot, since it has the only copy of most.
  std::optional<std::size_t> keeper;
  /// The seats are in zones of 2 + 2 + 1, with delays between them. One zone after another is also
  /// away for long enough to be excused, and may return on old or empty disks.
  bool has_zones = false;
  /// As a zone returns, another replica is cut off, and the zone restarts.
  bool swaps = false;
  /// How many zones were excused when they returned.
  int excuses = 0;

  void run(Duration duration) {
    auto& conditions = cluster_.network().conditions;
    conditions.max_delay = one_of<Duration>(random_, {500us, 5ms, 30ms});
    conditions.loss = one_of(random_, {0.0, 0.0, 0.002});
    const auto gap = one_of<Duration>(random_, {100ms, 400ms, 1s});
    has_zones ? lose_zones(duration, gap) : harm(duration, gap);
    world_.run_for(2s);  // Until every fault has been undone.
    conditions = {};
    for (std::size_t rank = 0; rank < cluster_.size(); ++rank) {
      cluster_.disk(rank).faults = {};
      cluster_.machine(rank).conditions = {};
      cluster_.machine(rank).reboot();
    }
  }

 private:
  Duration draw_length() { return world_.between(0s, random_.chance(0.5) ? 200ms : 2000ms); }
  void later(std::function<void()> undo) { world_.after(draw_length(), std::move(undo)); }

  void harm(Duration duration, Duration gap) {
    for (const Duration end = world_.elapsed() + duration; world_.elapsed() < end;) {
      world_.run_for(world_.between(0s, gap));
      const std::vector<std::size_t> machines = steward_.machines();
      const std::size_t any = machines[random_.below(machines.size())];
      const std::size_t rank = random_.chance(0.4) ? cluster_.leader().value_or(any) : any;
      if (random_.chance(0.3)) backups_[any].push_back(cluster_.disk(any).durable_image());
      cluster_.read_some(any);
      (this->*one_of(random_, {&Vandal::crash, &Vandal::cut, &Vandal::hinder, &Vandal::damage}))(
          rank);
      for (std::size_t other = 0; other < cluster_.size(); ++other) {
        if (random_.chance(0.6)) cluster_.machine(other).reboot();
      }
    }
  }

  std::size_t zone_of(std::size_t rank) const { return cluster_.seat_of(rank) / 2; }

  void set_zones_apart() {
    const std::size_t far = random_.below(6);  // In half of the runs, none.
    cluster_.network().conditions.distance = [this, far](const auto& from, const auto& to) {
      const std::size_t sender = std::stoul(from.substr(1));
      const std::size_t receiver = std::stoul(to.substr(1));
      if (std::max(sender, receiver) >= cluster_.size()) return Duration{};
      if (zone_of(sender) == zone_of(receiver)) return Duration{};
      return zone_of(sender) == far || zone_of(receiver) == far ? Duration(35ms) : Duration(1500us);
    };
  }

  void lose_zones(Duration duration, Duration gap) {
    set_zones_apart();
    for (const Duration end = world_.elapsed() + duration; world_.elapsed() < end;) {
      // Only three that are well can excuse the others, after about 900 ms of silence.
      if (random_.chance(0.8)) world_.run_until([this] { return are_all_well(); }, 2s);
      std::vector<std::size_t> lost = cluster_.members();
      const std::size_t zone = zone_of(lost[random_.below(lost.size())]);
      std::erase_if(lost, [&](std::size_t rank) { return zone_of(rank) != zone; });
      spdlog::info("fault: zone {} is lost", zone);
      for (const std::size_t rank : lost) cluster_.network().isolate(LogCluster::host(rank));
      world_.run_for(world_.between(700ms, 1500ms));
      if (random_.chance(0.7)) harm(world_.between(0s, 1s), gap);
      world_.run_for(draw_length());
      bring_back(lost);
      if (swaps) swap_in(lost);
      harm(world_.between(0s, 1s), gap);
    }
  }

  bool are_all_well() {
    return cluster_.leader() && std::ranges::all_of(cluster_.members(), [&](std::size_t rank) {
             return !cluster_.status(rank).gated && cluster_.status(rank).votes;
           });
  }

  void bring_back(const std::vector<std::size_t>& ranks) {
    if (is_any_excused(cluster_)) ++excuses;
    // A disk from the time when the zone was excused is the most misleading one to put back.
    for (const std::size_t rank : cluster_.members()) {
      backups_[rank].push_back(cluster_.disk(rank).durable_image());
    }
    const bool is_damaged = random_.chance(0.5);
    for (const std::size_t rank : ranks) {
      cluster_.network().rejoin(LogCluster::host(rank));
      if (is_damaged) damage(rank);
    }
  }

  /// The one that goes may still be bound, be half released, or have committed with the zone.
  void swap_in(const std::vector<std::size_t>& zone) {
    const std::size_t any = cluster_.members()[random_.below(cluster_.members().size())];
    const std::size_t leaver = random_.chance(0.6) ? cluster_.leader().value_or(any) : any;
    sim::Network& network = cluster_.network();
    spdlog::info("fault: r{} is swapped for the zone", leaver);
    for (const bool from_zone : {false, true}) {
      if (random_.chance(0.6)) world_.run_for(world_.between(0s, 400ms));
      for (std::size_t other = 0; other < cluster_.size(); ++other) {
        if ((zone_of(other) == zone_of(zone.front())) != from_zone) continue;
        network.cut(LogCluster::host(leaver), LogCluster::host(other));
        network.cut(LogCluster::host(other), LogCluster::host(leaver));
      }
    }
    for (const std::size_t rank : zone) {
      cluster_.machine(rank).lose_power();
      damage(rank);
      cluster_.machine(rank).reboot();
    }
    world_.run_for(world_.between(0s, 2s));
    network.heal();
  }

  void crash(std::size_t rank) {
    sim::Machine& machine = cluster_.machine(rank);
    spdlog::info("fault: crash r{}", rank);
    switch (random_.below(7)) {
      case 0:
        for (std::size_t other = 0; other < cluster_.size(); ++other) {
          cluster_.machine(other).lose_power();
        }
        break;
      case 1:
      case 2:
        machine.sim_disk().faults.calls_until_power_cut = 1 + random_.below(30);
        break;
      case 3:
      case 4:
        machine.kill();
        break;
      default:
        machine.lose_power();
    }
    later([&machine] { machine.reboot(); });
  }

  void cut(std::size_t rank) {
    sim::Network& network = cluster_.network();
    const std::string host = LogCluster::host(rank);
    spdlog::info("fault: cut r{}", rank);
    if (random_.chance(0.2)) return network.reset_connections(host);
    const double outward = one_of(random_, {0.0, 0.5, 1.0});
    const double inward = one_of(random_, {0.0, 0.5, 1.0, 1.0});
    const Duration length = draw_length();
    const auto sever = [&](const std::string& from, const std::string& to) {
      network.cut(from, to);
      world_.after(length, [&network, from, to] { network.heal(from, to); });
    };
    for (std::size_t other = 0; other < cluster_.size(); ++other) {
      if (random_.chance(outward)) sever(host, LogCluster::host(other));
      if (random_.chance(inward)) sever(LogCluster::host(other), host);
    }
  }

  void hinder(std::size_t rank) {
    sim::Machine& machine = cluster_.machine(rank);
    sim::Disk& disk = machine.sim_disk();
    const auto kind = random_.below(6);
    spdlog::info("fault: hindrance {} on r{}", kind, rank);
    switch (kind) {
      case 0:
        return machine.pause(draw_length());
      case 1:
        machine.conditions.lanes_stalled = true;
        return later([&machine] { machine.conditions.lanes_stalled = false; });
      case 2:
        machine.conditions.lane_delay = one_of<Duration>(random_, {100us, 1ms, 10ms, 40ms});
        return;
      case 3:
        disk.faults.syncs_fail = true;
        return later([&disk] { disk.faults.syncs_fail = false; });
      case 4:
        disk.faults.capacity_bytes -=
            disk.free_bytes() - std::min(disk.free_bytes(), random_.below(40'000));
        return later([&disk] { disk.faults.capacity_bytes = sim::Disk::Faults{}.capacity_bytes; });
      default:
        if (cluster_.is_running(rank)) cluster_.log(rank).hand_over();
    }
  }

  void damage(std::size_t rank) {
    if (random_.chance(0.3)) return rot();
    if (thins_ && !others_have_history(rank)) return;
    if (!steward_.can_lose(rank)) return;
    const auto kind = random_.below(3);
    spdlog::info("fault: damage {} on r{}", kind, rank);
    sim::DiskImage image;
    if (kind == 0 && !backups_[rank].empty()) {
      image = backups_[rank][random_.below(backups_[rank].size())];
    } else if (kind == 1) {
      image = cluster_.disk(rank).durable_image();
      for (auto& [name, content] : image) {
        const bool is_sealed = name.starts_with("history-") ||
                               (name.starts_with("segment") && !name.ends_with("open"));
        if (!is_sealed && !content.empty() && random_.chance(0.5)) {
          content[random_.below(content.size())] ^= static_cast<char>(1 << random_.below(8));
        }
      }
    }
    cluster_.replace_disk(rank, image);
    later([this, rank] { cluster_.machine(rank).reboot(); });
  }

  bool others_have_history(std::size_t rank) {
    return std::ranges::all_of(cluster_.members(), [&](std::size_t other) {
      const Status status = cluster_.status(other);
      return other == rank || (!status.gated && status.all_marks && !status.copying_history &&
                               status.damaged_segments == 0);
    });
  }

  /// Only entries that every replica has, or the rest of the faults could take the last good copy.
  void rot() {
    if (thins_ && !others_have_history(rotting_)) return;
    const bool in_history = thins_ && random_.chance(0.5);
    const std::vector<std::string> names =
        in_history ? cluster_.history_files(rotting_) : cluster_.sealed_segments(rotting_);
    if (names.empty() || (!in_history && rotting_ == keeper)) return;
    const std::string& name = names[random_.below(names.size())];
    if (!steward_.can_rot()) return;
    for (const std::size_t rank : in_history ? std::vector<std::size_t>() : cluster_.members()) {
      const std::vector<std::string> theirs = cluster_.sealed_segments(rank);
      if (cluster_.is_damaged(rank) || theirs.empty() || theirs.back() <= name) return;
    }
    spdlog::info("fault: rot in {} on r{}", name, rotting_);
    steward_.note_rot();
    sim::Disk& disk = cluster_.disk(rotting_);
    disk.flip_bit(name, random_.below(disk.open(name)->size() * 8));
  }

  LogCluster& cluster_;
  Steward& steward_;
  bool thins_;
  sim::World& world_;
  Random& random_;
  std::map<std::size_t, std::vector<sim::DiskImage>> backups_;
  std::size_t rotting_;
};

std::string describe(LogCluster& cluster) {
  std::string text;
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
    const Status s = cluster.status(rank);
    text +=
        fmt::format("\nr{}: up {} gated {} leading {} term {} first {} applied {} damaged {} {}",
                    rank, cluster.machine(rank).is_up(), s.gated, s.leading, s.term, s.first,
                    s.applied, s.damaged_segments, s.disk_error);
  }
  for (const wire::Seat& seat : cluster.roster().seats()) {
    text += fmt::format("\n{} at {}: votes {}", seat.name(), seat.host(), seat.votes());
  }
  return text;
}

struct Variant {
  bool thins = false;
  bool changes_members = false;
  /// Replica 0 keeps every entry.
  bool has_keeper = false;
  /// There is a limit of three days, and the machines' clocks jump by a year, but not the
  /// cluster's.
  bool clocks_jump = false;
  Duration trial = Config{}.trial;
  bool has_zones = false;
  bool swaps = false;
  /// The leader has entries passed on at the least excuse.
  bool passes_on = false;
};

void jump_clocks(LogCluster& cluster) {
  sim::World& world = cluster.world();
  world.after(world.between(0s, 1s), [&cluster, &random = world.random()] {
    cluster.machine(random.below(cluster.size())).conditions.clock_error =
        one_of(random, {-365, 0, 0, 365}) * 24h;
    jump_clocks(cluster);
  });
}

void run_seed(std::uint64_t seed, std::size_t replicas, Variant variant) {
  const bool thins = variant.thins;
  SCOPED_TRACE(fmt::format("COMOVE_SEEDS={}", seed));
  LogCluster cluster(seed, replicas, draw_config(seed), [&](Config& config) {
    config.trial = variant.trial;
    config.has_zone = variant.has_zones;
    config.excuse_after = 0s;
    if (variant.passes_on) config.queued_bytes = seed / 4 % 2;
    if (variant.passes_on) config.carriers_rest = 0s;
    if (thins) draw_thinning(seed, config);
    // The replica with the loosest limit could not be replaced.
    if (thins && variant.changes_members) config.retention.unmarked.max_bytes = 10 << 10;
    if (variant.clocks_jump) {
      config.retention.all.max_age = 72h;
      config.cluster_time = [&cluster] { return cluster.world().true_time(); };
    }
    if (variant.has_keeper && config.rank == 0) config.retention = {};
  });
  if (variant.clocks_jump) jump_clocks(cluster);
  cluster.audit_share = 0.05;
  cluster.load_period = one_of<Duration>(cluster.world().random(), {3ms, 10ms, 100ms});
  Steward steward(cluster);
  steward.allows_rot_during_changes = thins;
  // Changes that follow each other closely leave no time for an excuse.
  if (variant.has_zones && replicas == 5) steward.eagerness = 0.005;
  if (variant.changes_members) steward.start();
  Vandal vandal(cluster, steward, thins);
  if (variant.has_keeper) vandal.keeper = 0;
  vandal.has_zones = variant.has_zones;
  vandal.swaps = variant.swaps;
  vandal.run(15s);
  ASSERT_EQ(cluster.violation(), "");
  ASSERT_TRUE(steward.finish(20s)) << describe(cluster);

  ASSERT_TRUE(cluster.commits(10, 10s)) << describe(cluster);
  cluster.settle();
  ASSERT_TRUE(cluster.converges(10s)) << describe(cluster);
  for (const std::size_t rank : cluster.members()) {
    int tries = 0;
    const auto is_sound = [&] {
      return cluster.reads_everything(rank) && (!thins || cluster.reads_every_mark(rank));
    };
    for (; tries < 100 && !is_sound(); ++tries) cluster.world().run_for(200ms);
    ASSERT_LT(tries, 100) << "r" << rank << " is never repaired" << describe(cluster);
  }
  ASSERT_TRUE(cluster.world().run_until([&] { return !is_any_unreleased(cluster); }, 5s));
  if (variant.passes_on) testing::Test::RecordProperty("passed_on", cluster.passed_on);
  if (variant.has_zones) testing::Test::RecordProperty("excuses", vandal.excuses);
  for (std::size_t down = 0; down < cluster.members().size() / 2; ++down) {
    cluster.machine(cluster.settle()).lose_power();
    ASSERT_TRUE(cluster.commits(10, 10s)) << describe(cluster);
  }
  ASSERT_EQ(cluster.violation(), "") << describe(cluster);
}

/// The parameters are the number of replicas and the seed.
class RandomFaults : public testing::TestWithParam<std::tuple<std::size_t, std::uint64_t>> {
 protected:
  static void run(const Variant& variant) {
    run_seed(std::get<1>(GetParam()), std::get<0>(GetParam()), variant);
  }
};
using RandomChanges = RandomFaults;
using RandomThinning = RandomFaults;
using RandomZones = testing::TestWithParam<std::uint64_t>;
using RandomCarriers = RandomZones;

TEST_P(RandomFaults, LoseNothingAndHeal) { run({}); }

TEST_P(RandomFaults, LoseNoHistoryWhileThinning) { run({.thins = true}); }

/// Few leaders outlast their trial under these faults. Without one, most elections are hurried, and
/// many suspicions are false.
TEST_P(RandomFaults, LoseNothingInHurriedElections) { run({.trial = 0s}); }

/// Half of the runs change no member. A tenth start from three, which excuse nobody until they
/// have grown to five.
TEST_P(RandomZones, LoseNothingAndHeal) {
  const std::uint64_t seed = GetParam();
  run_seed(seed, seed % 10 == 1 ? 3 : 5, {.changes_members = seed % 2 == 1, .has_zones = true});
}

TEST_P(RandomCarriers, LoseNothingAndHeal) {
  const std::uint64_t seed = GetParam();
  run_seed(seed, 5,
           {.changes_members = seed % 2 == 1, .has_zones = seed / 2 % 2 == 1, .passes_on = true});
}

TEST(FixedZones, HealIfOnlyALeaverHasACheckpoint) {
  run_seed(906471, 3, {.changes_members = true, .has_zones = true});
}

TEST_P(RandomZones, LoseNothingIfAZoneStandsInForASurvivor) {
  const std::uint64_t seed = GetParam();
  run_seed(seed, 5, {.changes_members = seed % 2 == 1, .has_zones = true, .swaps = true});
}

/// The steward lingers over some changes, so it takes more seeds to see about 500 of them.
TEST_P(RandomChanges, LoseNothingWhileMembersChange) { run({.changes_members = true}); }

TEST_P(RandomThinning, LoseNoHistoryWhileMembersChange) {
  run({.thins = true, .changes_members = true});
}

TEST_P(RandomThinning, LoseNoHistoryUnderUnlikeLimitsAndWrongClocks) {
  run({.thins = true, .has_keeper = true, .clocks_jump = true});
}

TEST(RandomFaultsSabotage, FindEntriesWithoutAMajorityIfEachReplicaObeysItsFile) {
  int caught = 0;
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    LogCluster cluster(seed, seed % 2 == 0 ? 3 : 5, draw_config(seed));
    cluster.audit_share = 0.05;
    cluster.obeys_files = true;
    Steward steward(cluster);
    steward.start();
    Vandal(cluster, steward, false).run(4s);
    if (!cluster.violation().empty()) ++caught;
  }
  EXPECT_GT(caught, 0);
}

auto cases(std::uint64_t seeds) {
  return testing::Combine(testing::Values<std::size_t>(3, 5), sim::seeds(seeds, 1));
}

std::string name_case(const testing::TestParamInfo<RandomFaults::ParamType>& info) {
  return fmt::format("{}_seed_{}", std::get<0>(info.param), std::get<1>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Replicas, RandomFaults, cases(40), name_case);
INSTANTIATE_TEST_SUITE_P(Replicas, RandomChanges, cases(70), name_case);
INSTANTIATE_TEST_SUITE_P(Replicas, RandomThinning, cases(20), name_case);
INSTANTIATE_TEST_SUITE_P(Seed, RandomCarriers, sim::seeds(24, 1),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, RandomZones, sim::seeds(80, 1), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
