#include "wire/settings.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "wire/view.hpp"

namespace comove::wire {
namespace {

/// Each step multiplies all the pairs of such a view over its whole window.
constexpr std::uint32_t kMaxResidualWindow = 120;

void require_range(std::string_view what, std::int64_t value, std::int64_t low, std::int64_t high) {
  if (value < low || value > high) {
    throw Error("{} is {}, but must be from {} to {}", what, value, low, high);
  }
}

void require_name(std::string_view what, std::string_view name) {
  if (!is_name(name)) {
    throw Error("{} \"{}\" must be 1 to 64 letters, digits, dots, dashes or underscores", what,
                name);
  }
}

}  // namespace

std::uint32_t default_max_gap(std::uint32_t step_s) { return step_s == kDailyStepS ? 15 : 10; }

Settings default_settings() {
  Settings settings;
  settings.set_step_s(1);
  settings.set_window(300);
  settings.set_min_moves(20);
  settings.set_max_gap(default_max_gap(1));
  settings.set_max_spread_e4(1000);
  settings.set_groups(10);
  settings.set_min_size(3);
  settings.set_grace_ms(5);
  settings.set_max_wait_ms(250);
  settings.set_whole_returns(true);
  settings.set_skips_shut_days(true);
  View& view = *settings.add_views();
  view.set_name("default");
  view.set_threshold_e4(5000);
  view.set_horizon(1);
  return settings;
}

void validate(const Settings& settings) {
  require_range("step", settings.step_s(), 1, kDailyStepS);
  require_range("window", settings.window(), 2, kMaxWindow);
  require_range("list_reach", settings.list_reach(), 0, kMaxReach);
  require_range("min_moves", settings.min_moves(), 0, settings.window());
  require_range("max_gap", settings.max_gap(), 2, kMaxGap);
  require_range("max_spread, in ten-thousandths,", settings.max_spread_e4(), 1, 9999);
  require_range("groups", settings.groups(), 1, kMaxGroups);
  require_range("min_size", settings.min_size(), 2, kMaxInstruments);
  require_range("grace_ms", settings.grace_ms(), 0, 900);
  require_range("max_wait_ms", settings.max_wait_ms(), 1, 60'000);
  require_range("the number of views", settings.views_size(), 1, kMaxViews);
  require_range("the number of lines", settings.lines_size(), 0, kMaxLines);
  for (const std::string& line : settings.lines()) require_name("line", line);
  for (const View& view : settings.views()) {
    require_name("view", view.name());
    if (find_view(settings, view.name()) != &view) {
      throw Error("two views are named \"{}\"", view.name());
    }
    validate_shape(view);
  }
}

void validate_shape(const View& view) {
  require_range("threshold, in ten-thousandths,", view.threshold_e4(), 1, 9999);
  require_range("horizon", view.horizon(), 1, kMaxHorizon);
  if (view.window() != 0) require_range("a view's window", view.window(), 2, kMaxWindow);
  if (!view.residual()) return;
  if (view.market_neutral() || view.robust() || view.emerging() || view.horizon() != 1) {
    throw Error("a residual view cannot be market-neutral, robust or emerging, or have a horizon");
  }
  // At a lower threshold a clique need not have two sides.
  require_range("a residual view's threshold, in ten-thousandths,", view.threshold_e4(), 5001,
                9999);
  require_range("a residual view's window", view.window(), 2, kMaxResidualWindow);
}

bool is_name(std::string_view name) {
  return !name.empty() && name.size() <= 64 && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '_' || c == '-';
  });
}

std::uint32_t parse_fraction(std::string_view what, std::string_view text) {
  double value = 0;
  const bool is_number = std::from_chars(text.begin(), text.end(), value).ptr == text.end();
  const double scaled = std::round(value * 1e4);
  if (!is_number || !(scaled >= 1 && scaled <= 9999) || scaled / 1e4 != value) {
    throw Error("{} is \"{}\", but must be above 0 and below 1, with at most four decimals", what,
                text);
  }
  return static_cast<std::uint32_t>(scaled);
}

const View* find_view(const Settings& settings, std::string_view name) {
  for (const View& view : settings.views()) {
    if (view.name() == name) return &view;
  }
  return nullptr;
}

std::uint32_t reach(const Settings& settings) {
  std::uint32_t versions = std::max(settings.window(), settings.list_reach());
  for (const View& view : settings.views()) versions = std::max(versions, reach(view, settings));
  return versions;
}

Version window_start(Version version, const Settings& settings) {
  return version - (reach(settings) - 1) * step_of(settings);
}

std::string crowding_notice(const Step& step) {
  if (step.left_out() == 0) return {};
  const bool is_planned = step.slot_limit() != 0 && step.slot_limit() < kMaxInstruments;
  return fmt::format("{} instruments have no edges, because there is room for only {}: {}",
                     step.left_out(), is_planned ? step.slot_limit() : kMaxInstruments,
                     is_planned ? "remove a view, or raise `stripes` in the cluster file, list as "
                                  "many correlators there, see that any `memory_gb` there is "
                                  "enough, and restart the nodes"
                                : "raise min_moves, or leave some symbols out");
}

}  // namespace comove::wire
