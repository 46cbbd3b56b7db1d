#include "view/direction.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "view/statistics.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Vertex kInstruments = 1100;

/// Daily steps with wild returns here and there. Most of the high columns never move, so that the
/// others among them are stored sparsely.
wire::Step random_step(const wire::Settings& settings, std::int64_t day, Random& random) {
  wire::Step step;
  step.set_version(day * settings.step_s());
  step.set_previous((day - 1) * settings.step_s());
  *step.mutable_settings() = settings;
  const auto draw = [&] { return static_cast<std::int32_t>(random.below(20'001)) - 10'000; };
  const std::int32_t common = draw();
  for (Vertex v = 0; v < kInstruments; ++v) {
    const std::int32_t size = random.below(100) == 0 ? 500 : 1;
    step.add_returns(v < 600 || v % 50 == 0 ? size * draw() + common : 0);
    if (day == 1) step.add_new_symbols(fmt::format("S{}", v));
  }
  return step;
}

TEST(Scanner, GivesTheExactCorrelationsInEveryKindOfView) {
  wire::Settings settings = wire::default_settings();
  settings.set_step_s(86'400);
  settings.set_window(40);
  for (int kind = 1; kind < 8; ++kind) {
    wire::View& view = *settings.add_views() = settings.views(0);
    view.set_name(fmt::format("kind-{}", kind));
    view.set_market_neutral((kind & 1) != 0);
    view.set_robust((kind & 2) != 0);
    view.set_horizon((kind & 4) != 0 ? 5 : 1);
  }
  Random random{3};
  Tape pushed;
  Tape absorbed;
  for (int day = 1; day <= 60; ++day) {
    const wire::Step step = random_step(settings, day, random);
    pushed.push(step);
    absorbed.absorb(step);
    if (day == 30) absorbed.open("kind-7");
  }
  for (const WindowPtr& exact : pushed.windows()) {
    const WindowPtr window = absorbed.open(exact->view().name());
    ASSERT_EQ(window->id(), exact->id());
    const Scanner scanner{*window};
    for (const Vertex a : {0, 7, 599, 601, 1050}) {
      const std::vector directions{direction_of(*window, window->symbols().columns[a]),
                                   mean_direction(*window, {&a, 1})};
      for (const std::vector<float>& row : scanner.scan(directions)) {
        for (Vertex b = 0; b < kInstruments; ++b) {
          ASSERT_NEAR(row[b], correlation(*exact, a, b).value_or(0), 2e-5)
              << exact->view().name() << ": " << a << " and " << b;
        }
      }
    }
  }
}

}  // namespace
}  // namespace comove
