// Times a judge's front as a crash enters the window, in the versions after it, and as it leaves,
// with flushed caches. Or times it as a market's windows fill, at its start or after a late feed.
#include <fmt/ranges.h>
#include <hwy/targets.h>

#include <ctime>
#include <deque>
#include <ranges>

#include "correlation/market_steps.hpp"
#include "farm/schedule.hpp"
#include "round/early_round.hpp"
#include "view/tape.hpp"
#include "wire/members.hpp"

namespace comove::bench {
namespace {

/// The generator's crash comes this many versions after the first full window.
constexpr int kCrashAfter = 20;
constexpr int kWarmUp = 3;

struct Options {
  MarketFlags market{.profile = "stress", .crashes = true};
  int versions = 10;
  bool leaves = true;
  bool prepares = true;
  bool fills = false;
  unsigned threads = 1;
};

double processor_ms(const auto& work) {
  const std::clock_t start = std::clock();
  work();
  return 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

class Front {
 public:
  explicit Front(Crew& crew) : round_(1, drafter_, crew) {}

  void play(int number, const WindowPtr& window, bool prepares) {
    const Work work = early_work({}, window->instruments());
    flush_caches();
    double after_ms = 0;
    const double busy_after_ms = processor_ms([&] {
      after_ms = time_ms([&] {
        previous_ = std::make_shared<wire::Result>(round_.decide(window, previous_, {}, work));
      });
    });
    double before_ms = 0;
    const double busy_before_ms = processor_ms([&] {
      if (prepares) before_ms = time_ms([&] { round_.prepare(window, previous_, {}, work); });
    });
    const auto size = [](const wire::Group& group) { return wire::size_of(group); };
    fmt::print(
        "{:4} {:9}: {:6.1f} ms ({:5.0f} of processor), then {:6.1f} ({:5.0f}) preparing; {}\n",
        number, window->view().name(), after_ms, busy_after_ms, before_ms, busy_before_ms,
        previous_->groups() | std::views::transform(size));
  }

 private:
  Drafter drafter_;
  EarlyRound round_;
  ResultPtr previous_ = std::make_shared<wire::Result>();
};

void run(const Options& options) {
  const wire::Settings settings = options.market.settings();
  MarketSteps steps(options.market);
  Tape tape = Tape::with_lead_in();
  Crew crew(options.threads);
  std::deque<Front> fronts;
  for (int view = 0; view < settings.views_size(); ++view) fronts.emplace_back(crew);
  const int length = static_cast<int>(settings.window());
  const int end = options.leaves && !options.fills ? length + kWarmUp : options.versions;
  for (int i = options.fills ? -options.market.late_steps : -length - kCrashAfter; i < end; ++i) {
    wire::Step step = steps.next();
    *step.mutable_settings() = settings;
    const double tape_ms = time_ms([&] { tape.push(step); });
    const double ahead_ms = time_ms([&] { tape.prepare(); });
    if (i < -kWarmUp || (i >= options.versions && i < length - 2 * kWarmUp)) continue;
    fmt::print("{:4} {:9}: {:6.1f} ms, then {:6.1f} preparing; {} slots, {} gaps\n", i, "tape",
               tape_ms, ahead_ms, step.returns_size(), step.gap_returns_size());
    for (std::size_t view = 0; const WindowPtr& window : tape.windows())
      fronts[view++].play(i, window, i < 0 || options.prepares);
  }
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  comove::bench::Options options;
  CLI::App app("Chooses and drafts each view's groups through a crash.");
  options.market.add_to(app);
  app.add_option("--versions", options.versions, "How many after the crash");
  app.add_flag("!--stays", options.leaves, "End before the crash leaves the window");
  app.add_flag("!--calm", options.market.crashes, "Leave the crash out");
  app.add_flag("!--behind", options.prepares, "Prepare nothing from the crash on");
  app.add_flag("--fills", options.fills, "Time the first versions that have returns");
  app.add_option("--late", options.market.late_steps, "So many before those get only late quotes");
  app.add_option("--threads", options.threads);
  app.add_flag_callback(
      "--avx2", [] { hwy::SetSupportedTargetsForTest(HWY_AVX2); }, "Use nothing better than AVX2");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  comove::bench::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
