// Sets a judge's two ways to a version's groups side by side, on one market and with no farm: from
// an arena, and from the whole graph. It prints their times, and their sizes against a long search.
#include <fmt/ranges.h>

#include <map>
#include <ranges>

#include "base/error.hpp"
#include "correlation/market_steps.hpp"
#include "farm/schedule.hpp"
#include "files/quote_file.hpp"
#include "groups/naming.hpp"
#include "measure/stripe.hpp"
#include "round/early_round.hpp"
#include "round/round.hpp"
#include "view/tape.hpp"

namespace comove::bench {
namespace {

struct Options {
  MarketFlags market;
  std::string file;
  std::uint32_t step_s = 1;
  std::optional<double> threshold;
  int versions = 40;
  int skip = 0;
  int sample_every = 10;
  unsigned threads = 4;
  double budget_ms = 3;
  bool arenas_only = false;
  bool verbose = false;
};

std::vector<int> sizes_of(const wire::Result& result) {
  std::vector<int> sizes;
  for (const wire::Group& group : result.groups()) sizes.push_back(group.members_size());
  return sizes;
}

/// How one way's groups compare with the best that any search found.
struct Quality {
  int first_matched = 0;
  std::vector<double> shares;

  void add(const wire::Result& result, std::span<const wire::Result* const> all) {
    const auto first = [](const wire::Result* r) {
      return r->groups().empty() ? 0 : sizes_of(*r)[0];
    };
    const auto total = [](const wire::Result* r) {
      const std::vector<int> sizes = sizes_of(*r);
      return std::reduce(sizes.begin(), sizes.end(), 1e-9);
    };
    first_matched += first(&result) == std::ranges::max(all | std::views::transform(first)) ? 1 : 0;
    shares.push_back(total(&result) / std::ranges::max(all | std::views::transform(total)));
  }

  void print(std::string_view name) const {
    if (shares.empty()) return;
    fmt::print("{}: first group {} of {}, total size {:.2f}% / least {:.2f}%\n", name,
               first_matched, shares.size(),
               100 * std::reduce(shares.begin(), shares.end()) / std::ssize(shares),
               100 * std::ranges::min(shares));
  }
};

class Comparison {
 public:
  explicit Comparison(const Options& options)
      : options_(options),
        tuning_{.search_budget = std::chrono::duration_cast<Duration>(options.budget_ms * 1ms)},
        limits_(options.arenas_only ? ArenaLimits{.cheap_products = 0, .most_products = 0}
                                    : ArenaLimits{}),
        crew_(options.threads),
        stripe_({}, crew_),
        early_(1, early_statistics_, crew_, limits_),
        rear_(1, 2, crew_),
        awaited_(1, 3, crew_) {}

  void take(const WindowPtr& window, bool is_sampled);
  void print() const;

 private:
  wire::Result search_long(const WindowPtr& window);

