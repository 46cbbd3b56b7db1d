// Times a Chooser as a crash enters the window, in the versions after it, and as it leaves, with
// flushed caches.
#include <fmt/ranges.h>
#include <hwy/targets.h>

#include <ctime>
#include <ranges>

#include "arena/chooser.hpp"
#include "correlation/market_steps.hpp"
#include "farm/schedule.hpp"
#include "groups/crossover.hpp"
#include "view/tape.hpp"

namespace comove::bench {
namespace {

/// The generator's crash comes this many versions after the first full window.
constexpr int kCrashAfter = 20;
constexpr int kWarmUp = 3;

struct Options {
  MarketFlags market{.profile = "stress", .crashes = true};
  int versions = 10;
  unsigned threads = 1;
};

void run(const Options& options) {
  const wire::Settings settings = options.market.settings();
  const int window = static_cast<int>(settings.window());
  MarketSteps steps(options.market);
  Tape tape;
  Crew crew(options.threads);
  Chooser chooser(1, crew);
  Chooser::Hints hints;
  for (int i = -static_cast<int>(wire::reach(settings)) - kCrashAfter; i < window + kWarmUp; ++i) {
    wire::Step step = steps.next();
    *step.mutable_settings() = settings;
    tape.push(step);
    if (i < -kWarmUp || (i >= options.versions && i < window - 2 * kWarmUp)) continue;
    const WindowPtr last = tape.windows().front();
    const Work work = early_work({}, last->instruments());
    const Groups before = hints.previous;
    flush_caches();
    const std::clock_t start = std::clock();
    const double after_ms =
        time_ms([&] { hints.previous = chooser.choose(last, hints, work).groups; });
    const auto processor_ms = 1000 * (std::clock() - start) / CLOCKS_PER_SEC;
    const double before_ms = time_ms([&] { chooser.prepare(last, hints, work); });
    const Clique& first = hints.previous.at(0);
    fmt::print(
        "{:4}: {:6.1f} ms, {:4} of processor time, then {:6.1f} preparing; {:5} joined; {}\n", i,
        after_ms, processor_ms, before_ms,
        first.size() - (before.empty() ? 0 : overlap(first, before[0])),
        hints.previous | std::views::transform(&Clique::size));
  }
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  comove::bench::Options options;
  CLI::App app("Chooses the first view's groups through a crash.");
  options.market.add_to(app);
  app.add_option("--versions", options.versions, "How many after the crash");
  app.add_option("--threads", options.threads);
  app.add_flag_callback(
      "--avx2", [] { hwy::SetSupportedTargetsForTest(HWY_AVX2); }, "Use nothing better than AVX2");
  CLI11_PARSE(app, argc, argv);
  comove::bench::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
