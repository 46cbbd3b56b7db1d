// Times what a judge does after the close, but for choosing: from the step to the window, and from
// the groups to the encoded proposal. Each view runs alone, on one thread that finds cold caches.
#include <fmt/format.h>
#include <malloc.h>

#include <fstream>
#include <map>

#include "correlation/market_steps.hpp"
#include "farm/schedule.hpp"
#include "round/early_round.hpp"
#include "view/tape.hpp"

namespace comove::bench {
namespace {

struct Options {
  MarketFlags market;
  int versions = 40;
  bool crashes = false;
  std::string results;
};

class Timing {
 public:
  /// Returns the encoded result.
  std::string take(const wire::Step& step);
  void fill(const wire::Step& step) {
    tape_.push(step);
    untimed_tape_.push(step);
  }
  const WindowPtr& window() const { return tape_.windows().front(); }
  void print(std::string_view view) const;

 private:
  Tape tape_;
  /// The groups come from a judge of its own, which is not timed.
  Tape untimed_tape_;
  Drafter untimed_;
  EarlyRound round_{1, untimed_, Crew::alone()};
  /// As the choosing keeps them.
  SlotSeries returns_;
  Drafter drafter_;
  ResultPtr previous_ = std::make_shared<wire::Result>();
  std::map<std::string, std::vector<double>> series_;
};

std::string Timing::take(const wire::Step& step) {
  const WindowPtr last = window();
  const WindowPtr untimed_last = untimed_tape_.windows().front();
  untimed_tape_.push(step);
  const WindowPtr& next = untimed_tape_.windows().front();
  const Work work = early_work({}, next->instruments());
  round_.prepare(untimed_last, previous_, {}, work);
  const Groups groups = groups_of(round_.decide(next, previous_, {}, work), next->symbols());
  returns_.move_to(last, 1, Crew::alone());
  returns_.keep_last_steps(0);
  series_["preparing"].push_back(time_ms([&] {
    tape_.prepare();
    drafter_.prepare(last, previous_);
  }));

  flush_caches();
  wire::Step parsed;
  parsed.CopyFrom(step);  // As if it had just arrived, and is in the cache.
  series_["window"].push_back(time_ms([&] { tape_.push(parsed); }));
  wire::Result result;
  std::string bytes;
  series_["proposal"].push_back(time_ms([&] {
    result = drafter_.draft(window(), previous_, {groups, true, &returns_});
    bytes = result.SerializeAsString();
  }));
  double& members = series_["members"].emplace_back();
  for (const Clique& group : groups) members += static_cast<double>(group.size());
  previous_ = std::make_shared<wire::Result>(std::move(result));
  return bytes;
}

/// The first version finds nothing prepared, so it stands apart.
void Timing::print(std::string_view view) const {
  fmt::print("{:14}", view);
  for (const std::string name : {"window", "proposal", "preparing"}) {
    const std::vector<double> later(series_.at(name).begin() + 1, series_.at(name).end());
    fmt::print(" {} {:6.3f} / {:6.3f},", name, quantile(later, 0.5), quantile(later, 1));
  }
  fmt::print(" first {:.2f}, members {}\n", series_.at("proposal").front(),
             quantile(series_.at("members"), 0.5));
}

void run(const Options& options) {
  constexpr int kBeforeCrash = 3;
  std::ofstream results(options.results);
  fmt::print("milliseconds, as median / worst\n");
  for (const std::string& view : options.market.views) {
    MarketFlags flags = options.market;
    flags.views = {view};
    MarketSteps steps(flags);
    Timing timing;
    for (auto i = wire::reach(flags.settings()); i > 0; --i) timing.fill(steps.next());
    for (int i = 0; i < options.versions; ++i) {
      const bool falls = options.crashes && i == kBeforeCrash;
      const std::string bytes = timing.take(falls ? steps.crash(*timing.window()) : steps.next());
      results << bytes.size() << '\n' << bytes;
    }
    timing.print(view);
  }
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  // As in a judge.
  ::mallopt(M_MMAP_THRESHOLD, 4 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 16 << 20);
  ::mallopt(M_MXFAST, 0);
  comove::bench::Options options;
  CLI::App app("Times a step's window, and the figures and names of its groups.");
  options.market.add_to(app);
  app.add_option("--versions", options.versions)->check(CLI::Range(2, 1'000'000));
  app.add_flag("--crash", options.crashes, "The whole market falls in the fourth version");
  app.add_option("--results", options.results, "A file for the results, to compare two builds");
  CLI11_PARSE(app, argc, argv);
  comove::bench::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
