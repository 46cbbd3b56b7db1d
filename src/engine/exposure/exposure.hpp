// What a book has at stake in the groups of a result. See docs/books-and-alerts.md.
#pragma once

#include <cmath>
#include <optional>

#include "comove/result.pb.h"
#include "exposure/return_history.hpp"

namespace comove::risk {

/// The sums of some positions.
struct Stake {
  std::size_t size = 0;
  double net = 0;
  double gross = 0;

  void add(const Position& position) { add(Stake{1, position.value, std::abs(position.value)}); }
  void add(const Stake& other) {
    size += other.size;
    net += other.net;
    gross += other.gross;
  }
  double share_of(const Stake& whole) const { return whole.gross > 0 ? gross / whole.gross : 0; }
};

/// The standard deviation of a group's return over its view's period, as a fraction.
struct Deviation {
  /// At this time of day, if `usual_days` is not 0, and otherwise as the next.
  double now = 0;
  double of_window = 0;
  std::uint32_t usual_days = 0;
};

Stake total_of(const Positions& positions);

/// The groups of one view's results, one result at a time.
class GroupRisks {
 public:
  struct Factor {
    Deviation deviation;
    /// By place of the history: what a gain there adds to gain_per_sd().
    std::vector<double> weights;
  };
  /// By rank, those that have been worked out for one result.
  using Factors = std::shared_ptr<std::vector<std::optional<Factor>>>;

  /// The result is borrowed until the next. `history` is of its version, or else null, and then
  /// deviation() and gain_per_sd() may not be asked. Those who read the same result may share
  /// `factors`.
  void move_to(const wire::Result& result, HistoryPtr history, Factors factors = nullptr);

  /// Of the group that has this instrument.
  std::optional<std::size_t> rank_of(std::uint64_t key);

  /// By rank, the positions in each group's members. Last come all the positions together.
  std::vector<Stake> stakes(const Positions& positions);

  const Deviation& deviation(std::size_t rank) { return factor(rank).deviation; }

  /// `gains` are a book's GainSeries.
  double gain_per_sd(std::size_t rank, std::span<const double> gains);
  /// The same for one unit of each instrument that the market has, by its key.
  absl::flat_hash_map<std::uint64_t, double> unit_gains_per_sd(std::size_t rank) {
    return history_->weighted_sums(factor(rank).weights);
  }

 private:
  const Factor& factor(std::size_t rank);

  const wire::Result* result_ = nullptr;
  HistoryPtr history_;
  /// These two are filled in as they are needed.
  absl::flat_hash_map<std::uint64_t, std::size_t> ranks_;
  Factors factors_;
  /// By a group's id, of one unit in each member.
  absl::flat_hash_map<std::uint64_t, GainSeries> series_;
};

}  // namespace comove::risk
