// The check of a replica's history sees what a faulty copy would do to it.
#include <gmock/gmock.h>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

using testing::HasSubstr;

struct Verdict {
  bool is_whole = false;
  std::string violation;
};

/// Wipes a replica of a thinned log, and lets `harm` at the history that the others send it.
Verdict refill(const std::function<void(wire::LogHistoryFetched&)>& harm) {
  Config config = LogCluster::small_config();
  config.retention.unmarked.max_bytes = 10'000;
  LogCluster cluster(1, 3, config);
  cluster.audit_share = 0.02;
  EXPECT_TRUE(cluster.commits(500, 10s));
  cluster.tamper = [&](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.history_fetched().entries_size() > 1) harm(*message.mutable_history_fetched());
    return true;
  };
  cluster.replace_disk(0, {});
  cluster.machine(0).reboot();
  cluster.world().run_for(5s);
  EXPECT_EQ(cluster.violation(), "");
  const bool is_whole = cluster.reads_every_mark(0);
  return {is_whole, cluster.violation()};
}

TEST(HistorySabotage, NoneBreaksNothing) {
  const Verdict verdict = refill([](auto& /*copy*/) {});
  EXPECT_TRUE(verdict.is_whole);
  EXPECT_EQ(verdict.violation, "");
}

TEST(HistorySabotage, AnEntryThatIsLeftOut) {
  EXPECT_THAT(refill([](auto& copy) { copy.mutable_entries()->RemoveLast(); }).violation,
              HasSubstr("is wrong at"));
}

TEST(HistorySabotage, AnEntryThatIsChanged) {
  EXPECT_THAT(refill([](auto& copy) { copy.mutable_entries(1)->set_payload("other"); }).violation,
              HasSubstr("is wrong at"));
}

TEST(HistorySabotage, PeersThatDenyHavingIt) {
  EXPECT_FALSE(refill([](auto& copy) { copy.set_next(copy.first()); }).is_whole);
}

}  // namespace
}  // namespace comove::log
