#include "cli/cluster_flags.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "cluster/small_file.hpp"
#include "history/names.hpp"
#include "wire/list_reach.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove::cli {
namespace {

/// The view of that name. A new one starts with the first view's threshold.
wire::View& view_named(const std::string& name, wire::Settings& settings) {
  for (wire::View& view : *settings.mutable_views()) {
    if (view.name() == name) return view;
  }
  wire::View& view = *settings.add_views();
  view.set_name(name);
  view.set_threshold_e4(settings.views(0).threshold_e4());
  view.set_horizon(1);
  return view;
}

void apply_view(const std::string& text, wire::Settings& settings) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  wire::View& view = view_named(parts.front(), settings);
  const std::span<const std::string> options = std::span{parts}.subspan(1);
  // This comes first, because the other options override its defaults.
  if (!view.emerging() && std::ranges::count(options, "emerging") > 0) wire::make_emerging(view);
  if (!view.residual() && std::ranges::count(options, "residual") > 0) wire::make_residual(view);
  for (const std::string& part : options) {
    const std::string value = part.substr(part.find('=') + 1);
    std::uint32_t steps = 0;
    if (part == "market_neutral" || part == "market_neutral=false") {
      view.set_market_neutral(value != "false");
    } else if (part == "robust" || part == "robust=false") {
      view.set_robust(value != "false");
    } else if (part.starts_with("threshold=")) {
      view.set_threshold_e4(wire::parse_fraction("a view's threshold", value));
    } else if (part.starts_with("horizon=") && absl::SimpleAtoi(value, &steps)) {
      view.set_horizon(steps);
    } else if (part.starts_with("window=") && absl::SimpleAtoi(value, &steps) && steps != 0) {
      view.set_window(steps);
    } else if (part != "emerging" && part != "residual" && !part.empty()) {
      throw Error("--view {}: \"{}\" must be {}", text, part,
                  "threshold=X, horizon=N, window=N, market_neutral, robust, emerging or residual");
    }
  }
}

void apply_site(const std::string& text, std::vector<Site>& sites) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
  auto site = std::ranges::find(sites, parts.first, &Site::name);
  if (site == sites.end()) site = sites.insert(site, make_site(parts.first));
  for (const auto line : absl::StrSplit(parts.second, ',', absl::SkipEmpty())) {
    if (std::ranges::count(site->lines, std::string(line)) == 0) site->lines.emplace_back(line);
  }
  validate(sites);
}

}  // namespace

void ClusterFlags::add_to(CLI::App& group) {
  group.add_option("--threshold", threshold, "The correlation that makes an edge [0.5]")
      ->type_name("X");
  group.add_option("--horizon", horizon, "Steps in one overlapping return [1]");
  group.add_option("--step", step_s, "Seconds between versions [1]");
  group.add_option("--window", window, "Steps in a window [300]");
  group.add_option("--min-moves", min_moves, "Moves in a window that an edge needs [20]");
  group.add_flag_function(
      "--trading-time,!--no-trading-time", [this](std::int64_t given) { trading_time = given > 0; },
      "Leave steps in which the market is closed out of the window [on if the step is a day]");
  group.add_option("--view", views, "Add a view, or alter \"default\"; repeatable")
      ->type_name(
          "NAME[,threshold=X][,horizon=N][,window=N][,market_neutral][,robust]"
          "[,emerging][,residual]");
  group.add_option("--line", lines, "A feed line to wait for from the start; repeatable")
      ->type_name("NAME");
  group.add_option("--names", names, "A CSV file of symbol,name,sector for the screen")
      ->type_name("FILE");
}

void ClusterFlags::add_sites_to(CLI::App& group) {
  group
      .add_option("--site", sites,
                  "Gateways of their own for the lines NAME, NAME-* and any listed; repeatable")
      ->type_name("NAME[=LINE,...]");
}

void ClusterFlags::apply_to(Cluster& cluster) const {
  wire::Settings& settings = cluster.settings;
  const bool states_list_reach = wire::states_list_reach(settings);
  if (threshold) {
    settings.mutable_views(0)->set_threshold_e4(wire::parse_fraction("--threshold", *threshold));
  }
  if (horizon) settings.mutable_views(0)->set_horizon(*horizon);
  if (step_s && *step_s != settings.step_s()) {
    if (settings.max_gap() == wire::default_max_gap(settings.step_s())) {
      settings.set_max_gap(wire::default_max_gap(*step_s));
    }
    settings.set_step_s(*step_s);
    settings.set_trading_time(*step_s == wire::kDailyStepS);
  }
  if (trading_time) settings.set_trading_time(*trading_time);
  if (window) settings.set_window(*window);
  if (window && !min_moves && settings.min_moves() > *window) {
    throw Error("an edge needs {} moves, which --window {} cannot hold; lower --min-moves too",
                settings.min_moves(), *window);
  }
  if (!states_list_reach) settings.set_list_reach(wire::default_list_reach(settings));
  if (min_moves) settings.set_min_moves(*min_moves);
  for (const std::string& view : views) apply_view(view, settings);
  for (const std::string& line : lines) {
    if (std::ranges::count(settings.lines(), line) == 0) settings.add_lines(line);
  }
  for (const std::string& site : sites) apply_site(site, cluster.sites);
  if (names) cluster.names_csv = read_small_file(*names);
  wire::validate(settings);
  // Otherwise only the publishers would find a mistake in it, after the cluster file was written.
  history::parse_names(cluster.names_csv);
}

Cluster new_cluster() { return {.id = random_hex(8), .settings = wire::default_settings()}; }

}  // namespace comove::cli
