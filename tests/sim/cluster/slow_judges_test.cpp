// No slow, paused or lost judge holds up a list view, and the leader moves work only for a cause.
#include "admission/list_admission.hpp"
#include "sim/cluster/list_firm.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

/// From the seal: a judge's head start, a commit and the cover, each at its slowest.
constexpr Duration kPrompt = 80ms;

struct WatchedFirm : ListFirm {
  explicit WatchedFirm(std::uint64_t seed) : ListFirm(seed, 16) {
    world.run_for(3s);
    from = scenario.now();
  }

  /// Stops the judge from just before each close and each half second, for `stop`.
  void starve(const std::string& judge, Duration stop, Duration lasting) {
    world.run_for(scenario.now() + 1980ms - world.true_time());
    for (Duration left = lasting; left > 0s; left -= 500ms) {
      world.machine(judge).pause(stop);
      world.run_for(500ms);
    }
  }

  int firsts_of(const std::string& judge) const {
    return static_cast<int>(std::ranges::count_if(desks.seen.delivered, [&](const auto& view) {
      return desks.judges_of(view.first).at(0) == judge;
    }));
  }

  /// The catalog's revision when a place or a judge last changed.
  std::uint64_t last_move() const {
    std::uint64_t revision = 0;
    for (const std::string& prefix : {lists::kPlacePrefix, lists::kJudgePrefix}) {
      for (const auto& [key, entry] : desks.catalog().starting_with(prefix)) {
        revision = std::max(revision, entry.revision());
      }
    }
    return revision;
  }

  std::vector<std::string> delays() const {
    std::vector<std::string> found;
    for (const auto& [view, results] : desks.seen.delivered) {
      for (const wire::Result& result : results) {
        const Duration took = 1ns * (result.decided_at_ns() - result.sealed_at_ns());
        if (result.version() < count(from) || took <= kPrompt) continue;
        found.push_back(fmt::format("{} of {} took {} ms", result.version(), view, took / 1ms));
      }
    }
    return found;
  }

  /// What the leader has failed to do about a judge that has been starved for some seconds.
  std::vector<std::string> neglect_of(const std::string& judge) const {
    std::vector<std::string> found;
    if (firsts_of(judge) > 0) found.emplace_back("it keeps its views");
    for (const char* other : {"judge-1", "judge-2"}) {
      const std::string state = scenario.deployment.status(other).state();
      if ((state == "slow") != (other == judge)) found.push_back(other + (" is " + state));
    }
    return found;
  }

  void expect_no_harm() {
    EXPECT_TRUE(catch_up(1s));
    EXPECT_THAT(delays(), IsEmpty());
    EXPECT_EQ(skipped(from), 0);
    EXPECT_THAT(audit(), IsEmpty());
  }

  /// `edit` sees each message of list views, and returns whether it may pass.
  void intercept(const std::function<bool(wire::ListMessage&)>& edit) {
    world.network().inspector = [edit](auto&, auto&, wire::Message& message) {
      if (!message.has_lists()) return true;
      wire::ListMessage inner = lists::list_message(message);
      const bool passes = edit(inner);
      message.set_lists(inner.SerializeAsString());
      return passes;
    };
  }

  Version from;
};

class ListJudges : public Seeded {};

TEST_P(ListJudges, ThatAreHealthyKeepTheirViews) {
  WatchedFirm firm(GetParam());
  const std::uint64_t before = firm.last_move();
  firm.world.run_for(30s);
  EXPECT_EQ(firm.last_move(), before);
  firm.expect_no_harm();
}

TEST_P(ListJudges, OneThatIsStarvedIsNamedAndRelievedAndLaterReturns) {
  WatchedFirm firm(GetParam());
  firm.starve("judge-1", 400ms, 5s);
  EXPECT_THAT(firm.neglect_of("judge-1"), IsEmpty());
  firm.starve("judge-1", 400ms, 12s);
  EXPECT_EQ(firm.scenario.deployment.status("judge-1").state(), "slow");
  EXPECT_LE(firm.firsts_of("judge-1"), 2);

  firm.world.run_for(50s);
  EXPECT_EQ(firm.scenario.deployment.status("judge-1").state(), "ready");
  EXPECT_GE(firm.firsts_of("judge-1"), 2);
  firm.expect_no_harm();
}

TEST_P(ListJudges, OneThatKeepsFallingSilentHoldsUpNothing) {
  WatchedFirm firm(GetParam());
  for (int flap = 0; flap < 6; ++flap) {
    const Duration away = firm.world.between(200ms, 2s);
    firm.scenario.faults.inject(flap % 2 == 0 ? Fault::kPause : Fault::kKill, "judge-2", away);
    firm.world.run_for(away + firm.world.between(1s, 4s));
  }
  firm.expect_no_harm();
}

TEST_P(ListJudges, ThatAreAllLateAreGivenNoFurtherView) {
  WatchedFirm firm(GetParam());
  const auto is_admitted = [&] {
    wire::ListView list;
    list.mutable_view()->set_name("further");
    list.add_symbols("S1");
    return std::holds_alternative<wire::CatalogChange>(lists::admit(
        list, firm.desks.catalog(), firm.scenario.plan.settings, firm.world.true_time()));
  };
  EXPECT_TRUE(is_admitted());
  firm.intercept([&](wire::ListMessage& message) {
    return !message.has_proposed() || firm.world.true_time() - firm.scenario.now() > 750ms;
  });
  firm.world.run_for(8s);
  EXPECT_FALSE(is_admitted());
  firm.world.network().inspector = nullptr;
  firm.world.run_for(10s);
  EXPECT_TRUE(is_admitted());
  EXPECT_EQ(firm.skipped(firm.from), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, ListJudges, seeds(4), testing::PrintToStringParamName());

TEST(ListJudgeSabotage, ASecondJudgeThatDoesNotCoverIsCaught) {
  WatchedFirm firm(1);
  firm.intercept([&](wire::ListMessage& message) {
    return std::ranges::all_of(message.proposed().results(), [&](const wire::ListResult& result) {
      return firm.desks.judges_of(result.view()).at(0) == message.judge();
    });
  });
  firm.starve("judge-1", 400ms, 4s);
  firm.world.network().inspector = nullptr;
  EXPECT_THAT(firm.delays(), Not(IsEmpty()));
}

TEST(ListJudgeSabotage, ALeaderThatGoesByAJudgesOwnWordIsCaught) {
  WatchedFirm firm(1);
  firm.intercept([](wire::ListMessage& message) {
    message.clear_judge();
    return true;
  });
  firm.starve("judge-1", 400ms, 5s);
  firm.world.network().inspector = nullptr;
  EXPECT_THAT(firm.neglect_of("judge-1"), Contains(HasSubstr("keeps its views")));
}

}  // namespace
}  // namespace comove::sim
