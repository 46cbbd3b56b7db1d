#include "catalog/active_format.hpp"
#include "catalog/door.hpp"
#include "catalog/messages.hpp"
#include "client/catalog_client.hpp"
#include "sim/gateway/rig.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using Outcome = wire::CatalogOutcome;

wire::CatalogChange write(const std::string& key, const std::string& value,
                          std::optional<std::uint64_t> revision = {}) {
  wire::CatalogChange change;
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  entry.set_value(value);
  if (revision) {
    auto& condition = *change.add_conditions();
    condition.set_key(key);
    condition.set_revision(*revision);
  }
  return change;
}

void make(Rig& rig, CatalogClient& client, const wire::CatalogChange& change) {
  std::optional<Outcome> outcome;
  const Handle trying = client.change(change, [&](const auto& it) { outcome = it; });
  ASSERT_TRUE(rig.world.run_until([&] { return outcome.has_value(); }, 10s));
  ASSERT_EQ(outcome->verdict(), Outcome::MADE);
}

CatalogClient& follow(Rig& rig, const std::string& host) {
  return rig.start<CatalogClient>(host, rig.world.machine(host), rig.cluster, host,
                                  std::vector<std::string>{"view/n"}, CatalogClient::OnChange{});
}

/// Gives those who follow "view/n" a copy that comes in so many pieces.
void enlarge(Rig& rig, int pieces) {
  if (pieces == 0) return;
  CatalogClient& client = follow(rig, "loader");
  for (int piece = 0; piece < pieces; ++piece) {
    make(
        rig, client,
        write(fmt::format("view/n/large{}", piece), std::string(CatalogService::kPieceBytes, 'x')));
  }
}

struct Tally {
  int made = 0;
  int unknown = 0;
  int stale_reads = 0;
};

/// Adds one to a shared number, again and again, and looks whether it has all that others made.
struct Counter {
  Counter(Env& env, const Cluster& cluster, Tally& shared, bool confirms_in)
      : tally(shared),
        confirms(confirms_in),
        client(env, cluster, "counter", {"view/n"}, {}),
        ticker(env.every(30ms, [this] {
          if (!reading && counting) read();
          if (!busy && counting) add();
        })) {}

  int number() const {
    const wire::CatalogEntry* entry = client.copy().find("view/n");
    return entry != nullptr ? std::stoi(entry->value()) : 0;
  }

  void read() {
    const auto look = [this, made = tally.made](bool confirmed) {
      if (confirmed && number() < made) ++tally.stale_reads;
      reading.reset();
    };
    if (!confirms) return look(client.has_copy());
    reading = client.confirm(look);
  }

  void add() {
    const wire::CatalogEntry* entry = client.copy().find("view/n");
    const auto change =
        write("view/n", std::to_string(number() + 1), entry ? entry->revision() : 0);
    busy = client.change(change, [this](const Outcome& outcome) {
      busy.reset();
      tally.made += outcome.verdict() == Outcome::MADE;
      tally.unknown += outcome.verdict() == Outcome::UNKNOWN;
    });
  }

  Tally& tally;
  bool confirms;
  bool counting = true;
  CatalogClient client;
  Handle reading;
  Handle busy;
  Handle ticker;
};

Tally count_under_faults(std::uint64_t seed, bool confirms, int pieces = 0) {
  Tally tally;
  Rig rig(seed);
  enlarge(rig, pieces);
  std::vector<Counter*> counters;
  for (const char* host : {"a", "b"}) {
    counters.push_back(
        &rig.start<Counter>(host, rig.world.machine(host), rig.cluster, tally, confirms));
  }
  for (int round = 0; round < 8; ++round) {
    rig.world.run_for(700ms);
    const std::string victim = round % 2 == 0 && !rig.leader().empty()
                                   ? rig.leader()
                                   : fmt::format("g{}", 1 + (seed + round) % 3);
    if (round % 3 == 0) {
      rig.world.network().isolate(victim);
      rig.world.run_for(1s);
      rig.world.network().rejoin(victim);
      rig.world.run_for(700ms);
      rig.world.network().isolate("b");
      rig.world.run_for(500ms);
      rig.world.network().rejoin("b");
    } else {
      rig.world.machine(victim).lose_power();
      rig.world.run_for(300ms);
      rig.world.machine(victim).reboot();
    }
  }
  for (Counter* counter : counters) counter->counting = false;
  rig.world.run_for(2 * CatalogClient::kPatience);
  EXPECT_GT(tally.made, 50);
  for (const Counter* counter : counters) {
    EXPECT_GE(counter->number(), tally.made);
    EXPECT_LE(counter->number(), tally.made + tally.unknown);
  }
  return tally;
}

