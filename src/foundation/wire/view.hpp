#pragma once

#include <algorithm>
#include <cstdint>

#include "comove/settings.pb.h"

/// What follows from one view's definition and the cluster's settings.
namespace comove::wire {

/// An emerging view leaves out a pair whose correlation in the earlier window was this or more.
inline constexpr std::uint32_t kEarlierThresholdE4 = 3000;
/// The window and threshold of an emerging view that states none.
inline constexpr std::uint32_t kEmergingWindow = 20;
inline constexpr std::uint32_t kEmergingThresholdE4 = 7500;

/// Makes the view an emerging one with those defaults. It is also market-neutral and robust unless
/// it says otherwise: in so short a window, one sharp move of the market or one misprint links
/// many.
inline void make_emerging(View& view) {
  view.set_emerging(true);
  view.set_market_neutral(true);
  view.set_robust(true);
  view.set_window(kEmergingWindow);
  view.set_threshold_e4(kEmergingThresholdE4);
}

/// Makes the view a residual one, with the window and threshold that suit minute bars.
void make_residual(View& view);

/// The steps in the view's window.
inline std::uint32_t window_of(const View& view, const Settings& settings) {
  return view.window() != 0 ? view.window() : settings.window();
}

/// The price moves that an instrument needs in that window to have edges. A view with a window of
/// its own asks for moves in two thirds of its steps at most.
std::uint32_t moves_needed(const View& view, const Settings& settings);

/// How many versions, ending with its own, decide a version's graph in this view.
inline std::uint32_t reach(const View& view, const Settings& settings) {
  const std::uint32_t earlier = view.emerging() ? settings.window() : 0;
  return earlier + window_of(view, settings) + view.horizon() - 1;
}

}  // namespace comove::wire
