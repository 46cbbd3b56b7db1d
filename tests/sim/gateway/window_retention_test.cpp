// No limit touches the quotes of the newest window, wherever in the log they lie.
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

void keep_nothing(Cluster& cluster, std::uint32_t step_s) {
  cluster.settings.set_step_s(step_s);
  cluster.settings.set_window(2);
  cluster.tuning.election_timeout = 3s;
  cluster.tuning.retention_quote_bytes = 1;
}

std::size_t count_stored_quotes(Rig& rig) {
  const wire::Summary summary = rig.query<wire::Summary>([](Archive& from, auto each, auto done) {
                                     return from.summary(each, done);
                                   })
                                    .value()[0];
  const auto records = rig.query<wire::Record>(
      [&](Archive& from, auto each, auto done) { return from.records(summary, each, done); });
  std::size_t stored = 0;
  std::vector<Quote> quotes;
  for (const wire::Record& record : records.value()) {
    unpack_quotes(record.quotes().packed(), kMaxSymbols, quotes);
    stored += quotes.size();
  }
  return stored;
}

TEST(WindowRetention, KeepsQuotesThatFillSegmentsBeforeTheFirstSeal) {
  Rig rig(1, [](Cluster& cluster) { keep_nothing(cluster, 3600); });
  Producer& producer = rig.produce("a", {});
  producer.quoting = false;
  for (int minute = 0; minute < 75; ++minute, rig.world.run_for(1min)) {
    producer.send(rig.world.true_time());
  }
  EXPECT_EQ(count_stored_quotes(rig), 75U);
}

TEST(WindowRetention, KeepsQuotesThatWereStoredFarAheadOfTheirSeals) {
  Rig rig(1, [](Cluster& cluster) { keep_nothing(cluster, 1); });
  const UnixNanos start = rig.world.true_time() - 2h;
  Producer& ahead = rig.produce("ahead", {.line = "ahead", .history = true});
  Producer& slow = rig.produce("slow", {.line = "slow", .history = true});
  ahead.quoting = slow.quoting = false;
  slow.send(start);
  rig.world.run_for(1s);
  ahead.send(start + 1h);
  for (int second = 1; second < 15 * 60; ++second, rig.world.run_for(1s)) {
    slow.send(start + second * 1s);
  }
  EXPECT_EQ(count_stored_quotes(rig), slow.sent.size() + 1);
}

}  // namespace
}  // namespace comove