class Counted : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Counted, EachChangeIsMadeOnceAndSeenByWhoeverConfirms) {
  EXPECT_EQ(count_under_faults(GetParam(), true).stale_reads, 0);
}

TEST_P(Counted, AlsoInALargeCatalog) {
  EXPECT_EQ(count_under_faults(GetParam(), true, 3).stale_reads, 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, Counted, sim::seeds(6));

/// Adds an entry every 20 ms, and checks that its copy never loses or skips one.
struct Collector {
  Collector(Env& env, const Cluster& cluster)
      : client(env, cluster, "collector", {"view/n/", "format/"}, [this](const auto&) { check(); }),
        ticker(env.every(20ms, [this, &env] {
          tries.push_back(
              client.change(write(fmt::format("view/n/{}", env.entropy()), ""), [](auto&) {}));
          if (tries.size() > 3) tries.pop_front();
        })) {}

  void check() {
    const std::uint64_t now = client.copy().revision();
    went_back += now < std::exchange(revision, now);
    has_skipped |= std::cmp_less(std::ranges::distance(client.copy().starting_with("")), now);
  }

  std::uint64_t revision = 0;
  int went_back = 0;
  bool has_skipped = false;
  CatalogClient client;
  std::deque<Handle> tries;
  Handle ticker;
};

void collect_through_blackouts(std::uint64_t seed, int pieces) {
  Rig rig(seed);
  enlarge(rig, pieces);
  sim::World& world = rig.world;
  const auto& collector = rig.start<Collector>("a", world.machine("a"), rig.cluster);
  std::map<std::pair<std::string, std::string>, Duration> distances;
  world.network().conditions.distance = [&](const std::string& from, const std::string& to) {
    const Duration drawn = world.random().chance(0.3) ? world.between(0ms, 150ms) : 0ms;
    return distances.try_emplace({from, to}, drawn).first->second;
  };
  for (int round = 0; round < 6; ++round) {
    world.run_for(world.between(3s, 5s));
    distances.clear();
    for (const char* gateway : {"g1", "g2", "g3"}) {
      world.machine(gateway).lose_power();
      world.after(world.between(0s, 1s), [&world, gateway] { world.machine(gateway).reboot(); });
    }
  }
  world.network().conditions.distance = {};
  world.run_for(5s);
  const std::uint64_t revision = collector.revision;
  EXPECT_TRUE(world.run_until([&] { return collector.revision > revision; }, 5s));
  EXPECT_EQ(collector.went_back, 0);
  EXPECT_FALSE(collector.has_skipped);
}

class Blackouts : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Blackouts, NeitherSetACopyBackNorLeaveAHoleInIt) {
  collect_through_blackouts(GetParam(), 0);
}

TEST_P(Blackouts, NorInALargeOne) { collect_through_blackouts(GetParam(), 3); }

INSTANTIATE_TEST_SUITE_P(Seed, Blackouts, sim::seeds(8));
INSTANTIATE_TEST_SUITE_P(OnlyTheLeaderIsLevel, Blackouts, testing::Values(69, 87));

void make(Rig& rig, CatalogClient& client, const std::string& value) {
  make(rig, client, write("view/n", value));
}

TEST(Catalog, ANodeThatStartsAfterABlackoutIsGivenNoOldCopy) {
  Rig rig(1);
  rig.world.run_for(5s);
  make(rig, follow(rig, "a"), "made");
  for (const auto& [name, gateway] : rig.gateways) rig.world.machine(name).lose_power();
  // The new leader's first entry takes a while to be committed.
  rig.world.network().conditions.distance = [](const std::string& from, const std::string& to) {
    return from[0] == 'g' && to[0] == 'g' ? 40ms : 0ms;
  };
  for (const auto& [name, gateway] : rig.gateways) rig.world.machine(name).reboot();
  const CatalogClient& fresh = follow(rig, "b");
  ASSERT_TRUE(rig.world.run_until([&] { return fresh.has_copy(); }, 10s));
  EXPECT_NE(fresh.copy().find("view/n"), nullptr);
}

