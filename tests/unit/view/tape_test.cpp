#include "view/tape.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "measure/stripe.hpp"
#include "unit/view/steps.hpp"
#include "view/digest.hpp"
#include "view/statistics.hpp"
#include "wire/settings.hpp"

namespace comove::test {
namespace {

std::uint64_t digest_of(const WindowPtr& window) {
  return digest(*window, hash_edge_set(Stripe().advance(window).flips(), window->symbols()));
}

void change_at_random(wire::Settings& settings, Random& random) {
  settings.set_window(3 + random.below(15));
  settings.clear_views();
  for (std::uint64_t left = 1 + random.below(3); left > 0; --left) {
    wire::View& view = *settings.add_views();
    view.set_name("view" + std::to_string(left));
    view.set_threshold_e4(4000);
    view.set_market_neutral(random.chance(0.5));
    view.set_horizon(1 + random.below(5));
  }
}

/// A tape fed only the steps that a node would fetch when it starts at the last of them.
Tape restarted(const std::vector<wire::Step>& steps) {
  const std::int64_t start = steps.back().version() - reach(steps.back().settings()) + 1;
  Tape tape;
  for (wire::Step step : steps) {
    if (step.version() < start) continue;
    step.clear_new_symbols();
    for (int v = 0; v < step.returns_size(); ++v) step.add_new_symbols("S" + std::to_string(v));
    tape.push(step);
  }
  return tape;
}

TEST(Tape, RestartGivesTheSameWindowsAcrossChangesOfSettings) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    Steps steps{settings_for({}, 8, 4000)};
    Tape running;
    for (int step = 0; step < 80; ++step) {
      if (random.chance(0.1)) change_at_random(steps.settings, random);
      const int empty = random.chance(0.15) ? random.below(12) : 0;
      running.push(steps.next(random_returns(random, 5 + step / 10, kReturnLimit), empty));
      const Tape fresh = restarted(steps.made);
      for (const WindowPtr& window : running.windows()) {
        const WindowPtr other = fresh.window(window->view().name());
        ASSERT_EQ(digest_of(window), digest_of(other)) << "seed " << seed << ", step " << step;
        ASSERT_EQ(window->warming_up(), other->warming_up());
      }
    }
  }
}

TEST(Tape, DigestIgnoresOrderAndTimeButNotNamesOrReturns) {
  for (const Kind kind : kKinds) {
    const auto digest_with = [&](const std::function<void(wire::Step&)>& alter) {
      Random random(5);
      Steps steps{settings_for(kind, 10, 3000)};
      Tape tape;
      for (int i = 0; i < 15; ++i) {
        wire::Step step = steps.next(random_returns(random, 20, 900));
        alter(step);
        tape.push(step);
      }
      return digest_of(tape.windows().front());
    };
    const std::uint64_t plain = digest_with([](wire::Step&) {});
    EXPECT_EQ(plain, digest_with([](wire::Step& step) {
                std::ranges::reverse(*step.mutable_returns());
                std::reverse(step.mutable_new_symbols()->begin(),
                             step.mutable_new_symbols()->end());
                step.set_version(step.version() + 1000);
                step.set_previous(step.previous() + 1000);
              }));
    EXPECT_NE(plain, digest_with([](wire::Step& step) {
                if (step.version() == 1) step.set_new_symbols(3, "OTHER");
              }));
    EXPECT_NE(plain, digest_with([](wire::Step& step) {
                if (step.version() == 9) step.set_returns(3, step.returns(3) + 1);
              }));
  }
}

TEST(Tape, WarmsUpUntilNineTenthsOfTheStepsHoldAMove) {
  Steps steps{settings_for({}, 20, 5000)};
  Tape tape;
  for (int step = 1; step <= 20; ++step) {
    tape.push(steps.next({0, 5}));
    EXPECT_EQ(tape.windows().front()->warming_up(), step < 18);
    EXPECT_EQ(tape.windows().front()->notice(), "");
  }
  tape.push(steps.next({0, 5}, 3));
  EXPECT_TRUE(tape.windows().front()->warming_up());
}

TEST(Tape, CountsTheGapsThatWereLeftOutWhileAWindowReachesThem) {
  Steps steps{settings_for({}, 5, 5000)};
  Tape tape;
  for (int turn = 0; turn < 20; ++turn) {
    wire::Step step = steps.next({0, 5});
    step.set_gaps_left_out(turn == 8 ? 7 : 0);
    tape.push(step);
    const bool reaches = turn >= 8 && turn < 13;
    EXPECT_EQ(tape.windows().front()->notice().find("may be wrong: 7 ") != std::string::npos,
              reaches);
  }
}

TEST(Tape, SaysWhenPricesAreTooSparseForTheStep) {
  Steps steps{wire::default_settings()};
  Tape tape;
  for (int bar = 0; bar < 5; ++bar) tape.push(steps.next({0, 0}, 59));
  EXPECT_THAT(tape.windows().front()->notice(), testing::HasSubstr("use a step of 60 s"));
}

TEST(Tape, RefusesMalformedStepsAndCarriesOn) {
  Steps steps{settings_for({}, 5, 5000)};
  Tape tape;
  tape.push(steps.next({1, 2}));
  const wire::Step good = steps.next({3, 4});
  const auto refuses = [&](const std::function<void(wire::Step&)>& spoil) {
    wire::Step step = good;
    spoil(step);
    EXPECT_THROW(tape.push(step), Error);
  };
  refuses([](wire::Step& step) { step.set_version(1); });
  refuses([](wire::Step& step) { step.add_returns(0); });
  refuses([](wire::Step& step) { step.add_reassigned()->set_slot(2); });
  refuses([](wire::Step& step) { step.add_unslotted_symbols("X"); });
  refuses([](wire::Step& step) { step.set_returns(0, kWholeReturnLimit + 1); });
  refuses([](wire::Step& step) {
    step.mutable_settings()->clear_whole_returns();
    step.set_returns(0, kReturnLimit + 1);
  });
  refuses([](wire::Step& step) { step.mutable_settings()->set_window(0); });
  tape.push(good);
  EXPECT_EQ(tape.windows().front()->moments(0).sum, 4);
}

TEST(Statistics, MatchKnownFigures) {
  Steps steps{settings_for({}, 3, 5000)};
  Tape tape;
  for (const Returns& returns : {Returns{3000, 3000, 7}, {1000, 2000, 7}, {2000, 4000, 7}}) {
    tape.push(steps.next(returns));
  }
  const Window& window = *tape.windows().front();
  EXPECT_NEAR(correlation(window, 0, 1).value(), 0.5, 1e-12);
  EXPECT_EQ(correlation(window, 0, 2), std::nullopt);
  EXPECT_NEAR(return_bp(window, Clique{0, 1, 2}), 6.0018, 1e-4);
}

}  // namespace
}  // namespace comove::test
