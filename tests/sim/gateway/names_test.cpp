#include "log/storage/segment.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// The log's quotes, named as `export quotes` names them.
struct Named {
  std::vector<Archive::RecordsStart> starts;
  std::map<std::int64_t, std::string> symbol_of_bid;
  std::optional<std::int64_t> before_first_seal;
};

std::optional<Named> name_quotes(Rig& rig) {
  const wire::Summary summary =
      rig.query<wire::Summary>(
             [](Archive& archive, auto each, auto done) { return archive.summary(each, done); })
          .value()[0];
  EXPECT_LT(summary.symbols_size(), 85);
  Named named;
  std::vector<std::string> table;
  std::vector<Quote> quotes;
  const auto start = [&](const Archive::RecordsStart& at) {
    table = named.starts.emplace_back(at).symbols;
  };
  const auto take = [&](const wire::Record& record) {
    if (record.has_seal() && !named.before_first_seal) {
      named.before_first_seal = record.seal().previous();
    }
    const wire::QuotesRecord& batch = record.quotes();
    for (int i = 0; i < batch.new_ids_size(); ++i) {
      table.resize(std::max<std::size_t>(table.size(), batch.new_ids(i) + 1));
      table[batch.new_ids(i)] = batch.new_symbols(i);
    }
    unpack_quotes(batch.packed(), table.size(), quotes);
    for (const Quote& quote : quotes) {
      named.symbol_of_bid[quote.bid.nanos] = table[index(quote.symbol)];
    }
  };
  const auto outcome = rig.query<wire::Record>([&](Archive& archive, auto /*each*/, auto done) {
    return archive.records(summary, take, done, start, true);
  });
  return outcome ? std::optional(named) : std::nullopt;
}

enum class Past { kWhole, kDeleted, kThinned };

/// A step a minute, in which one of eight symbols is replaced.
class ReusedNames : public testing::TestWithParam<Past> {
 protected:
  ReusedNames()
      : rig(1, [](Cluster& cluster) {
          cluster.settings.set_step_s(60);
          cluster.settings.set_window(GetParam() == Past::kDeleted ? 70 : 4);
          cluster.settings.set_min_moves(2);
          cluster.tuning.election_timeout = 1500ms;
          cluster.tuning.retention_bytes = GetParam() == Past::kDeleted ? 1 : 0;
          cluster.tuning.retention_quote_bytes = GetParam() == Past::kThinned ? 1 : 0;
        }) {
    Producer& producer = rig.produce("a", {});
    producer.ticker.reset();
    const Watcher& watcher = rig.watch("watcher");
    rig.world.run_for(1s);
    for (int turn = 0; turn < 3 * 110; ++turn) {
      for (int i = turn / 3; i < turn / 3 + 8; ++i) {
        producer.send(producer.env.wall_clock(), "S" + std::to_string(i));
        symbol_of_bid[producer.next_bid] = "S" + std::to_string(i);
      }
      rig.world.run_for(20s);
    }
    std::vector<std::string> names;
    for (const wire::Step& step : watcher.steps) {
      names.resize(step.returns_size());
      std::ranges::copy(step.new_symbols(), names.end() - step.new_symbols_size());
      for (const auto& change : step.reassigned()) names.at(change.slot()) = change.symbol();
      slots_at[step.version()] = names;
    }
  }

  Rig rig;
  std::map<std::int64_t, std::string> symbol_of_bid;
  std::map<std::int64_t, std::vector<std::string>> slots_at;
};

TEST_P(ReusedNames, AreThoseOfTheTimeWhereAReaderStarts) {
  ASSERT_LT(slots_at.rbegin()->second.size(), 85U);
  std::size_t starts = 0;
  for (const auto& [version, names] : slots_at) {
    const auto steps =
        rig.query<wire::Step>([at = to_version(version)](Archive& archive, auto each, auto done) {
             return archive.steps(at, at, each, done);
           })
            .value();
    if (steps.empty()) continue;
    ++starts;
    EXPECT_TRUE(std::ranges::equal(steps[0].new_symbols(), names)) << version;
  }
  EXPECT_GE(starts, 70U);
  EXPECT_EQ(starts == slots_at.size(), GetParam() != Past::kDeleted);

  const Named named = name_quotes(rig).value();
  EXPECT_EQ(named.starts.size(), 1U);
  EXPECT_EQ(named.starts[0].is_whole, GetParam() == Past::kWhole);
  EXPECT_EQ(count(named.starts[0].sealed), named.before_first_seal);
  EXPECT_TRUE(std::ranges::includes(symbol_of_bid, named.symbol_of_bid));
  EXPECT_GE(named.symbol_of_bid.size(), (GetParam() == Past::kThinned ? 14U : 70U) * 24);
}

INSTANTIATE_TEST_SUITE_P(Retention, ReusedNames,
                         testing::Values(Past::kWhole, Past::kDeleted, Past::kThinned));