class Rewinds : public testing::TestWithParam<int> {};

TEST_P(Rewinds, TakeACopyBackWithTheDisksOfAllGateways) {
  Rig rig(1);
  enlarge(rig, GetParam());
  CatalogClient& client = follow(rig, "a");
  make(rig, client, "old");
  rig.world.run_for(1s);
  const auto disk = [&](const std::string& name) -> auto& {
    return rig.world.machine(name).sim_disk();
  };
  std::map<std::string, sim::DiskImage> backups;
  for (const auto& [name, gateway] : rig.gateways) backups[name] = disk(name).durable_image();
  make(rig, client, "new");
  for (const auto& [name, backup] : backups) {
    rig.world.machine(name).kill();
    disk(name).restore(backup);
    rig.world.machine(name).reboot();
  }
  EXPECT_TRUE(
      rig.world.run_until([&] { return client.copy().find("view/n")->value() == "old"; }, 10s));
}

INSTANTIATE_TEST_SUITE_P(Pieces, Rewinds, testing::Values(0, 3));

TEST(CatalogSabotage, ANodeThatDoesNotConfirmIsCaughtReadingAnOldCopy) {
  EXPECT_GT(count_under_faults(1, false).stale_reads, 0);
}

TEST(Catalog, AChangeReachesALeaderThatOnlyOtherGatewaysCanReach) {
  Rig rig(1);
  rig.world.network().cut("a", rig.leader());
  auto& client =
      rig.start<CatalogClient>("a", rig.world.machine("a"), rig.cluster, "a",
                               std::vector<std::string>{"view/"}, CatalogClient::OnChange{});
  std::optional<Outcome> outcome;
  const Handle trying = client.change(write("view/x", "1"), [&](const auto& it) { outcome = it; });
  ASSERT_TRUE(rig.world.run_until([&] { return outcome.has_value(); }, 10s));
  EXPECT_EQ(outcome->verdict(), Outcome::MADE);
  EXPECT_EQ(client.copy().find("view/x")->value(), "1");
}

TEST(Catalog, AStormOfChangesReachesFollowersInBatchesAndOthersHardlyAtAll) {
  Rig rig(1);
  const auto follow_only = [&](const std::string& host, const std::string& prefix,
                               CatalogClient::OnChange on_change = {}) -> auto& {
    return rig.start<CatalogClient>(host, rig.world.machine(host), rig.cluster, host,
                                    std::vector{prefix}, std::move(on_change));
  };
  std::vector<std::string> keys;
  CatalogClient& trader = follow_only("trader", "view/");
  const CatalogClient& bystander = follow_only("bystander", "token/");
  follow_only("follower", "book/", [&](const auto& changed) {
    keys.insert(keys.end(), changed.begin(), changed.end());
  });
  rig.world.run_for(5s);
  std::map<std::string, int> messages;
  rig.world.network().inspector = [&](auto& from, const std::string& to, wire::Message& message) {
    messages[to] += from == "g1" && message.has_catalog();
    return true;
  };
  int made = 0;
  std::vector<Handle> trades;
  for (int trade = 0; trade < 1000; ++trade) {
    trades.push_back(trader.change(write(fmt::format("book/{}", trade % 3), ""),
                                   [&](auto& it) { made += it.verdict() == Outcome::MADE; }));
    rig.world.run_for(1ms);
  }
  rig.world.run_for(200ms);
  rig.world.network().inspector = nullptr;
  EXPECT_EQ(made, 1000);
  ASSERT_EQ(keys.size(), 1000);
  for (int trade = 0; trade < 1000; ++trade) {
    EXPECT_EQ(keys[trade], fmt::format("book/{}", trade % 3));
  }
  EXPECT_EQ(bystander.copy().revision(), trader.copy().revision());
  EXPECT_LE(messages["follower"], 1200ms / CatalogService::kEntriesPeriod);
  EXPECT_LE(messages["bystander"], 1200ms / CatalogService::kRevisionPeriod);
}

