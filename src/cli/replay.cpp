#include <algorithm>
#include <deque>
#include <iostream>
#include <memory>
#include <optional>
#include <utility>

#include "base/cores.hpp"
#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/export_events.hpp"
#include "cli/past_flags.hpp"
#include "cli/rule_trial.hpp"
#include "cli/version_flag.hpp"
#include "documents/documents.hpp"
#include "events/detector.hpp"
#include "events/recent.hpp"
#include "replay/pipeline.hpp"
#include "screen/text.hpp"

namespace comove::cli {
namespace {

/// So many results before the first that is printed are worked out for the sake of its events.
constexpr std::size_t kLeadIn = events::kEventLookbackSteps + 1;

struct Options {
  PastFlags past;
  std::int64_t from = count(Version::min());
  std::int64_t to = count(Version::max());
  bool json = false;
  bool events = false;
  std::string rule;
  std::string books;
  bool stored_returns = false;
  double effort = 1;
  // Beyond a few threads, the search is the slowest stage.
  Pipeline::Options pipeline{.threads = std::clamp(count_cores(), 1U, 8U)};
};

/// Prints each result with its events, as a live stream would have them, or the events or alerts
/// alone.
class Printer {
 public:
  explicit Printer(Options& options) : options_(options) {
    if (options.rule.empty()) return;
    trial_.emplace(options.rule, options.books);
    const auto take = [this](const auto& step_or_tape) { trial_->take(step_or_tape); };
    options.past.show_market(take, take);
  }

  /// The first result is not the view's first, so some after it cannot tell their events.
  void begin_after(std::int64_t version) { first_follows_ = version; }

  /// The last result that was printed without its events, or 0.
  std::int64_t last_unknown() const { return last_unknown_; }

  void finish() const {
    if (trial_) trial_->warn_of_silence();
  }

  void print(wire::Result result) {
    if (result.follows() == 0) result.set_follows(first_follows_);
    // A replayed result states its own `groups` and `min_size`, so only the step is needed here.
    wire::Settings settings;
    settings.set_step_s(result.step_s());
    const documents::KnownEvents& events = recent_.add(result, settings).events;
    if (result.version() < options_.from) return;
    if (!events) last_unknown_ = result.version();
    if (trial_) {
      std::cout << trial_->check(result, events.value_or(std::vector<events::Event>{}),
                                 options_.json);
    } else if (!options_.events) {
      const std::string json = documents::result_json(result, events);
      std::cout << (options_.json ? json + "\n" : screen::to_text(screen::decode(json)));
    } else if (events) {
      for (const events::Event& event : *events) {
        std::cout << event_line(event, result.view(), options_.json);
      }
    }
    if (!std::cout.flush()) throw Error("cannot write to standard output");
  }

 private:
  const Options& options_;
  std::optional<RuleTrial> trial_;
  events::Recent recent_{kLeadIn};
  std::int64_t first_follows_ = 0;
  std::int64_t last_unknown_ = 0;
};

void run(Options options) {
  if (options.events && options.past.reads_cluster()) {
    fmt::print(stderr,
               "comove: a replay searches anew, so its events may differ from those that the "
               "cluster recorded; `comove export events` gives those\n");
  }
  options.pipeline.budget = static_cast<Work>(options.effort * Round::kBudgetAlone);
  options.pipeline.from = to_version(options.from);
  // A few stray rows can raise a notice too, and so can a thin start. So it is repeated only if
  // most versions have one, the last among them.
  std::string notice;
  std::int64_t majority = 0;
  Printer printer(options);
  Pipeline pipeline(options.pipeline, [&](const wire::Result& result) {
    printer.print(result);
    if (result.version() < options.from) return;
    notice = result.notice();
    majority += result.notice().empty() ? -1 : 1;
  });
  const bool has_from = options.from != count(Version::min());
  if (has_from) options.past.lead_in(kLeadIn);
  std::deque<WindowPtr> due;
  bool has_begun = !has_from;
  std::optional<std::int64_t> before_first;
  const auto take = [&](const WindowPtr& window) {
    if (!before_first) before_first = window->step().previous();
    if (count(window->version()) < options.from) {
      if (!window->is_closed()) due.push_back(window);
      if (due.size() > kLeadIn) due.pop_front();
      return;
    }
    due.push_back(window);
    if (!std::exchange(has_begun, true) && due.size() <= kLeadIn) {
      printer.begin_after(*before_first);
    }
    for (; !due.empty(); due.pop_front()) pipeline.push(due.front());
  };
  options.past.read(to_version(options.from), to_version(options.to),
                    options.stored_returns ? LogReturns::kStored : LogReturns::kRecomputed, take);
  pipeline.finish();
  printer.finish();
  if (options.events && printer.last_unknown() != 0) {
    fmt::print(stderr,
               "comove: events up to version {} may be lacking: the windows before are gone\n",
               printer.last_unknown());
  }
  if (majority > 0 && !notice.empty()) fmt::print(stderr, "comove: {}\n", notice);
}

}  // namespace

void add_replay(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("replay", "Find the groups in a file or a cluster's log, at full speed");
  options->past.add_to(command);
  options->past.add_list_to(command);
  command.add_option("--from", options->from, "The first version")->transform(second_or_time());
  command.add_option("--to", options->to, "The last version")->transform(second_or_time());
  command.add_flag("--json", options->json, "One JSON object a version");
  command.add_flag("--events", options->events,
                   "Print only the groups that form, grow and break up");
  command.add_option("--rule", options->rule, "Print only the alerts that this rule would raise")
      ->type_name("JSON")
      ->excludes("--events");
  command
      .add_option("--books,--book", options->books,
                  "Try it on each book of a book,symbol,value file")
      ->type_name("FILE")
      ->needs("--rule");
  command
      .add_flag("--stored-returns", options->stored_returns,
                "Start from the returns in the log's seals, not from its quotes")
      ->needs("--cluster");
  command.add_option("--effort", options->effort, "Search this many times as long [1]")
      ->check(CLI::Range(0.01, 10'000.0));
  command.add_option("--seed", options->pipeline.seed, "The search's seed [1]");
  command.add_option("--threads", options->pipeline.threads, "Threads for each of the two stages")
      ->check(CLI::Range(1, 256));
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