/// A step a second, in which one of eight symbols is replaced. Entries are lost as on a lone
/// gateway: every copy of the open segment is cut short behind its checkpoint, and restored.
class LostEntries : public testing::Test {
 protected:
  LostEntries()
      : rig(1,
            [](Cluster& cluster) {
              cluster.settings.set_window(4);
              cluster.settings.set_min_moves(2);
              cluster.settings.set_max_gap(2);
            }),
        producer(&rig.produce(host, {})) {
    producer->quoting = false;
    quote_for(20);
  }

  void quote_for(int seconds) {
    for (const int end = turn + 3 * seconds; turn < end; ++turn) {
      for (int i = turn / 3; i < turn / 3 + 8; ++i) {
        producer->send(producer->env.wall_clock(), "S" + std::to_string(i));
        symbol_of_bid[producer->next_bid] = "S" + std::to_string(i);
      }
      rig.world.run_for(333ms);
    }
  }

  void lose(int seconds, bool from_the_start = false) {
    const auto open_segment = [this](const std::string& gateway) {
      sim::Disk& disk = rig.world.machine(gateway).sim_disk();
      return disk.open(log::list_segments(disk).back().text());
    };
    const std::uint64_t kept = from_the_start ? 0 : open_segment("g1")->size();
    quote_for(seconds);
    rig.world.run_for(3s);
    rig.world.machine(std::exchange(host, fmt::format("a{}", turn))).kill();
    for (const auto& [name, node] : rig.gateways) rig.world.machine(name).kill();
    for (const auto& [name, node] : rig.gateways) open_segment(name)->truncate(kept);
    for (const auto& [name, node] : rig.gateways) rig.world.machine(name).reboot();
    rig.restore();
    producer = &rig.produce(host, {});
    producer->quoting = false;
    rig.world.run_for(2s);
  }

  Rig rig;
  std::string host = "a";
  Producer* producer;
  int turn = 0;
  std::map<std::int64_t, std::string> symbol_of_bid;
};

TEST_F(LostEntries, DoNotMisnameANumberThatChangedHandsAmongThem) {
  lose(15);
  quote_for(10);
  const Named named = name_quotes(rig).value();
  ASSERT_EQ(named.starts.size(), 2U);
  EXPECT_TRUE(named.starts[1].is_after_loss);
  EXPECT_TRUE(std::ranges::includes(symbol_of_bid, named.symbol_of_bid));
  EXPECT_GE(named.symbol_of_bid.size(), 28U * 24);
}

TEST_F(LostEntries, DoNotMisnameASlotThatChangedHandsAmongThem) {
  quote_for(60);
  lose(15);
  quote_for(10);
  const auto steps_from = [&](Version from) {
    return rig
        .query<wire::Step>([from](Archive& archive, auto each, auto done) {
          return archive.steps(from, Version::max(), each, done);
        })
        .value();
  };
  const std::vector<wire::Step> steps = steps_from({});
  const auto gap = std::ranges::adjacent_find(
      steps, [](const auto& a, const auto& b) { return b.previous() != a.version(); });
  ASSERT_NE(gap, steps.end());
  const wire::Step named = steps_from(to_version(gap[1].version())).front();
  EXPECT_TRUE(std::ranges::equal(gap[1].new_symbols(), named.new_symbols()));
}

TEST_F(LostEntries, QuotesThatOnlyLostSealsCouldNameAreLeftOutAndTheRestGiven) {
  lose(15);
  quote_for(10);
  lose(15);
  quote_for(10);
  const Named named = name_quotes(rig).value();
  EXPECT_TRUE(named.starts.back().is_after_damage);
  EXPECT_TRUE(std::ranges::includes(symbol_of_bid, named.symbol_of_bid));
  EXPECT_GE(named.symbol_of_bid.size(), 28U * 24);
}

TEST_F(LostEntries, AtTheVeryStartDoNotHideTheRest) {
  lose(0, true);
  quote_for(10);
  const Named named = name_quotes(rig).value();
  EXPECT_TRUE(named.starts.back().is_after_loss);
  EXPECT_FALSE(named.starts.back().is_after_damage);
  EXPECT_TRUE(std::ranges::includes(symbol_of_bid, named.symbol_of_bid));
  EXPECT_GE(named.symbol_of_bid.size(), 10U * 24);
}

TEST(Slots, InstrumentsBeyondWhatTheCorrelatorsHoldAreStoredAndLeftOut) {
  Rig rig(1, [](Cluster& cluster) { cluster.settings.set_min_moves(1); });
  Producer& a = rig.produce("a", {});
  a.quoting = false;
  const std::uint32_t limit = rig.cluster.max_instruments(rig.cluster.settings);
  for (int second = 0; second < 2; ++second) {
    for (std::uint32_t i = 0; i < limit + 5; ++i)
      a.send(rig.world.true_time(), fmt::format("S{}", i));
    rig.world.run_for(2s);
  }
  const wire::Step last = rig.finish({&a}).steps.back();
  EXPECT_EQ(last.instruments(), limit + 5);
  EXPECT_EQ(static_cast<std::uint32_t>(last.returns_size()), limit);
  EXPECT_EQ(last.left_out(), 5U);
}

}  // namespace
}  // namespace comove