TEST(Catalog, AChangeIsMadeOnceThoughItsOutcomeWasLostWithTheLinks) {
  Rig rig(1);
  CatalogClient& client = follow(rig, "a");
  make(rig, client, "first");
  const std::uint64_t before = client.copy().revision();
  rig.world.network().inspector = [](auto&, const std::string& to, auto&) { return to != "a"; };
  std::optional<Outcome> outcome;
  const Handle trying = client.change(write("book/x", ""), [&](const auto& it) { outcome = it; });
  rig.world.run_for(100ms);
  rig.world.network().reset_connections("a");
  rig.world.network().inspector = nullptr;
  ASSERT_TRUE(rig.world.run_until([&] { return outcome.has_value(); }, 2s));
  EXPECT_EQ(outcome->verdict(), Outcome::MADE);
  rig.world.run_for(1s);
  EXPECT_EQ(client.copy().revision(), before + 1);
}

class FullRooms : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FullRooms, StayWithinTheirBudgetsThroughFailoversRestartsAndARestore) {
  constexpr std::size_t kWeight = 2048;
  Rig rig(GetParam(), [](Cluster& cluster) { cluster.catalog_weight = kWeight; });
  sim::World& world = rig.world;
  auto& client = rig.start<CatalogClient>("a", world.machine("a"), rig.cluster, "a",
                                          std::vector<std::string>{""}, CatalogClient::OnChange{});
  std::set<std::string> made;
  std::set<std::string> refused;
  const auto add = [&](KeyKind kind) {
    const std::string key = prefix_of(kind) + std::to_string(world.random().below(1ULL << 60));
    std::optional<Outcome> outcome;
    const Handle trying =
        client.change(write(key, std::string(2000, 'x')), [&](const auto& it) { outcome = it; });
    world.run_until([&] { return outcome.has_value(); }, 10s);
    if (outcome.value().verdict() == Outcome::MADE) made.insert(key);
    if (outcome.value().verdict() == Outcome::FULL) refused.insert(key);
    return outcome.value().verdict();
  };
  using enum KeyKind;
  const std::array kinds{kBook,      kRule,   kTrades, kTradeStream, kFence,  kRuleState,
                         kRuleShard, kAlerts, kOutage, kInbox,       kSignIn, kChecker};
  for (const KeyKind kind : kinds) {
    const std::size_t before = made.size();
    for (int tries = 0; add(kind) != Outcome::FULL; ++tries) {
      ASSERT_LT(tries, 100);
      if (!world.random().chance(0.03) || rig.leader().empty()) continue;
      sim::Machine& leader = world.machine(rig.leader());
      leader.lose_power();
      leader.reboot();
    }
    EXPECT_GT(made.size(), before) << prefix_of(kind);
  }
  for (const auto& [name, gateway] : rig.gateways) world.machine(name).lose_power();
  rig.restore();
  world.run_for(5s);
  for (const KeyKind kind : kinds) {
    EXPECT_EQ(add(kind), Outcome::FULL) << prefix_of(kind);
    const Room room = rules_of(prefix_of(kind))->room;
    if (room != Room::kCluster) {
      EXPECT_LE(client.copy().charged_to(room), budget_of(room) / kWeight);
    }
  }
  for (const std::string& key : made) EXPECT_NE(client.copy().find(key), nullptr) << key;
  for (const std::string& key : refused) EXPECT_EQ(client.copy().find(key), nullptr) << key;
}

INSTANTIATE_TEST_SUITE_P(Seed, FullRooms, sim::seeds(3));

