// The check of a replica's history sees what a faulty copy would do to it.
#include <gmock/gmock.h>

#include <array>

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

/// Reads from a replica that was away while the others thinned, with these limits on all that they
/// hold. With `lies`, they deny having what it missed, and say that they start after that.
std::string read_after_outage(std::array<std::uint64_t, 2> limits, bool lies) {
  LogCluster cluster(1, 3, LogCluster::small_config(), [&](Config& config) {
    config.retention.unmarked.max_bytes = 10'000;
    if (config.rank > 0) config.retention.all.max_bytes = limits.at(config.rank - 1);
  });
  cluster.audit_share = 0.02;
  EXPECT_TRUE(cluster.commits(500, 10s));
  cluster.machine(0).kill();
  EXPECT_TRUE(cluster.commits(500, 10s));
  cluster.load_period.reset();
  cluster.world().run_for(1s);
  cluster.tamper = [&](std::size_t, std::size_t to, wire::LogMessage& message) {
    if (!lies || to != 0) return true;
    if (message.has_history_fetched()) {
      wire::LogHistoryFetched& copy = *message.mutable_history_fetched();
      copy.set_next(copy.first());
      copy.clear_offer();
    } else if (message.answer().has_holdings()) {
      wire::LogHoldings& held = *message.mutable_answer()->mutable_holdings();
      held.set_first_marked(held.first());
    }
    return true;
  };
  cluster.machine(0).reboot();
  cluster.world().run_for(5s);
  EXPECT_EQ(cluster.violation(), "");
  for (int reads = 0; reads < 100; ++reads) {
    cluster.read_some(0);
    cluster.world().run_for(100ms);
  }
  return cluster.violation();
}

constexpr std::uint64_t kTight = 1;
constexpr std::uint64_t kRoomy = 1 << 30;

TEST(GapSabotage, NoneBreaksNothing) {
  EXPECT_EQ(read_after_outage({kTight, kTight}, false), "");
  EXPECT_EQ(read_after_outage({kTight, kRoomy}, false), "");
  EXPECT_EQ(read_after_outage({kRoomy, kRoomy}, false), "");
}

TEST(GapSabotage, AGapThatNoLimitHasLeft) {
  EXPECT_THAT(read_after_outage({kRoomy, kRoomy}, true), HasSubstr("is wrong at"));
}

TEST(GapSabotage, AGapThatOnePeerCouldFill) {
  EXPECT_THAT(read_after_outage({kTight, kRoomy}, true), HasSubstr("is wrong at"));
}

}  // namespace
}  // namespace comove::log
