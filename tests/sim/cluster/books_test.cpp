// Books, from batches of trades and rewritten entries to the positions of every version.
#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::IsEmpty;
using testing::Not;

/// A dealer that changes eight books, often twice at once.
struct Floor {
  Floor(Env& env, const Cluster& cluster, Random& random)
      : catalog(env, cluster, "dealer", {risk::kBookPrefix, risk::kTradesPrefix},
                [this](const std::vector<std::string>& keys) { dealer.take(keys); }),
        dealer(env, cluster, catalog, random, {"a", "b", "c", "d", "e", "f", "g", "h"},
               kInstruments),
        timer(env.every(130ms, [this, &random] {
          dealer.trade();
          if (random.chance(0.5)) dealer.trade();
        })) {}

  CatalogClient catalog;
  Dealer dealer;
  Handle timer;
};

risk::Values values_of(const risk::Revision& revision) {
  risk::Values values;
  for (const risk::Position& each : revision.positions) values.emplace(each.symbol, each.value);
  return values;
}

struct Market : RiskFirm {
  Market(std::uint64_t seed, double rewrite_share, const Spoiler& spoil = {})
      : RiskFirm(seed, spoil) {
    world.machine("dealer").boot([this, rewrite_share](Env& env) {
      const auto made = std::make_shared<Floor>(env, cluster, world.random());
      made->dealer.rewrite_share = rewrite_share;
      floor = made.get();
      return made;
    });
  }
  Market(Market&&) = delete;
  ~Market() { world.machine("dealer").kill(); }

  const risk::Values& held(const std::string& id, Version version) const {
    const auto& states = floor->dealer.past.at(id);
    const auto later = states.lower_bound(count(version));
    return (later == states.begin() ? later : std::prev(later))->second;
  }

  /// Notes each book that the service has wrong at that version, or from there to `to`.
  void compare(risk::Service& service, Version version, Version to) {
    for (const auto& [id, states] : floor->dealer.past) {
      // A book's first positions stand for earlier versions only until they change.
      if (count(version) <= states.begin()->first) continue;
      risk::Books& books = service.books();
      const risk::HeadPtr head = books.head_of(id);
      risk::RevisionPtr found;
      risk::Books::Changes since;
      const auto has_both = [&] {
        found = books.at(head, version).revision;
        since = books.changes(head, version, to);
        return found && !since.is_coming && !since.is_lost;
      };
      ASSERT_TRUE(world.run_until(has_both, 6s)) << id << " at " << count(version);
      risk::Values values = values_of(*found);
      if (values != held(id, version)) wrong.push_back(fmt::format("{} at {}", id, count(version)));
      auto change = since.changes.begin();
      for (Version next = version + 1s; next <= to; next += 1s) {
        for (; change != since.changes.end() && change->after < next; ++change) {
          values[change->symbol] = change->value;
        }
        std::erase_if(values, [](const auto& each) { return each.second == 0; });
        if (values != held(id, next)) wrong.push_back(fmt::format("{} by {}", id, count(next)));
      }
      EXPECT_EQ(change, since.changes.end());
    }
  }

  /// Ends the trading, and asks a service that has just started for every version.
  void compare_past() {
    floor->timer.reset();
    world.run_for(6s);
    world.machine(kHosts[0]).kill();
    world.machine(kHosts[0]).reboot();
    world.run_for(2s);
    const Version last = scenario.now() - 3s;
    for (Version version = last; version >= World::kStart; version -= 1s) {
      const Version to = version + 1s * static_cast<int>(world.random().below(40));
      compare(*services[0], version, std::min(to, last));
    }
  }

  Floor* floor = nullptr;
  std::vector<std::string> wrong;
};

class BooksAmidFaults : public Seeded {};

TEST_P(BooksAmidFaults, KeepThePositionsOfEveryVersion) {
  Market market(GetParam(), 0.01);
  World& world = market.world;
  while (world.elapsed() < risk::Folder::kKeptTime + 50s) {
    world.run_for(world.between(0s, 8s));
    market.scenario.faults.inject_any();
    if (world.random().chance(0.3)) {
      market.strike(world.machine(kHosts.at(world.random().below(2))), world.between(0s, 5s));
    }
    // One that is never struck is asked as time goes by, so it answers from what it has kept.
    for (const auto& [id, head] : market.services[2]->books().heads()) {
      market.services[2]->books().at(head);
    }
  }
  world.run_for(7s);
  ASSERT_TRUE(market.scenario.settle(30s)) << market.scenario.describe();
  for (int second = 0; second < 20; ++second) {
    world.run_for(1s);
    market.compare(*market.services[2], market.scenario.now() - 4s, market.scenario.now() - 2s);
  }
  market.compare_past();
  EXPECT_THAT(market.wrong, IsEmpty()) << market.scenario.faults.diary();
  const auto is_folded = [](const auto& each) { return each.second->book.through() != 0; };
  EXPECT_TRUE(std::ranges::any_of(market.services[0]->books().heads(), is_folded));
  for (const auto& [key, entry] : market.catalog().starting_with(risk::kTradesPrefix)) {
    EXPECT_LT(world.true_time() - to_time(entry.written_ns()), risk::Folder::kKeptTime + 15s);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, BooksAmidFaults, seeds(2), testing::PrintToStringParamName());

std::vector<std::string> rewrite_often(const RiskFirm::Spoiler& spoil) {
  Market market(1, 0.4, spoil);
  market.world.run_for(15s);
  market.compare_past();
  return market.wrong;
}

TEST(Books, KeepTheTradesThatRaceWithARewrite) { EXPECT_THAT(rewrite_often({}), IsEmpty()); }

TEST(BookSabotage, ARewriteThatOverlooksATradeIsCaught) {
  const auto overlook = [](wire::CatalogChange& change) {
    auto& conditions = *change.mutable_conditions();
    if (!conditions.empty() && conditions.rbegin()->is_prefix()) conditions.RemoveLast();
  };
  EXPECT_THAT(rewrite_often(overlook), Not(IsEmpty()));
}

}  // namespace
}  // namespace comove::sim