class LargeCopies : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LargeCopies, ComeInPiecesAndLackNoChangeThatIsMadeMeanwhile) {
  Rig rig(GetParam());
  sim::World& world = rig.world;
  const std::vector<std::string> prefixes{"rule/", "fired/", "fired/1"};
  const auto open = [&](const std::string& host) -> auto& {
    return rig.start<CatalogClient>(host, world.machine(host), rig.cluster, host, prefixes,
                                    CatalogClient::OnChange{});
  };
  CatalogClient& writer = open("writer");
  std::vector<Handle> tries;
  const auto scribble = [&] {
    const char* kind = std::array{"rule", "fired", "inbox"}.at(world.random().below(3));
    wire::CatalogChange change = write(fmt::format("{}/{}", kind, world.random().below(100)),
                                       std::string(world.random().below(60'000), 'x'));
    change.mutable_writes(0)->set_removed(world.random().chance(0.1));
    tries.push_back(writer.change(change, [](const auto&) {}));
    world.run_for(1ms);
  };
  make(rig, writer, "");
  for (int round = 0; round < 300; ++round) scribble();
  std::size_t largest = 0;
  world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    if (to == "late") largest = std::max(largest, message.catalog().size());
    return true;
  };
  const CatalogClient& late = open("late");
  for (int round = 0; round < 100; ++round) {
    scribble();
    if (world.random().chance(0.03)) world.network().reset_connections("late");
  }
  world.run_for(3s);
  world.network().inspector = nullptr;
  ASSERT_GT(writer.copy().bytes(), 10 * CatalogService::kPieceBytes);
  EXPECT_LT(largest, 5 * CatalogService::kPieceBytes);
  const auto entries_of = [&](const CatalogClient& client) {
    std::string all;
    for (const auto& [key, entry] : client.copy().starting_with(""))
      all += entry.SerializeAsString();
    return all;
  };
  EXPECT_TRUE(entries_of(late) == entries_of(writer));
}

INSTANTIATE_TEST_SUITE_P(Seed, LargeCopies, sim::seeds(4));

/// A large catalog that keeps changing, and the pieces that each gateway sends to the node "late".
class Sources : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr int kPieces = 6;

  Sources() {
    enlarge(rig, kPieces);
    rig.world.network().inspector = [this](auto& from, auto& to, wire::Message& message) {
      if (to == "late" && message.has_catalog() && wire::catalog_message(message).has_piece()) {
        ++pieces[from];
      }
      return true;
    };
  }
  ~Sources() override { rig.world.network().inspector = nullptr; }

  bool catches_up(const CatalogClient& late) {
    const std::uint64_t revision = busy.revision;
    return rig.world.run_until([&] { return late.copy().revision() > revision; }, 3s);
  }

  Rig rig{GetParam()};
  const Collector& busy = rig.start<Collector>("busy", rig.world.machine("busy"), rig.cluster);
  std::map<std::string, int> pieces;
};

TEST_P(Sources, OneFollowerSendsTheCopyAndNoneThatReturnsSendsItAgain) {
  const CatalogClient& late = follow(rig, "late");
  ASSERT_TRUE(catches_up(late));
  rig.world.run_for(2s);
  ASSERT_EQ(pieces.size(), 1);
  EXPECT_NE(pieces.begin()->first, rig.leader());
  pieces.clear();
  for (const auto& [name, gateway] : rig.gateways) {
    rig.world.machine(name).lose_power();
    rig.world.run_for(1s);
    rig.world.machine(name).reboot();
    rig.world.run_for(6s);
    EXPECT_TRUE(catches_up(late));
  }
  EXPECT_THAT(pieces, testing::IsEmpty());
}

TEST_P(Sources, AnotherIsAskedIfTheFirstFallsSilent) {
  const CatalogClient& late = follow(rig, "late");
  ASSERT_TRUE(rig.world.run_until([&] { return !pieces.empty(); }, 3s));
  rig.world.machine(pieces.begin()->first).pause(1h);
  rig.world.network().cut(pieces.begin()->first, "late");
  EXPECT_TRUE(catches_up(late));
  EXPECT_EQ(pieces.size(), 2);
}

TEST_P(Sources, TheLeaderIsAskedIfNoFollowerCanBeReached) {
  for (const auto& [name, gateway] : rig.gateways) {
    if (name != rig.leader()) rig.world.network().cut(name, "late");
  }
  EXPECT_TRUE(catches_up(follow(rig, "late")));
}

INSTANTIATE_TEST_SUITE_P(Seed, Sources, sim::seeds(4));

class SharedVerdicts : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SharedVerdicts, LeaveALeaderWithTheCatalogThatItsFollowersDecide) {
  Rig rig(GetParam());
  sim::World& world = rig.world;
  rig.produce("producer", {});
  CatalogClient& client = follow(rig, "a");
  std::vector<Handle> tries;
  for (int round = 1; round <= 600; ++round) {
    const auto key = [&] { return fmt::format("view/n{}", world.random().below(20)); };
    wire::CatalogChange change = write(key(), std::to_string(round));
    client.copy().require_unchanged(change, key());
    wire::CatalogEntry& entry = *change.mutable_writes(0);
    entry.set_removed(world.random().chance(0.2));
    if (world.random().chance(0.3)) entry.set_attachment("attached");
    if (world.random().chance(0.3)) entry.set_expires_ns(count(world.true_time() + 300ms));
    tries.push_back(client.change(change, [](const auto&) {}));
    world.run_for(world.between(0ms, 20ms));
    // What it has decided meanwhile is lost.
    if (const std::string leader = rig.leader(); round % 150 == 50 && !leader.empty()) {
      world.network().isolate(leader);
      world.after(1s, [&world, leader] { world.network().rejoin(leader); });
    }
  }
  world.run_for(2 * CatalogClient::kPatience);
  std::set<std::string> copies;
  for (const auto& [name, gateway] : rig.gateways) {
    for (const auto& [other, unused] : rig.gateways) {
      if (other != name) world.network().cut(other, "of-" + name);
    }
    const CatalogClient& own = follow(rig, "of-" + name);
    ASSERT_TRUE(world.run_until([&] { return own.has_copy(); }, 3s));
    EXPECT_GT(own.copy().revision(), 300);
    copies.insert(own.copy().whole(std::array{std::string()}).SerializeAsString());
  }
  EXPECT_EQ(copies.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seed, SharedVerdicts, sim::seeds(3));

TEST(Verdicts, AreWithheldFromTheFirstChangeOnThatIsAnothers) {
  Catalog catalog;
  Verdicts verdicts;
  for (const char* value : {"1", "2", "3"})
    verdicts.add(value, catalog.apply(write("a", value), {}));
  EXPECT_EQ(verdicts.release("1").value().revision(), 1);
  EXPECT_FALSE(verdicts.release("another's"));
  EXPECT_FALSE(verdicts.release("2"));
}

TEST(Catalog, ACopySharesItsEntriesUntilOneIsChanged) {
  Catalog catalog;
  catalog.apply(write("a", "old"), {});
  const Catalog copy = catalog;
  EXPECT_EQ(copy.find("a"), catalog.find("a"));
  catalog.apply(write("a", "new"), {});
  EXPECT_EQ(copy.find("a")->value(), "old");
}

TEST(Catalog, ExpiresEntriesAndKeepsToTheBoundOfFormat7) {
  Catalog catalog;
  wire::CatalogChange brief = write("session/1", "x");
  brief.mutable_writes(0)->set_expires_ns(10);
  catalog.apply(brief, {});
  wire::CatalogChange large = write("", std::string(1 << 20, 'x'));
  large.set_time_ns(10);
  int made = 0;
  for (int i = 0; i < 60; ++i) {
    large.mutable_writes(0)->set_key(fmt::format("book/{}", i));
    made += catalog.apply(large, {}).outcome().verdict() == Outcome::MADE;
  }
  EXPECT_EQ(made, 47);
  EXPECT_EQ(std::ranges::distance(catalog.starting_with("book/")), 47);
  EXPECT_EQ(catalog.find("session/1"), nullptr);
}

Catalog in_format_8() {
  Catalog catalog;
  catalog.apply(write(std::string(kFormatKey), "8"), {});
  return catalog;
}

TEST(Catalog, EveryKindHasABudgetAndFullRoomsRefuseOnlyTheirOwnKinds) {
  constexpr std::size_t kWeight = 256;
  for (const KeyRules& filled : key_rules()) {
    Catalog catalog = in_format_8();
    const std::string filling(budget_of(filled.room) / kWeight - 100, 'x');
    catalog.apply(write(std::string(filled.prefix), filling), {});
    for (const KeyRules& other : key_rules()) {
      // The first is always made, and the second would replace the filling.
      if (other.kind == KeyKind::kRestored) continue;
      if (other.kind == filled.kind && !other.prefix.ends_with('/')) continue;
      const std::string key = prefix_of(other.kind) + (other.prefix.ends_with('/') ? "a" : "");
      wire::CatalogChange change = write(key, std::string(100, 'x'));
      admit(change, catalog, kWeight);
      EXPECT_EQ(catalog.decide(change), other.room == filled.room ? Outcome::FULL : Outcome::MADE)
          << key << " beside " << filled.prefix;
    }
  }
}

TEST(Catalog, InFormat7FourRoomsCanBeFullAndRefuseOnlyTheirOwnKinds) {
  const std::map<Room, std::size_t> budgets{{Room::kViews, 32 << 20},
                                            {Room::kBooks, 48 << 20},
                                            {Room::kRules, 48 << 20},
                                            {Room::kOperators, 32 << 20}};
  for (const KeyRules& filled : key_rules()) {
    if (!budgets.contains(filled.room)) continue;
    Catalog catalog;
    const std::string filling(budgets.at(filled.room) - 100, 'x');
    catalog.apply(write(std::string(filled.prefix), filling), {});
    for (const KeyRules& other : key_rules()) {
      const std::string key = prefix_of(other.kind) + (other.prefix.ends_with('/') ? "a" : "");
      wire::CatalogChange change = write(key, std::string(100, 'x'));
      admit(change, catalog);
      EXPECT_EQ(catalog.decide(change), other.room == filled.room ? Outcome::FULL : Outcome::MADE)
          << key << " beside " << filled.prefix;
    }
  }
}

TEST(Catalog, HoldsLeaveRoomForFences) {
  Catalog catalog = in_format_8();
  const auto make = [&](const std::string& key) {
    wire::CatalogChange change = write(key, "");
    admit(change, catalog, 1024);
    return catalog.apply(change, {}).outcome().verdict();
  };
  for (int book = 0; book < 1000; ++book) make(fmt::format("fence/hold/{}", book));
  EXPECT_EQ(make("fence/hold/more"), Outcome::FULL);
  EXPECT_EQ(make("fence/restated/a"), Outcome::MADE);
}

TEST(Catalog, AVoidChangeCostsTheLogOnlyItsVerdict) {
  const Catalog catalog = in_format_8();
  const std::string large(1 << 20, 'x');
  for (auto [change, verdict] : {std::pair{write("view/a", large, 7), Outcome::CONFLICT},
                                 std::pair{write("fired/a", large), Outcome::FULL}}) {
    admit(change, catalog, 1024);
    EXPECT_EQ(catalog.decide(change), verdict);
    EXPECT_LT(change.ByteSizeLong(), 20);
  }
}

TEST(Catalog, TooLargeIsAnAnswer) {
  Rig rig(1);
  CatalogClient& client = follow(rig, "a");
  std::optional<Outcome> outcome;
  const Handle trying = client.change(write("view/n", std::string(Catalog::kMaxChangeBytes, 'x')),
                                      [&](const auto& it) { outcome = it; });
  EXPECT_FALSE(outcome);
  ASSERT_TRUE(rig.world.run_until([&] { return outcome.has_value(); }, 1ms));
  EXPECT_EQ(outcome->verdict(), Outcome::TOO_LARGE);
  make(rig, client, "small");
}

TEST(Catalog, EachRepeatOfAChangeWaitsLonger) {
  Rig rig(1);
  CatalogClient& client = follow(rig, "a");
  make(rig, client, "first");
  std::vector<Duration> times;
  rig.world.network().inspector = [&](auto& from, const std::string& to, wire::Message& message) {
    const bool is_change = message.has_catalog() && wire::catalog_message(message).has_change();
    if (is_change && from == "a" && to == "g1") times.push_back(rig.world.elapsed());
    if (is_change) message.set_catalog("");
    return true;
  };
  const Handle trying = client.change(write("view/n", ""), [](const auto&) {});
  rig.world.run_for(CatalogClient::kPatience);
  rig.world.network().inspector = nullptr;
  ASSERT_GE(times.size(), 5);
  EXPECT_LE(times.size(), 15);
  EXPECT_GT(times.back() - times.end()[-2], 3 * (times[2] - times[1]));
}

TEST(Catalog, TakesNoKeyOfAnUnknownKind) {
  EXPECT_NO_THROW(Catalog::validate(write("book/a", "")));
  EXPECT_THROW(Catalog::validate(write("note/a", "")), Error);
}

}  // namespace
}  // namespace comove
