// How good and how steady a farm's groups are on a generated market. The searchers and the judge
// take turns on one core with fixed amounts of work, so all but the timings repeat exactly.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <iterator>
#include <map>
#include <string>
#include <vector>

#include "correlation/stripe.hpp"
#include "correlation/tape.hpp"
#include "generator/generator.hpp"
#include "graph/edge_set.hpp"
#include "groups/crossover.hpp"
#include "groups/naming.hpp"
#include "groups/pool.hpp"
#include "groups/result.hpp"
#include "market/stepper.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Work kMillion = 1'000'000;
constexpr int kUnscoredVersions = 3;

struct Options {
  std::string profile = "desk";
  std::uint64_t seed = 1;
  int versions = 60;
  int searchers = 8;
  Work work = 15;
  Work later_work = 0;
  Work reference_work = 0;
  bool share_nothing = false;
  bool restart = false;
  bool forget = false;
};

/// Means, by name.
class Score {
 public:
  void add(const std::string& name, double value) {
    sums_[name].first += value;
    ++sums_[name].second;
  }
  void time(const std::string& name, const auto& action) {
    const auto start = std::chrono::steady_clock::now();
    action();
    add("ms_" + name, to_millis(std::chrono::steady_clock::now() - start));
  }
  void print() const {
    for (const auto& [name, sum] : sums_) fmt::print("{}={:.3f} ", name, sum.first / sum.second);
    fmt::print("\n");
  }

 private:
  std::map<std::string, std::pair<double, int>> sums_;
};

double total_size(const Groups& groups) {
  double total = 0;
  for (const Clique& group : groups) total += group.size();
  return total;
}

class Farm {
 public:
  explicit Farm(const Options& options)
      : options_(options), seeds_(options.seed), judge_(seeds_()) {
    for (int i = 0; i < options.searchers; ++i) searchers_.emplace_back(seeds_());
  }

  void run_version(const Window& window, const Graph& graph, Score& score) {
    const GroupRules rules = GroupRules::of(window.settings());
    const Groups previous = judge_.groups();
    CliquePool pool(graph, rules);
    for (RankedSearch& searcher : searchers_) {
      if (options_.restart) searcher = RankedSearch(seeds_());
      const bool shares = !options_.share_nothing && !options_.restart;
      score.time("begin",
                 [&] { searcher.begin(graph, rules, shares ? previous : searcher.groups()); });
      score.time("search", [&] { searcher.run(options_.work * kMillion); });
      for (const Clique& group : searcher.groups()) pool.add(group);
    }

    judge_.begin(graph, rules, options_.forget ? Groups{} : previous);
    judge_.run(searchers_.empty() ? options_.work * kMillion : 2 * kMillion);
    wire::Result result;
    score.time("judge", [&] {
      judge_.offer(pool.best());
      result = draft_result(window, graph, 0, judge_);
      name_groups(result, result_);
    });
    score_steadiness(result, previous, score);
    result_ = std::move(result);
    score_sizes(graph, rules, score);

    for (RankedSearch& searcher : searchers_) {
      if (!options_.share_nothing) searcher.prefer(judge_.groups());
      searcher.run(options_.later_work * kMillion);
    }
  }

  const wire::Result& result() const { return result_; }

 private:
  void score_steadiness(const wire::Result& result, const Groups& previous, Score& score) const {
    score.add("new_ids", result.next_group_id() - result_.next_group_id());
    for (int now = 0; now < result.groups_size(); ++now) {
      double jaccard = 0;
      for (int then = 0; then < result_.groups_size(); ++then) {
        if (result.groups(now).id() != result_.groups(then).id()) continue;
        const double shared = overlap(judge_.groups()[now], previous[then]);
        jaccard = shared / (judge_.groups()[now].size() + previous[then].size() - shared);
      }
      score.add(now == 0 ? "jaccard_first" : "jaccard_rest", jaccard);
    }
  }

  void score_sizes(const Graph& graph, GroupRules rules, Score& score) const {
    const Groups& groups = judge_.groups();
    score.add("size_first", groups.empty() ? 0 : groups.front().size());
    score.add("size_total", total_size(groups));
    if (options_.reference_work == 0 || groups.empty()) return;
    RankedSearch reference(options_.seed + result_.version(), /*tireless=*/true);
    reference.begin(graph, rules, {});
    reference.run(options_.reference_work * kMillion);
    reference.finish();
    score.add("first_matches", groups.front().size() >= reference.groups().front().size() ? 1 : 0);
    score.add("total_share", total_size(groups) / total_size(reference.groups()));
  }

  Options options_;
  Random seeds_;
  RankedSearch judge_;
  std::vector<RankedSearch> searchers_;
  wire::Result result_;
};

/// A planted clique that is large enough to rank counts as found if a group has most of it.
void score_planted(const generator::PlantedGroup& planted, const wire::Result& result,
                   Score& score) {
  const Version version = to_version(result.version());
  if (version < planted.from || version > planted.to || result.groups().empty()) return;
  if (std::ssize(planted.members) <= result.groups().rbegin()->members_size()) return;
  const bool found = std::ranges::any_of(result.groups(), [&](const wire::Group& group) {
    std::vector<std::string> shared;
    std::ranges::set_intersection(group.members(), planted.members, std::back_inserter(shared));
    return 5 * shared.size() >= 4 * planted.members.size();
  });
  score.add("planted_found", found ? 1 : 0);
}

void run(const Options& options) {
  generator::Profile profile = generator::find_profile(options.profile);
  profile.rate = 0;  // One quote an instrument and second gives the same returns.
  const Version start = to_version(1'800'000'000);
  std::vector<generator::PlantedGroup> planted;
  generator::Generator quotes({.profile = profile,
                               .seed = options.seed,
                               .start = start,
                               .on_planted = [&](const auto& group) { planted.push_back(group); }});
  wire::Settings settings = wire::default_settings();
  settings.mutable_views(0)->set_threshold_e4(generator::kThreshold * 10'000);
  SourceStepper steps(quotes, settings);
  Tape tape;
  Stripe stripe;
  Graph graph;
  Farm farm(options);
  Score score;
  for (int done = -kUnscoredVersions; done < options.versions;) {
    tape.push(*steps.next());
    const WindowPtr window = tape.windows().front();
    if (window->version() <= start) continue;
    graph.grow(window->instruments());
    apply_edge_set(stripe.advance(window), graph);
    if (done++ == 0) score = {};
    farm.run_version(*window, graph, score);
    for (const auto& group : planted) score_planted(group, farm.result(), score);
  }
  score.print();
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  comove::Options options;
  CLI::App app("Measures the size and steadiness of a farm's groups.");
  app.add_option("--profile", options.profile, "The generator's profile");
  app.add_option("--seed", options.seed);
  app.add_option("--versions", options.versions);
  app.add_option("--searchers", options.searchers);
  app.add_option("--work", options.work, "A searcher's work before it reports, in millions");
  app.add_option("--later-work", options.later_work, "Its work between versions, in millions");
  app.add_option("--reference-work", options.reference_work, "Compare with one search this long");
  app.add_flag("--share-nothing", options.share_nothing,
               "Searchers never see the published groups");
  app.add_flag("--restart", options.restart, "Searchers start each version afresh");
  app.add_flag("--forget", options.forget, "Ties do not go to the previous groups");
  CLI11_PARSE(app, argc, argv);
  comove::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
