// Times a judge's choice of groups before and after the close, on one market and with no farm. Each
// answer is checked in the whole graph. Its sizes are set beside those of a judge that waits for
// that graph, and of a search of it that is 100 times as long and starts from both answers.
#include <fmt/ranges.h>
#include <hwy/targets.h>

#include <map>
#include <ranges>

#include "arena/chooser.hpp"
#include "base/error.hpp"
#include "correlation/market_steps.hpp"
#include "farm/schedule.hpp"
#include "files/quote_file.hpp"
#include "groups/crossover.hpp"
#include "measure/stripe.hpp"
#include "round/graph_copy.hpp"
#include "search/cliques.hpp"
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
  bool rings_only = false;
  bool unprepared = false;
  bool avx2 = false;
  bool verbose = false;
};

/// Versions before those that count, in which the searches find their feet.
constexpr int kWarmUp = 5;

std::vector<std::size_t> sizes_of(const Groups& groups) {
  std::vector<std::size_t> sizes;
  for (const Clique& group : groups) sizes.push_back(group.size());
  return sizes;
}

std::size_t first_of(const Groups& groups) { return groups.empty() ? 0 : groups.front().size(); }

double total_of(const Groups& groups) {
  const std::vector<std::size_t> sizes = sizes_of(groups);
  return std::reduce(sizes.begin(), sizes.end(), 1e-9);
}

/// Of this thread, which other programs on its core do not add to.
double thread_ms(const auto& work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e3 * static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e6;
  };
  const double start = now();
  work();
  return now() - start;
}

void check(const Graph& graph, const Groups& groups) {
  invariant(std::ranges::is_sorted(sizes_of(groups), std::greater{}), "the largest is first");
  VertexSet left = VertexSet::all(graph);
  for (const Clique& group : groups) {
    invariant(std::ranges::all_of(group, [&](Vertex v) { return left.contains(v); }), "disjoint");
    invariant(graph.is_clique(group), "a group is a clique");
    invariant(extend_clique(graph, left, group) == group, "a group is maximal");
    left.erase(group);
  }
}

/// One way's groups, version after version.
struct Record {
  Groups groups;
  /// For each version, how many members were not in the previous group that had most of theirs.
  std::vector<double> newcomers;
  /// For each sampled one, against the best that any search found.
  std::vector<double> shortfalls;
  std::vector<double> shares;

  void take(Groups next, bool counts) {
    double stayed = 0;
    for (const Clique& group : next) {
      std::size_t most = 0;
      for (const Clique& old : groups) most = std::max(most, overlap(group, old));
      stayed += static_cast<double>(most);
    }
    if (counts) newcomers.push_back(total_of(next) - stayed);
    groups = std::move(next);
  }

  void print(std::string_view name) const {
    if (shares.empty()) return;
    const auto mean = [](const std::vector<double>& values) {
      return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
    };
    fmt::print(
        "{:12} first group {} of {}, short by {} at most; total size {:.2f}%, least {:.2f}%; "
        "{:.1f} newcomers a version\n",
        name, std::ranges::count(shortfalls, 0), shares.size(), std::ranges::max(shortfalls),
        100 * mean(shares), 100 * std::ranges::min(shares), mean(newcomers));
  }
};

class Comparison {
 public:
  explicit Comparison(const Options& options)
      : options_(options),
        tuning_{.search_budget = std::chrono::duration_cast<Duration>(options.budget_ms * 1ms)},
        crew_(options.threads),
        stripe_({}, crew_),
        copy_(1, crew_),
        chooser_(1, Crew::alone(),
                 options.rings_only ? ArenaLimits{.most_products = 0} : ArenaLimits{}),
        rear_(2, crew_),
        waiting_(3, crew_) {}

  void take(const WindowPtr& window, int version);
  void print() const;

 private:
  void score(const Graph& graph, GroupRules rules);

  const Options& options_;
  Tuning tuning_;
  Crew crew_;
  Stripe stripe_;
  GraphCopy copy_;
  Chooser chooser_;
  Team rear_;
  Team waiting_;
  Record early_;
  Record awaited_;
  std::map<std::string, std::vector<double>> series_;
};

