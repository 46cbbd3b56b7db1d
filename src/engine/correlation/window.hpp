#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "comove/step.pb.h"
#include "graph/graph.hpp"

namespace comove {

/// The bound on a return, over one step or several: 10%, in units of 10^-7.
inline constexpr std::int32_t kReturnLimit = 1'000'000;

/// The instruments' names, and the numbers that stand for them in digests.
struct Symbols {
  std::vector<std::string> names;
  std::vector<std::uint64_t> keys;
};

/// Every instrument's return at one version.
struct Slice {
  /// Instruments beyond the end have a return of 0. Empty if all do.
  std::vector<std::int32_t> returns;
  /// The sum of the returns.
  std::int64_t market = 0;
  std::uint64_t hash = 0;

  std::int32_t operator[](Vertex v) const { return v < returns.size() ? returns[v] : 0; }
};
using SlicePtr = std::shared_ptr<const Slice>;

/// Exact sums over the window of one series x.
struct Moments {
  std::int64_t sum = 0;
  std::int64_t squares = 0;
  /// Of x times the market.
  __int128_t with_market = 0;
};

/// The same for the market. All 0 unless the view is market-neutral.
struct MarketMoments {
  __int128_t sum = 0;
  __int128_t squares = 0;
};

/// One view's window at one version. It never changes once Tape has made it, so it may be kept
/// while later steps arrive, and read on any thread. Neighbours share their slices.
class Window {
 public:
  /// The step that closed the window, without its returns and new symbols.
  const wire::Step& step() const { return *step_; }
  Version version() const { return to_version(step_->version()); }
  const wire::Settings& settings() const { return step_->settings(); }
  const wire::View& view() const { return settings().views(view_index_); }

  Vertex instruments() const { return moments_.size(); }
  const Symbols& symbols() const { return *symbols_; }

  /// Whether `v` had no usable quote in the last max_gap steps.
  bool quiet(Vertex v) const;

  /// Whether under 90% of the window's steps hold a price move.
  bool warming_up() const;

  /// Advice for the user if the data is too sparse for the step, and otherwise empty.
  std::string notice() const;

  /// The returns over the view's horizon, oldest first: settings().window() slices.
  std::span<const SlicePtr> slices() const { return slices_; }

  /// The one-step returns of the same versions.
  std::span<const SlicePtr> step_slices() const { return step_slices_; }

  const Moments& moments(Vertex v) const { return moments_[v]; }
  const MarketMoments& market() const { return market_; }

  /// How many of the instrument's one-step returns are not 0.
  std::uint32_t moves(Vertex v) const { return moves_[v]; }

 private:
  friend class Tape;

  /// Drops the oldest version and appends one.
  void slide(SlicePtr slice, SlicePtr step_slice);
  void accumulate(const Slice& slice, const Slice& step_slice, int sign);

  std::shared_ptr<const wire::Step> step_;
  int view_index_ = 0;
  std::shared_ptr<const Symbols> symbols_;
  std::vector<SlicePtr> slices_;
  std::vector<SlicePtr> step_slices_;
  std::vector<Moments> moments_;
  std::vector<std::uint32_t> moves_;
  MarketMoments market_;
  /// The least time between recent arrivals of prices, or 0 if too few have been seen.
  std::chrono::seconds spacing_{};
};
using WindowPtr = std::shared_ptr<const Window>;

}  // namespace comove