  const Options& options_;
  Tuning tuning_;
  ArenaLimits limits_;
  Crew crew_;
  Stripe stripe_;
  MovingStatistics early_statistics_;
  MovingStatistics awaited_statistics_;
  EarlyRound early_;
  Round rear_;
  Round awaited_;
  ResultPtr last_early_ = std::make_shared<wire::Result>();
  wire::Result last_awaited_;
  std::map<std::string, std::vector<double>> series_;
  std::map<Way, int> ways_;
  Quality early_quality_;
  Quality awaited_quality_;
};

void Comparison::take(const WindowPtr& window, bool is_sampled) {
  const Vertex slots = window->instruments();
  ++ways_[way_after(*last_early_, *window)];
  wire::Result early;
  flush_caches();
  const std::clock_t before = std::clock();
  const double early_ms = time_ms([&] {
    early = early_.decide(window, last_early_, rear_.leads(), early_work(tuning_, slots));
  });
  const double early_cpu_ms = 1e3 * static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
  name_groups(early, *last_early_);
  last_early_ = std::make_shared<wire::Result>(early);

  wire::GraphUpdate update;
  const double graph_ms = time_ms([&] { add_part(update, stripe_.advance(window)); });
  while (stripe_.prepare()) {
  }
  const double rear_ms = time_ms([&] {
    rear_.move_to(window, update, early);
    invariant(rear_.check(early).disputed().empty(), "early groups hold in the whole graph");
    rear_.survey(judge_work(tuning_, slots));
  });
  const double prepare_ms = time_ms([&] { early_.prepare(window, last_early_, rear_.leads()); });
  const double awaited_ms = time_ms([&] {
    awaited_.move_to(window, update, last_awaited_);
    last_awaited_ = awaited_.decide(judge_work({}, slots), awaited_statistics_);
  });

  if (options_.verbose) {
    fmt::print("{:.1f} ms, {} slots: {}\n{:.1f} + {:.1f} ms, {} edges: {}\n", early_ms,
               early_.searched(), sizes_of(early), graph_ms, awaited_ms, last_awaited_.edges(),
               sizes_of(last_awaited_));
  }
  series_["early, ms"].push_back(early_ms);
  series_["early, ms of processor time"].push_back(early_cpu_ms);
  series_["early, slots searched"].push_back(static_cast<double>(early_.searched()));
  series_["preparing, ms"].push_back(prepare_ms);
  series_["check and survey, ms"].push_back(rear_ms);
  series_["whole graph, ms"].push_back(graph_ms);
  series_["choice from it, ms"].push_back(awaited_ms);
  if (!is_sampled) return;
  const wire::Result reference = search_long(window);
  const wire::Result* const all[] = {&early, &last_awaited_, &reference};
  early_quality_.add(early, all);
  awaited_quality_.add(last_awaited_, all);
}

/// From nothing, with 100 times a judge's work. A cold start does 8 times what it is given.
wire::Result Comparison::search_long(const WindowPtr& window) {
  Round round(1, 4, crew_);
  wire::GraphUpdate snapshot;
  add_part(snapshot, stripe_.snapshot());
  round.move_to(window, snapshot, {});
  MovingStatistics statistics;
  return round.decide(judge_work({}, window->instruments()) * 100 / 8, statistics);
}

void Comparison::print() const {
  for (const auto& [name, values] : series_) {
    fmt::print("{}: p50 {:.1f}, p90 {:.1f}, first {:.1f}, worst after it {:.1f}\n", name,
               quantile(values, 0.5), quantile(values, 0.9), values.front(),
               quantile({values.begin() + 1, values.end()}, 1));
  }
  const auto times = [&](Way way) { return ways_.contains(way) ? ways_.at(way) : 0; };
  fmt::print("a judge would take all pairs {} times, an arena {}, and the graph {}\n",
             times(Way::kAllPairs), times(Way::kArena), times(Way::kAwaitGraph));
  early_quality_.print("early");
  awaited_quality_.print("awaited");
}

void run(const Options& options) {
  wire::Settings settings = options.market.settings();
  settings.set_step_s(options.step_s);
  if (options.threshold)
    settings.mutable_views(0)->set_threshold_e4(std::lround(*options.threshold * 1e4));
  std::unique_ptr<QuoteSource> file;
  std::optional<SourceStepper> recorded;
  std::optional<MarketSteps> generated;
  if (options.file.empty()) {
    generated.emplace(options.market);
  } else {
    settings.set_trading_time(true);
    file = open_quote_file(options.file);
    recorded.emplace(*file, settings);
  }

  Tape tape;
  Comparison comparison(options);
  const int filling = static_cast<int>(wire::reach(settings)) + options.skip;
  for (int i = -filling; i < options.versions; ++i) {
    std::optional<wire::Step> step = recorded ? recorded->next() : generated->next();
    if (!step) break;
    *step->mutable_settings() = settings;
    tape.push(*step);
    if (i >= 0) comparison.take(tape.windows().front(), (i + 1) % options.sample_every == 0);
  }
  comparison.print();
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  comove::bench::Options options;
  CLI::App app("Chooses the first view's groups from arenas and from whole graphs.");
  options.market.add_to(app);
  app.add_option("--file", options.file, "Recorded quotes, in place of a profile");
  app.add_option("--step", options.step_s);
  app.add_option("--threshold", options.threshold);
  app.add_option("--versions", options.versions)->check(CLI::Range(2, 1'000'000));
  app.add_option("--sample-every", options.sample_every, "Versions between two long searches");
  app.add_flag("--crash", options.market.crashes, "As for comove gen");
  app.add_option("--skip", options.skip, "Versions to pass over at the start");
  app.add_option("--threads", options.threads);
  app.add_option("--budget-ms", options.budget_ms, "As search_budget_ms, for the early groups");
  app.add_flag("--arenas-only", options.arenas_only, "Even where a judge would take all pairs");
  app.add_flag("--verbose", options.verbose, "Print each version");
  CLI11_PARSE(app, argc, argv);
  comove::bench::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
