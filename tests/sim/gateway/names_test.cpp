#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// A step a minute, in which one of eight symbols is replaced. The parameter is retention_bytes.
class ReusedNames : public testing::TestWithParam<std::uint64_t> {
 protected:
  ReusedNames()
      : rig(1, [](Cluster& cluster) {
          cluster.settings.set_step_s(60);
          cluster.settings.set_window(GetParam() == 0 ? 4 : 70);
          cluster.settings.set_min_moves(2);
          cluster.tuning.election_timeout = 1500ms;
          cluster.tuning.retention_bytes = GetParam();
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
  EXPECT_EQ(starts == slots_at.size(), GetParam() == 0);

  const wire::Summary summary =
      rig.query<wire::Summary>(
             [](Archive& archive, auto each, auto done) { return archive.summary(each, done); })
          .value()[0];
  EXPECT_LT(summary.symbols_size(), 85);
  std::vector<std::string> table;
  const auto records =
      rig.query<wire::Record>([&](Archive& archive, auto each, auto done) {
           return archive.records(
               summary, each, done, [&](const auto& start) { table = start.symbols; }, true);
         })
          .value();
  std::size_t checked = 0;
  std::vector<Quote> quotes;
  for (const wire::Record& record : records) {
    const wire::QuotesRecord& batch = record.quotes();
    for (int i = 0; i < batch.new_ids_size(); ++i)
      table.at(batch.new_ids(i)) = batch.new_symbols(i);
    unpack_quotes(batch.packed(), table.size(), quotes);
    for (const Quote& quote : quotes) {
      ASSERT_EQ(table[index(quote.symbol)], symbol_of_bid[quote.bid.nanos]);
      ++checked;
    }
  }
  EXPECT_GE(checked, 70U * 24);
}

INSTANTIATE_TEST_SUITE_P(Retention, ReusedNames, testing::Values(0, 1));

TEST(Slots, InstrumentsBeyondWhatTheCorrelatorsHoldAreStoredAndLeftOut) {
  Rig rig(1, [](Cluster& cluster) { cluster.settings.set_min_moves(1); });
  Producer& a = rig.produce("a", {});
  a.quoting = false;
  for (int second = 0; second < 2; ++second) {
    for (int i = 0; i < 20'005; ++i) a.send(rig.world.true_time(), fmt::format("S{}", i));
    rig.world.run_for(2s);
  }
  const wire::Step last = rig.finish({&a}).steps.back();
  EXPECT_EQ(last.instruments(), 20'005U);
  EXPECT_EQ(last.returns_size(), 20'000);
  EXPECT_EQ(last.left_out(), 5U);
}

}  // namespace
}  // namespace comove
