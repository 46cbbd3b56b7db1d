// The publishers' index of groups: made as results come, and shared among them.
#include "history/spell_index.hpp"
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"

namespace comove::sim {
namespace {

using history::Spell;
using testing::IsEmpty;
using testing::Not;

const std::array<std::string, 3> kViews{"a", "b", "c"};
const std::array<std::string, 3> kPublishers{"publisher-1", "publisher-2", "publisher-3"};

struct Index {
  Index(Env& env, const Cluster& cluster, const NodeSpec& spec, Publisher& publisher)
      : past(env, cluster, spec.name, publisher.outlook()),
        files(env, cluster, spec.name, publisher.outlook(), past, &env.disk()),
        spells(env, past, files) {
    publisher.serve_index([this](const std::string& question, auto reply) {
      spells.keeper().answer(question, std::move(reply));
    });
  }

  history::History past;
  history::IndexFiles files;
  history::SpellIndex spells;
};

/// The newest first.
std::vector<Spell> scan(const std::vector<wire::Result>& results, const std::string& symbol) {
  std::vector<Spell> spells;
  bool goes_on = false;
  for (const wire::Result& result : results) {
    const auto group = std::ranges::find_if(result.groups(), [&](const wire::Group& each) {
      return std::ranges::count(each.members(), symbol) > 0;
    });
    const bool is_in = group != result.groups().end();
    const Version version = to_version(result.version());
    if (is_in && goes_on && spells.back().group == group->id()) {
      spells.back().to = version;
    } else if (is_in) {
      spells.push_back({group->id(), version, version});
    }
    goes_on = is_in;
  }
  std::ranges::reverse(spells);
  return spells;
}

struct Firm {
  explicit Firm(std::uint64_t seed) : scenario(seed, {.gateways = 3}), desks(scenario) {
    scenario.deployment.accompany([this](Env& env, const NodeSpec& spec, Role& role) -> Handle {
      auto* publisher = dynamic_cast<Publisher*>(&role);
      if (publisher == nullptr) return nullptr;
      const auto made =
          std::make_shared<Index>(env, scenario.deployment.cluster(), spec, *publisher);
      indexes[spec.name] = made;
      return made;
    });
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    for (const std::string& view : kViews) EXPECT_TRUE(desks.define(view));
    world.run_for(10s);
  }

  void replace(const std::string& publisher) {
    world.machine(publisher).lose_power();
    world.machine(publisher).sim_disk().restore({});
    world.run_for(world.between(1s, 5s));
    world.machine(publisher).reboot();
    world.run_for(8s);
  }

  /// Searches each view at each publisher, and names those whose answers differ from the log's.
  std::vector<std::string> wrong_answers() {
    std::vector<std::string> wrong;
    most_read = 0;
    for (const std::string& view : kViews) {
      const auto results = desks.query<wire::Result>([&](Archive& archive, auto each, auto done) {
        return archive.results(view, Version{}, scenario.now(), each, done);
      });
      const auto some = std::ranges::find_if(results | std::views::reverse,
                                             [](auto& each) { return each.groups_size() > 0; });
      invariant(some.base() != results.begin(), "the view has had a group");
      const std::string symbol = some->groups(0).members(0);
      for (const std::string& publisher : kPublishers) {
        if (search(publisher, view, symbol, to_version(results.back().version())) !=
            scan(results, symbol)) {
          wrong.push_back(fmt::format("{} at {}", view, publisher));
        }
      }
    }
    return wrong;
  }

