#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "view/market_returns.hpp"
#include "view/window.hpp"

/// Finds the threshold and the horizon at which a market shows groups that chance does not.
///
/// Chance is measured, not modelled: each return is given a random sign. That destroys every real
/// link, and keeps the size of each return in its place. So a step in which everything moves
/// sharply, such as an opening bell, makes as many groups by chance as it does in the market.
namespace comove {

/// What one horizon and one threshold give, as means over the sampled windows.
struct Trial {
  std::uint32_t horizon = 0;
  std::uint32_t threshold_e4 = 0;
  /// The instruments that moved enough to have edges.
  double instruments = 0;
  double edges = 0;
  double chance_edges = 0;
  double largest = 0;
  /// The largest group of any window with random signs. An edge counts as a group of two.
  std::uint32_t chance_largest = 0;
  /// The groups that are larger than that, and their members.
  double groups = 0;
  double members = 0;

  double density() const {
    return instruments > 1 ? 2 * edges / (instruments * (instruments - 1)) : 0;
  }
  double chance_share() const { return edges > 0 ? std::min(1.0, chance_edges / edges) : 0; }
};

struct Calibration {
  /// The steps in a window, and how many windows were sampled. Only full ones are.
  std::uint32_t length = 0;
  std::size_t windows = 0;
  /// For each horizon at which some threshold is sound, the lowest such. A threshold is sound if
  /// chance explains few of its edges and its graph is sparse.
  std::vector<Trial> trials;
  /// The shortest horizon that shows nearly as much as any, if any shows a group.
  std::optional<Trial> recommended;
};

/// The whole market's returns at each horizon that is tried, which a list's windows lack.
class WholeMarket {
 public:
  /// As Selection::on_market.
  void take(const Tape& tape, const wire::View& view);

  /// Empty if it has been shown nothing, since the windows are the market's own.
  std::optional<std::int64_t> at(std::uint32_t horizon, Version version) const;

 private:
  struct AtHorizon {
    std::optional<MarketReturns> returns;
    MarketReturns::Series series;
  };

  std::map<std::uint32_t, AtHorizon> horizons_;
};

class Calibrator {
 public:
  /// It tries windows that are `stretch` times as long as those that it is given.
  explicit Calibrator(const WholeMarket& market, std::uint32_t stretch = 1)
      : market_(market), stretch_(stretch) {}

  /// The longest horizon that is tried, and so how many steps before a window can count in it.
  static constexpr std::uint32_t kLeadIn = 60;

  /// Takes every window of one view, in order, and keeps a few that lie far apart. Each must have a
  /// slot for every instrument that has moved. One that is not `wanted` only leads in to the
  /// others.
  void take(const WindowPtr& window, bool is_wanted = true);

  /// Call take() first. The same windows give the same answer, however many `threads` there are.
  Calibration calibrate(unsigned threads) const;

 private:
  /// Windows that together hold all the places that the last needs.
  using Sample = std::vector<WindowPtr>;

  std::uint32_t length() const;

  const WholeMarket& market_;
  std::uint32_t stretch_;
  std::deque<WindowPtr> recent_;
  /// The position of the last window that was considered, and how many in a row have been full.
  std::optional<std::uint64_t> considered_;
  std::uint32_t full_ = 0;
  WindowPtr last_;
  std::vector<Sample> samples_;
  /// One in this many of the samples offered is kept.
  std::size_t stride_ = 1;
  std::size_t offered_ = 0;
};

}  // namespace comove
