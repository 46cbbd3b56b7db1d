#include "cli/cluster_flags.hpp"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "cluster/small_file.hpp"
#include "history/names.hpp"
#include "wire/settings.hpp"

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
  std::istringstream parts(text);
  std::string part;
  std::getline(parts, part, ',');
  wire::View& view = view_named(part, settings);
  while (std::getline(parts, part, ',')) {
    const std::string value = part.substr(part.find('=') + 1);
    std::uint32_t horizon = 0;
    if (part == "market_neutral") {
      view.set_market_neutral(true);
    } else if (part.starts_with("threshold=")) {
      view.set_threshold_e4(wire::parse_fraction("a view's threshold", value));
    } else if (part.starts_with("horizon=") && absl::SimpleAtoi(value, &horizon)) {
      view.set_horizon(horizon);
    } else {
      throw Error("--view {}: \"{}\" must be threshold=X, horizon=N or market_neutral", text, part);
    }
  }
}

}  // namespace

void ClusterFlags::add_to(CLI::App& group) {
  group.add_option("--threshold", threshold, "The correlation that makes an edge [0.5]")
      ->type_name("X");
  group.add_option("--step", step_s, "Seconds between versions [1]");
  group.add_option("--window", window, "Steps in a window [300]");
  group.add_option("--min-moves", min_moves, "Moves in a window that an edge needs [20]");
  group.add_option("--view", views, "Add a view, or alter \"default\"; repeatable")
      ->type_name("NAME[,threshold=X][,horizon=N][,market_neutral]");
  group.add_option("--line", lines, "A feed line to wait for from the start; repeatable")
      ->type_name("NAME");
  group.add_option("--names", names, "A CSV file of symbol,name,sector for the screen")
      ->type_name("FILE");
}

void ClusterFlags::apply_to(Cluster& cluster) const {
  wire::Settings& settings = cluster.settings;
  if (threshold) {
    settings.mutable_views(0)->set_threshold_e4(wire::parse_fraction("--threshold", *threshold));
  }
  if (step_s) settings.set_step_s(*step_s);
  if (window) settings.set_window(*window);
  if (window && !min_moves && settings.min_moves() > *window) {
    throw Error("an edge needs {} moves, which --window {} cannot hold; lower --min-moves too",
                settings.min_moves(), *window);
  }
  if (min_moves) settings.set_min_moves(*min_moves);
  for (const std::string& view : views) apply_view(view, settings);
  for (const std::string& line : lines) {
    if (std::ranges::count(settings.lines(), line) == 0) settings.add_lines(line);
  }
  if (names) cluster.names_csv = read_small_file(*names);
  wire::validate(settings);
  // Otherwise only the publishers would find a mistake in it, after the cluster file was written.
  history::parse_names(cluster.names_csv);
}

Cluster new_cluster() { return {.id = random_hex(8), .settings = wire::default_settings()}; }

}  // namespace comove::cli
