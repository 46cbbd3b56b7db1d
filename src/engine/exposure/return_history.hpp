#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "view/slice.hpp"

namespace comove {
class Tape;
}

namespace comove::risk {

struct Position {
  /// The symbol_key() of its instrument.
  std::uint64_t key = 0;
  double value = 0;
  std::string_view symbol;

  bool operator==(const Position&) const = default;
};
/// In rising order of key. Through aliases, several may have the same.
using Positions = std::vector<Position>;
using PositionsPtr = std::shared_ptr<const Positions>;

/// Every instrument's clamped one-step returns, as far back as a Tape had them at one version. It
/// shares the tape's slices, and never changes.
class ReturnHistory {
 public:
  /// The tape has a step. `earlier`, if given, only saves work.
  explicit ReturnHistory(const Tape& tape, const ReturnHistory* earlier = nullptr);

  Version version() const { return version_; }
  std::size_t length() const { return slices_.size(); }
  bool knows(std::uint64_t key) const { return index_->columns.contains(key); }

  /// By place, the sum of all returns.
  std::span<const double> market() const { return market_; }

  /// How many of its first places are the last of `earlier`.
  std::size_t overlap(const ReturnHistory& earlier) const;

  /// Adds each position's value times its return to `series`, from place `first` on.
  void add_gains(std::span<const Position> positions, std::size_t first,
                 std::span<double> series) const;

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
  std::vector<SlicePtr> slices_;
  std::vector<double> market_;
  std::shared_ptr<const Index> index_;
};
using HistoryPtr = std::shared_ptr<const ReturnHistory>;

/// The gains of some positions at each place of a history. It follows both as they change, at the
/// cost of only the new places and the changed positions.
class GainSeries {
 public:
  std::span<const double> follow(const HistoryPtr& history, const PositionsPtr& positions);

 private:
  HistoryPtr history_;
  PositionsPtr positions_;
  std::vector<double> series_;
};

}  // namespace comove::risk
