#include "wire/view.hpp"

namespace comove::wire {
namespace {

/// See journal/unwinds.md for what other values find.
constexpr std::uint32_t kResidualWindow = 20;
constexpr std::uint32_t kResidualThresholdE4 = 6300;

}  // namespace

void make_residual(View& view) {
  view.set_residual(true);
  view.set_window(kResidualWindow);
  view.set_threshold_e4(kResidualThresholdE4);
}

std::uint32_t moves_needed(const View& view, const Settings& settings) {
  if (view.window() == 0) return settings.min_moves();
  // Series with many zeros are more often correlated by chance.
  if (view.residual()) return std::min(settings.min_moves(), 17 * view.window() / 20);
  return std::min(settings.min_moves(), 2 * view.window() / 3);
}

}  // namespace comove::wire
