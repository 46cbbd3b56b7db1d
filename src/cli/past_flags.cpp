#include "cli/past_flags.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "cli/factors_file.hpp"
#include "cli/read_flags.hpp"
#include "cli/saved_text.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "files/lists/symbol_list.hpp"
#include "wire/list_reach.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove::cli {
namespace {

constexpr const char* kSettingsGroup = "Settings (a log has its own)";

/// A list that trades for four hours in a market that never closes still fills its window.
constexpr std::uint32_t kReachOverNights = 6;

std::vector<std::string> market_of(const Cluster& cluster) {
  SystemEnv env{cluster.credentials};
  Archive archive{env, cluster, "replay"};
  const wire::Summary summary = read_summary(env, archive);
  return {summary.symbols().begin(), summary.symbols().end()};
}

}  // namespace

void PastFlags::add_to(CLI::App& command) {
  CLI::Option* file = command.add_option("file", file_, "A file, archive or folder of quotes");
  CLI::Option* cluster =
      command.add_option("--cluster", cluster_, "Read this running cluster's log instead")
          ->excludes(file);
  command.add_option("--view", selection_.view, "One of that log's views [the first]")
      ->type_name("NAME")
      ->needs(cluster);

  const auto setting = [&](const std::string& flag, auto& value, const std::string& help) {
    return command.add_option(flag, value, help)->group(kSettingsGroup);
  };
  setting("--threshold", threshold_, "The correlation that makes an edge [0.5]")->type_name("X");
  const auto switch_on = [&](const std::string& flag, std::optional<bool>& value,
                             const std::string& help) {
    command
        .add_flag_function(
            flag, [&value](std::int64_t given) { value = given > 0; }, help)
        ->group(kSettingsGroup);
  };
  switch_on("--market-neutral,!--no-market-neutral", selection_.market_neutral,
            "Remove the common market move");
  switch_on("--robust,!--no-robust", selection_.robust,
            "Cap each instrument's returns at a few typical moves");
  switch_on("--emerging", selection_.emerging,
            fmt::format("Only new links; brings --window {} --threshold {} and the two above",
                        wire::kEmergingWindow, wire::kEmergingThresholdE4 / 1e4));
  switch_on("--residual", selection_.residual,
            "Links of either sign in what common factors leave; brings a window and a threshold");
  setting("--factors", factors_file_, "Your own factors for that, in place of fitted ones")
      ->type_name("FILE")
      ->needs("--residual");
  switch_on(
      "--trading-time,!--no-trading-time", selection_.trading_time,
      "Leave steps in which the market is closed out of the window [on if the step is a day]");
  setting("--horizon", selection_.horizon, "Steps in one overlapping return [1]");
  setting("--window", selection_.window, "Steps in a window [300]");
  setting("--min-moves", selection_.min_moves, "Price moves needed in a window [20]");
  setting("--groups", selection_.groups, "The most groups in a result [10]");
  setting("--min-size", selection_.min_size, "The fewest members in a group [3]");
  // These decide where a log was sealed, or the returns that its seals hold.
  setting("--step", step_s_, "Seconds between versions [1]")->excludes(cluster);
  setting("--max-gap", max_gap_, "Steps after which a price is too old [10; 15 if daily]")
      ->excludes(cluster);
  setting("--max-spread", max_spread_, "The widest usable spread, of the mid [0.1]")
      ->type_name("X")
      ->excludes(cluster);
  add_read_flags(command, read_options_);
}

void PastFlags::add_list_to(CLI::App& command) {
  command.add_option("--symbols", symbols_, "Look at these alone, as a list view does")
      ->type_name("A,B,...")
      ->allow_extra_args(false);
  command.add_option("--symbols-file", symbols_files_, "The same for the list in a file")
      ->check(CLI::ExistingFile)
      ->allow_extra_args(false);
  command.add_option("--column", column_, "That list's column: a heading, or a number from 1");
}

std::vector<std::string> PastFlags::list(std::span<const std::string> market) const {
  std::vector<std::string> texts = symbols_;
  for (const std::string& file : symbols_files_) texts.push_back(read_saved_text(file));
  std::set<std::string> symbols;
  for (const std::string& text : texts)
    symbols.merge(parse_symbol_list(text, market, column_).symbols);
  if (symbols.empty() || symbols.size() > lists::kMaxSymbols) {
    throw Error("a list has 1 to {} symbols, and this one has {}", lists::kMaxSymbols,
                symbols.size());
  }
  return {symbols.begin(), symbols.end()};
}

void PastFlags::read(Version from, Version to, LogReturns returns, const EachWindow& each,
                     decltype(Selection::on_market) on_market) const {
  if (file_.empty() && cluster_.empty()) throw Error("name a file of quotes, or give --cluster");
  if (from > to) throw Error("--from {} is after --to {}", count(from), count(to));
  Selection selection = selection_;
  selection.from = from;
  selection.to = to;
  selection.on_market = std::move(on_market);
  if (threshold_) selection.threshold_e4 = wire::parse_fraction("--threshold", *threshold_);
  std::optional<wire::FactorTable> table;
  if (!factors_file_.empty()) table = read_factors_file(factors_file_);
  if (table) selection.factors = table->SerializeAsString();
  if (selection.residual && selection.factors.empty()) selection.recalls_past = true;
  if (!cluster_.empty()) {
    const Cluster cluster = load_cluster(cluster_);
    if (table) require_match(*table, market_of(cluster));
    if (has_list()) selection.symbols = list(market_of(cluster));
    return read_windows(cluster, returns, selection, each);
  }

  wire::Settings settings = selection.applied_to(file_settings());
  if (has_list() && settings.trading_time()) {
    settings.set_list_reach(std::min(kReachOverNights * wire::reach(settings), wire::kMaxReach));
  }
  // Rules on gains look as far back as the reach, so it is at least that of a cluster.
  if (selection.recalls_past) {
    settings.set_list_reach(std::max(settings.list_reach(), wire::default_list_reach(settings)));
  }
  ReadOptions options = read_options_;
  options.takes_splits = true;
  fit_to(options, settings);
  const auto quotes = open_quote_file(file_, options);
  if (table && !options.in_order) require_match(*table, quotes->all_symbols());
  if (has_list()) selection.symbols = list(quotes->all_symbols());
  const auto report = [&] { fmt::print(stderr, "{}", to_string(quotes->report())); };
  if (!read_options_.in_order) report();
  read_windows(*quotes, settings, selection, each);
  if (read_options_.in_order) report();
}

std::vector<std::string> PastFlags::files() const {
  std::vector<std::string> files = symbols_files_;
  files.insert(files.end(), {file_, factors_file_, read_options_.splits});
  return files;
}

wire::Settings PastFlags::file_settings() const {
  wire::Settings settings = wire::default_settings();
  if (step_s_) settings.set_step_s(*step_s_);
  settings.set_trading_time(settings.step_s() == wire::kDailyStepS);
  settings.set_max_gap(max_gap_.value_or(wire::default_max_gap(settings.step_s())));
  if (max_spread_) settings.set_max_spread_e4(wire::parse_fraction("--max-spread", *max_spread_));
  return settings;
}

}  // namespace comove::cli
