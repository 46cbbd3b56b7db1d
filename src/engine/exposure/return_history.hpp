#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "exposure/market_moves.hpp"
#include "exposure/positions.hpp"
#include "view/slice.hpp"

namespace comove {
class Tape;
namespace usual {
class Past;
}
}  // namespace comove

namespace comove::risk {

/// Every instrument's clamped one-step returns, as far back as a Tape had them at one version. It
/// shares the tape's slices, and never changes.
class ReturnHistory {
 public:
  /// The tape has a step. `earlier`, if given, only saves work. Rules on gains need `moves`, which
  /// have had the tape's steps.
  explicit ReturnHistory(const Tape& tape, const ReturnHistory* earlier = nullptr,
                         const LastMoves& moves = {});

  Version version() const { return version_; }
  std::size_t length() const { return slices_.size(); }
  bool knows(std::uint64_t key) const { return index_->columns.contains(key); }

  /// By place, the sum of all returns.
  std::span<const double> market() const { return market_; }

  /// How many of its places are of that version or an earlier one.
  std::size_t places_until(Version version) const;

  /// By place, the market's usual size of a return at that time of day, or 0 while it was closed.
  /// Steps of over an hour have no time of day, and so 1 if anything moved.
  std::span<const std::uint32_t> scales() const { return scales_; }
  /// At its version.
  bool is_closed() const {
    return scales_.empty() || versions_.back() != version_ || scales_.back() == 0;
  }
  /// The returns of the earlier days. It may be null.
  const std::shared_ptr<const usual::Past>& past() const { return past_; }
  /// The same history, once those have been read.
  ReturnHistory with_past(std::shared_ptr<const usual::Past> past) const {
    ReturnHistory copy = *this;
    copy.past_ = std::move(past);
    return copy;
  }

  /// As in LastMoves.
  std::size_t moves_reach() const { return moves_reach_; }
  std::span<const MovesPtr> moves_after(Version version) const;

  /// How many of its first places are the last of `earlier`.
  std::size_t overlap(const ReturnHistory& earlier) const;

  /// The positions whose instruments it knows. They serve every history that has_columns_of() it.
  struct Holdings {
    std::vector<Column> columns;
    std::vector<double> values;
  };
  Holdings holdings(std::span<const Position> positions) const;
  bool has_columns_of(const ReturnHistory& other) const { return index_ == other.index_; }

  /// Adds each position's value times its return to `series`, from place `first` to its end.
  void add_gains(const Holdings& held, std::size_t first, std::span<double> series) const;

  /// By the key of each instrument that it knows: the sum of its returns, each times its place's
  /// weight.
  absl::flat_hash_map<std::uint64_t, double> weighted_sums(std::span<const double> weights) const;

 private:
  struct Index {
    /// By column, and 0 for one that is not held.
    std::vector<std::uint64_t> keys;
    absl::flat_hash_map<std::uint64_t, Column> columns;
  };

  Version version_;
  std::int32_t limit_;
  std::vector<Version> versions_;
  std::vector<SlicePtr> slices_;
  std::vector<double> market_;
  std::vector<std::uint32_t> scales_;
  std::shared_ptr<const usual::Past> past_;
  std::size_t moves_reach_;
  std::vector<MovesPtr> moves_;
  std::shared_ptr<const Index> index_;
};
using HistoryPtr = std::shared_ptr<const ReturnHistory>;

/// The gains of some positions at each place of a history. It follows both as they change, at the
/// cost of only the new places and the changed positions.
class GainSeries {
 public:
  std::span<const double> follow(const HistoryPtr& history, const PositionsPtr& positions);
  /// Of the last history that it has followed.
  Version version() const { return history_->version(); }

  /// As a first follow() of each. It takes a place at a time for all, which then stays in the
  /// cache.
  static void start_together(const HistoryPtr& history,
                             std::span<const std::pair<GainSeries*, PositionsPtr>> all);

 private:
  HistoryPtr history_;
  PositionsPtr positions_;
  /// Looking them up takes far longer than a step.
  ReturnHistory::Holdings held_;
  std::vector<double> series_;
};

}  // namespace comove::risk
