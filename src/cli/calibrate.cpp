#include <iostream>
#include <memory>

#include "base/cores.hpp"
#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/past_flags.hpp"
#include "cli/version_flag.hpp"
#include "replay/calibration.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

/// Each thread holds the pair matrix of one window, so a wide market gets fewer.
constexpr std::uint64_t kPairsAtOnce = 500'000'000;
/// If most windows show no group beyond chance, windows this many times as long are tried too.
constexpr std::uint32_t kStretch = 6;

struct Options {
  PastFlags past;
  std::int64_t from = count(Version::min());
  std::int64_t to = count(Version::max());
  bool json = false;
};

boost::json::object to_json(const Trial& trial) {
  return {{"horizon", trial.horizon},
          {"threshold", trial.threshold_e4 / 1e4},
          {"instruments", trial.instruments},
          {"density", trial.density()},
          {"chance_share", trial.chance_share()},
          {"largest", trial.largest},
          {"chance_largest", trial.chance_largest},
          {"groups_beyond_chance", trial.groups},
          {"members_beyond_chance", trial.members}};
}

void print_json(const Calibration& calibration) {
  boost::json::array trials;
  for (const Trial& trial : calibration.trials) trials.push_back(to_json(trial));
  boost::json::object all{{"window", calibration.length},
                          {"windows", calibration.windows},
                          {"trials", trials},
                          {"recommended", nullptr}};
  if (calibration.recommended) all["recommended"] = to_json(*calibration.recommended);
  std::cout << screen::compact(all) << "\n";
}

/// A cluster has several views, so its commands take a view's kind in other words than `replay`.
std::string cluster_flags(const Trial& trial, std::uint32_t window, const wire::View& view) {
  std::string text = fmt::format("--view {},threshold={},horizon={}", view.name(),
                                 trial.threshold_e4 / 1e4, trial.horizon);
  if (view.emerging()) text += ",emerging";
  // An emerging view has these two unless it is told otherwise.
  const auto add = [&](std::string_view option, bool is_on) {
    if (is_on != view.emerging()) text += fmt::format(",{}{}", option, is_on ? "" : "=false");
  };
  add("market_neutral", view.market_neutral());
  add("robust", view.robust());
  return fmt::format("{}{}{}", text, view.window() != 0 ? ",window=" : " --window ", window);
}

void print_text(const Calibration& calibration, const Window& last) {
  if (calibration.length != last.length()) {
    fmt::print(
        "Most windows of {} steps hold no group that chance does not, so longer ones were tried.\n",
        last.length());
  }
  fmt::print("{} windows of {} steps, each beside the same returns with random signs.\n",
             calibration.windows, calibration.length);
  if (!calibration.trials.empty()) {
    fmt::print(
        "For each horizon, the lowest threshold with a sparse graph and few edges by chance:\n\n"
        "horizon  threshold  density  by chance  largest group  by chance  groups beyond chance\n");
  }
  for (const Trial& trial : calibration.trials) {
    fmt::print("{:7}  {:9.2f}  {:6.2f}%  {:8.1f}%  {:13.1f}  {:9}  {:20.1f}\n", trial.horizon,
               trial.threshold_e4 / 1e4, 100 * trial.density(), 100 * trial.chance_share(),
               trial.largest, trial.chance_largest, trial.groups);
  }
  if (const auto& best = calibration.recommended) {
    fmt::print(
        "\nRecommended: --window {} --threshold {} --horizon {}\n"
        "For `up` and `plan`, this view is: {}\n"
        "Chance alone then gives groups of up to {}, so trust those of {} or more.\n",
        calibration.length, best->threshold_e4 / 1e4, best->horizon,
        cluster_flags(*best, calibration.length, last.view()), best->chance_largest,
        best->chance_largest + 1);
  } else {
    fmt::print("\nNo threshold or horizon shows a group that chance does not.\n");
  }
}

double groups_shown(const Calibration& calibration) {
  return calibration.recommended.value_or(Trial{}).groups;
}

void run(const Options& options) {
  WholeMarket market;
  Calibrator as_asked(market);
  Calibrator longer(market, kStretch);
  WindowPtr last;
  std::uint64_t slots = 1;
  const auto take = [&](const WindowPtr& window) {
    if (window->view().residual()) throw Error("a residual view cannot be calibrated");
    const bool is_wanted = window->version() >= to_version(options.from);
    as_asked.take(window, is_wanted);
    longer.take(window, is_wanted);
    last = window;
    slots = std::max<std::uint64_t>(slots, window->instruments());
  };
  options.past.read(to_version(options.from), to_version(options.to), LogReturns::kStored, take,
                    std::bind_front(&WholeMarket::take, &market));

  const unsigned threads =
      std::clamp<std::uint64_t>(2 * kPairsAtOnce / (slots * slots), 1, count_cores());
  Calibration calibration = as_asked.calibrate(threads);
  if (calibration.windows == 0) {
    const std::string notice = last->notice();
    throw Error("no window of {} steps is full of moves; {}", last->length(),
                notice.empty() ? "give more data, --trading-time or a shorter --window" : notice);
  }
  if (groups_shown(calibration) < 1) {
    Calibration second = longer.calibrate(threads);
    if (groups_shown(second) > groups_shown(calibration)) calibration = std::move(second);
  }
  options.json ? print_json(calibration) : print_text(calibration, *last);
}

}  // namespace

void add_calibrate(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "calibrate", "Recommend a threshold and a horizon for a file or a cluster's log");
  options->past.add_to(command);
  options->past.include_all_returns(Calibrator::kLeadIn);
  // The first two are what it finds. It shuffles returns, which would leave no residuals.
  for (const char* flag : {"--threshold", "--horizon", "--factors", "--residual"})
    command.remove_option(command.get_option(flag));
  command.add_option("--from", options->from, "The first version")->transform(second_or_time());
  command.add_option("--to", options->to, "The last version")->transform(second_or_time());
  command.add_flag("--json", options->json, "Print one JSON object");
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