  std::vector<Spell> search(const std::string& publisher, const std::string& view,
                            const std::string& symbol, Version last) {
    int read = 0;
    world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
      for (const wire::Result& result : message.archive().page().results()) {
        if (to == publisher && result.view() == view) ++read;
      }
      if (tamper && message.has_index()) tamper(message);
      return true;
    };
    std::optional<std::vector<Spell>> spells;
    history::Range range{{.view = view, .step = 1s, .last = last, .is_list = true}, {}, last};
    indexes.at(publisher).lock()->spells.find(range, {{symbol}}, history::SpellIndex::kMaxSpells,
                                              [&](const history::SpellIndex::Page& page) {
                                                spells = page.spells;
                                                // A publisher that has to wait for another may run
                                                // out of time.
                                                if (page.earlier) rest = page.earlier;
                                              },
                                              {[&](const history::Answer&) { spells.emplace(); }});
    invariant(world.run_until([&] { return spells.has_value(); }, 30s), "a search ends");
    world.network().inspector = nullptr;
    most_read = std::max(most_read, read);
    // What it has read so far is kept.
    return std::exchange(rest, {}) ? search(publisher, view, symbol, last) : *spells;
  }

  Scenario scenario;
  World& world = scenario.world;
  ListDesks desks;
  std::map<std::string, std::weak_ptr<Index>> indexes;
  std::function<void(wire::Message&)> tamper;
  std::optional<Version> rest;
  /// The most results that one of the last searches has read from the log.
  int most_read = 0;
};

/// A search reads a few to learn where the view's results start and pause.
constexpr int kFewResults = 12;

class IndexOfGroups : public Seeded {};

TEST_P(IndexOfGroups, OutlivesThePublishersBeingReplacedInTurnWithoutReadingTheLog) {
  Firm firm(GetParam());
  const Version boundary = history::period_of(World::kStart, 1s) + history::kPeriodSteps * 1s;
  firm.world.run_for(boundary - firm.world.between(5s, 40s) - firm.world.true_time());
  for (int turn = 0; turn < 5; ++turn) {
    firm.replace(kPublishers.at((GetParam() + turn) % kPublishers.size()));
    EXPECT_THAT(firm.wrong_answers(), IsEmpty());
    EXPECT_LE(firm.most_read, kFewResults) << turn;
    EXPECT_TRUE(turn != 1 || firm.desks.define("b"));
    // Those that could not call it shun it for so long.
    firm.world.run_for(history::IndexPeers::kShunTime);
  }
  ASSERT_GT(firm.scenario.now(), boundary + 10s);

  for (const std::string& publisher : kPublishers) {
    firm.world.machine(publisher).lose_power();
    firm.world.machine(publisher).sim_disk().restore({});
    firm.world.machine(publisher).reboot();
  }
  firm.world.run_for(5s);
  EXPECT_THAT(firm.wrong_answers(), IsEmpty());
  EXPECT_GT(firm.most_read, 10 * kFewResults);
}

TEST_P(IndexOfGroups, IsRightAfterPublishersHaveMissedResultsOrBeenCutOffFromEachOther) {
  Firm firm(GetParam());
  for (const std::string& publisher : kPublishers) {
    firm.world.machine(publisher).pause(firm.world.between(1s, 75s));
  }
  EXPECT_TRUE(firm.desks.drop("c"));
  firm.world.run_for(firm.world.between(1s, 10s));
  EXPECT_TRUE(firm.desks.define("c"));
  firm.world.run_for(80s);
  firm.world.network().cut(kPublishers[0], kPublishers[1]);
  EXPECT_THAT(firm.wrong_answers(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, IndexOfGroups, seeds(2));

TEST(IndexSabotage, APublisherThatTellsOfOtherGroupsIsCaught) {
  Firm firm(1);
  firm.tamper = [](wire::Message& message) {
    wire::IndexMessage inner;
    inner.ParseFromString(message.index());
    for (wire::SpellPeriod& period : *inner.mutable_answer()->mutable_periods()) {
      for (auto& symbol : *period.mutable_stays()->mutable_symbols()) symbol.set_numbers(0, 999);
    }
    message.set_index(inner.SerializeAsString());
  };
  EXPECT_THAT(firm.wrong_answers(), Not(IsEmpty()));
}

}  // namespace
}  // namespace comove::sim
