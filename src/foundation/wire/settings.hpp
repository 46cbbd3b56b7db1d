#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "comove/settings.pb.h"
#include "comove/step.pb.h"

namespace comove::wire {

/// The longest step. A new cluster or a replay with this step counts trading time by default.
inline constexpr std::uint32_t kDailyStepS = 86'400;
inline constexpr std::uint32_t kMaxWindow = 3000;
inline constexpr std::uint32_t kMaxHorizon = 300;
inline constexpr std::uint32_t kMaxReach = 2 * kMaxWindow + kMaxHorizon - 1;
inline constexpr std::uint32_t kMaxGap = 10'000;
inline constexpr std::uint32_t kMaxGroups = 100;
inline constexpr int kMaxViews = 8;
inline constexpr int kMaxLines = 64;
/// How many steps of browsable history may be sealed and still await their results.
inline constexpr int kMaxInTurnAhead = 24;

/// The documented defaults, with one view named "default".
Settings default_settings();

/// At a step of a day it spans an exchange's longest holidays, through which other markets trade.
std::uint32_t default_max_gap(std::uint32_t step_s);

/// Throws Error, naming the setting and its range, unless every setting is valid.
void validate(const Settings& settings);
/// The same for one view, but for its name.
void validate_shape(const View& view);

/// Whether `name` can name a view, a feed line or a node: 1 to 64 of A-Z a-z 0-9 . _ -
bool is_name(std::string_view name);

/// A decimal such as "0.45" in ten-thousandths. Throws Error, naming `what`, unless it is above 0,
/// below 1 and has at most four decimals.
std::uint32_t parse_fraction(std::string_view what, std::string_view text);

const View* find_view(const Settings& settings, std::string_view name);

inline std::chrono::seconds step_of(const Settings& settings) {
  return std::chrono::seconds{settings.step_s()};
}

/// How many versions, ending with its own, decide a version's windows: the longest reach of any
/// view, and at least the cluster's window and its `list_reach`.
std::uint32_t reach(const Settings& settings);

/// The oldest of those versions.
Version window_start(Version version, const Settings& settings);

/// Whether the step has moves that take no place in any window.
inline bool is_passed_over(const Step& step) {
  return step.after_hours() && step.settings().trading_time();
}

/// What to tell the user if the step leaves instruments out for lack of room, and otherwise empty.
std::string crowding_notice(const Step& step);

}  // namespace comove::wire