void Comparison::take(const WindowPtr& window, int version) {
  const auto note = [&](const std::string& name, double value) {
    if (version >= 0) series_[name].push_back(value);
  };
  const GroupRules rules = GroupRules::of(window->settings());
  const Work work = early_work(tuning_, window->instruments());
  const Work rear_work = judge_work({}, window->instruments());
  Chooser::Hints hints{early_.groups, rear_.groups()};
  Chooser::Choice choice;
  const double after_ms = thread_ms([&] { choice = chooser_.choose(window, hints, work); });
  if (version == -kWarmUp) series_["first version, ms"].push_back(after_ms);
  note("after the close, ms", after_ms);
  note("slots searched", static_cast<double>(choice.searched));

  wire::GraphUpdate update;
  add_part(update, stripe_.advance(window));
  while (stripe_.prepare()) {
  }
  copy_.apply(update);
  const Graph& graph = copy_.graph();
  check(graph, choice.groups);
  early_.take(std::move(choice.groups), version >= 0);
  rear_.search(graph, {rules.groups + kSpareGroups, rules.min_size}, early_.groups, rear_work);
  waiting_.search(graph, rules, awaited_.groups,
                  Team::allow_for_cold_start(rear_work, awaited_.groups));
  awaited_.take(waiting_.groups(), version >= 0);
  if (options_.verbose) {
    fmt::print("{:4} {:6.2f} ms {}\n        awaited {}\n", version, after_ms,
               sizes_of(early_.groups), sizes_of(awaited_.groups));
  }
  if (version >= 0 && (version + 1) % options_.sample_every == 0) score(graph, rules);

  if (options_.unprepared) return;
  hints = {early_.groups, rear_.groups()};
  note("before the close, ms", thread_ms([&] { chooser_.prepare(window, hints, work); }));
}

void Comparison::score(const Graph& graph, GroupRules rules) {
  Team longest(4, crew_);
  longest.search(graph, rules, early_.groups, 100 * judge_work({}, graph.size()),
                 {.leads = awaited_.groups});
  const std::array all{longest.groups(), early_.groups, awaited_.groups};
  const std::size_t first = std::ranges::max(all | std::views::transform(first_of));
  const double total = std::ranges::max(all | std::views::transform(total_of));
  for (Record* record : {&early_, &awaited_}) {
    record->shortfalls.push_back(static_cast<double>(first - first_of(record->groups)));
    record->shares.push_back(total_of(record->groups) / total);
  }
  series_["first group"].push_back(static_cast<double>(first));
  if (options_.verbose) fmt::print("        longest {}\n", sizes_of(longest.groups()));
}

void Comparison::print() const {
  for (const auto& [name, values] : series_) {
    fmt::print("{:22} p50 {:8.2f}  p90 {:8.2f}  p99 {:8.2f}  worst {:8.2f}\n", name,
               quantile(values, 0.5), quantile(values, 0.9), quantile(values, 0.99),
               quantile(values, 1));
  }
  early_.print("early");
  awaited_.print("whole graph");
}

void run(const Options& options) {
  if (options.avx2) hwy::SetSupportedTargetsForTest(HWY_AVX2);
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
  for (int i = -filling - kWarmUp; i < options.versions; ++i) {
    std::optional<wire::Step> step = recorded ? recorded->next() : generated->next();
    if (!step) break;
    *step->mutable_settings() = settings;
    if (i >= -kWarmUp) flush_caches();
    tape.push(*step);
    if (i >= -kWarmUp) comparison.take(tape.windows().front(), i);
  }
  comparison.print();
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  comove::bench::Options options;
  CLI::App app("Chooses the first view's groups as a judge does, and from whole graphs.");
  options.market.add_to(app);
  app.add_option("--file", options.file, "Recorded quotes, in place of a profile");
  app.add_option("--step", options.step_s);
  app.add_option("--threshold", options.threshold);
  app.add_option("--versions", options.versions)->check(CLI::Range(2, 1'000'000));
  app.add_option("--sample-every", options.sample_every, "Versions between two long searches");
  app.add_flag("--crash", options.market.crashes, "As for comove gen");
  app.add_option("--skip", options.skip, "Versions to pass over at the start");
  app.add_option("--threads", options.threads, "For the whole graph. The judge has one");
  app.add_option("--budget-ms", options.budget_ms, "As search_budget_ms, for the early groups");
  app.add_flag("--rings-only", options.rings_only, "Even where small groups call for all pairs");
  app.add_flag("--unprepared", options.unprepared, "Do nothing before the close");
  app.add_flag("--avx2", options.avx2, "Use nothing wider");
  app.add_flag("--verbose", options.verbose, "Print each version");
  CLI11_PARSE(app, argc, argv);
  comove::bench::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
