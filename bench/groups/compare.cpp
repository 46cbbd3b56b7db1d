// How good and how steady a farm's groups are on a generated market. The searchers and the judge
// take turns on one core with fixed amounts of work, so all but the timings repeat exactly.
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <ranges>

#include "base/error.hpp"
#include "cpu_time.hpp"
#include "design.hpp"
#include "groups/team.hpp"
#include "round/drafter.hpp"
#include "score.hpp"

namespace comove::bench {
namespace {

/// Work is in millions.
struct Options {
  std::string profile = "desk";
  std::uint64_t seed = 1;
  std::uint32_t planted = 0;
  int unscored = 5;
  int versions = 60;
  std::vector<std::string> designs{"standard"};
  std::vector<std::size_t> searchers{8};
  std::vector<double> work{50};
  double later_work = 0;
  double judge_work = 3;
  bool tireless = false;
  int check_every = 0;
  Reference reference;
};

/// As in Round.
constexpr Work kColdStart = 8;

Work millions(double work) { return static_cast<Work>(work * 1e6); }

class Farm {
 public:
  Farm(const Options& options, const Designs& designs, const std::string& design,
       std::size_t searchers, double work)
      : options_(options),
        label_{{"profile", options.profile},
               {"seed", options.seed},
               {"design", design},
               {"searchers", searchers},
               {"work", work}},
        searchers_(searchers),
        work_(millions(work)),
        design_(designs.at(design)({searchers, mix(options.seed), options.tireless})),
        judge_(options.seed, Crew::alone()) {}

  void publish(const Market& market) {
    const Graph& graph = market.graph();
    const GroupRules rules = GroupRules::of(market.window().settings());
    before_ = std::move(now_);
    const Work work = millions(options_.judge_work) * (before_.groups.empty() ? kColdStart : 1);
    if (design_->is_awaited()) {
      judge_.search(graph, rules, before_.groups, 0);
      hear_farm({graph, rules, before_.groups, work_});
    } else {
      score_.mean("judge_ms", cpu_ms([&] { judge_.search(graph, rules, before_.groups, work); }));
    }
    score_.mean("describe_ms", cpu_ms([&] {
                  const bool complete = judge_.finish();
                  now_.result = Drafter().draft(market.shared_window(),
                                                std::make_shared<wire::Result>(before_.result),
                                                {judge_.groups(), complete});
                }));
    now_.groups = judge_.groups();
    if (!design_->is_awaited()) hear_farm({graph, rules, now_.groups, work_});
  }

  /// `cliques` has the largest known within each plant.
  void score(const std::vector<Plant>& plants, const Groups& cliques, std::size_t best_first) {
    score_.add_steadiness(before_, now_);
    std::size_t total = 0;
    for (const Clique& group : now_.groups) total += group.size();
    score_.mean("size_first", first_size());
    score_.mean("size_total", total);
    score_.mean("first_is_best", first_size() == best_first ? 1 : 0);
    plant_missing_ = false;
    for (std::size_t i = 0; i < plants.size(); ++i) {
      plant_missing_ |= score_.add_plant(plants[i], cliques[i], now_);
    }
  }

  void check(const Graph& graph, const Groups& planted) {
    score_.add_checks(check_ranks(graph, now_.groups, planted, options_.reference));
  }

  /// A tireless farm's search between versions is costly to simulate, and is left out at the
  /// versions where it has no planted group to find.
  void go_on() {
    if (options_.later_work == 0 || (options_.tireless && !plant_missing_)) return;
    const double ms = cpu_ms([&] { design_->go_on(millions(options_.later_work)); });
    if (searchers_ > 0) score_.mean("later_ms", ms / searchers_);
  }

  std::size_t first_size() const { return now_.groups.empty() ? 0 : now_.groups.front().size(); }
  void forget_score() { score_ = {}; }

  void print() const {
    boost::json::object line = label_;
    for (const auto& figure : score_.to_json()) line[figure.key()] = figure.value();
    fmt::print("{}\n", boost::json::serialize(line));
  }

 private:
  void hear_farm(const Round& round) {
    CliquePool pool(round.graph, round.rules);
    const double search_ms = cpu_ms([&] { design_->report(round, pool); });
    if (searchers_ > 0) score_.mean("searcher_ms", search_ms / searchers_);
    judge_.offer(pool.best());
  }

  const Options& options_;
  boost::json::object label_;
  std::size_t searchers_;
  Work work_;
  std::unique_ptr<Design> design_;
  Team judge_;
  Published before_;
  Published now_;
  bool plant_missing_ = false;
  Score score_;
};

void run_version(const Market& market, std::vector<Farm>& farms, bool checked) {
  const std::vector<Plant> plants = market.plants();
  Groups cliques;
  for (const Plant& plant : plants) cliques.push_back(clique_within(market.graph(), plant.members));
  std::size_t best_first = 0;
  for (Farm& farm : farms) {
    farm.publish(market);
    best_first = std::max(best_first, farm.first_size());
  }
  for (Farm& farm : farms) {
    farm.score(plants, cliques, best_first);
    if (checked) farm.check(market.graph(), cliques);
    farm.go_on();
  }
}

void run(const Options& options, const Designs& designs) {
  std::vector<Farm> farms;
  for (const std::string& design : options.designs) {
    for (const std::size_t searchers : options.searchers) {
      for (const double work : options.work) {
        farms.emplace_back(options, designs, design, searchers, work);
      }
    }
  }
  Market market(options.profile, options.seed, options.planted);
  for (int done = -options.unscored; done < options.versions; ++done) {
    if (done == 0) std::ranges::for_each(farms, &Farm::forget_score);
    market.advance();
    run_version(market, farms,
                done >= 0 && options.check_every > 0 && done % options.check_every == 0);
  }
  std::ranges::for_each(farms, &Farm::print);
}

}  // namespace

int compare_designs(int argc, char** argv, Designs others) try {
  others.emplace("standard", make<Standard>);
  Options options;
  CLI::App app("Simulates a farm for each design, size and budget, on the same graphs.");
  app.option_defaults()->always_capture_default();
  app.add_option("--profile", options.profile, "The generator's profile");
  app.add_option("--seed", options.seed);
  app.add_option("--planted", options.planted, "Another size for the planted groups");
  app.add_option("--unscored", options.unscored, "Versions to run before scoring");
  app.add_option("--versions", options.versions);
  app.add_option("--design", options.designs)->check(CLI::IsMember(others));
  app.add_option("--searchers", options.searchers, "With 0, the judge is alone");
  app.add_option("--work", options.work, "A searcher's work before it reports, in millions");
  app.add_option("--later-work", options.later_work, "Its work after the report, at most");
  app.add_option("--judge-work", options.judge_work, "The work of each of the judge's searches");
  app.add_flag("--tireless", options.tireless, "Searchers never rest, as with search_duty = 1");
  app.add_option("--check-every", options.check_every, "Compare these versions with the reference");
  options.reference.add_options(app);
  CLI11_PARSE(app, argc, argv);
  run(options, others);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

}  // namespace comove::bench
