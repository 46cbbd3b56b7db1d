#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "base/warning_tally.hpp"
#include "files/read_report.hpp"

namespace comove::feeding {

/// A row that tells one venue's quote, or one side.
struct JoinedRow {
  std::string symbol;
  /// The same for all rows of one symbol and venue.
  std::string listing;
  UnixNanos time;
  bool is_one_side = false;
  /// An earlier run has dealt with it.
  bool is_old = false;
};

/// Each partition of a topic joins venues and sides by itself, which is right only if it has all of
/// a symbol's rows. This finds a symbol that is spread over several, before a quote is made of a
/// part of it. For that, partitions with a backlog keep abreast. Any thread may use it.
class SpreadCheck {
 public:
  /// With `takes_moves`, a symbol may leave a partition for good, and what that told is forgotten.
  SpreadCheck(std::string topic, bool takes_moves)
      : topic_(std::move(topic)), takes_moves_(takes_moves) {}

  /// Partitions count from 0, and start with a backlog.
  void add_partition();

  /// Takes a partition's next rows, if any. Throws Error once any symbol has proved to be spread.
  void note(std::size_t partition, std::span<const JoinedRow> rows, bool has_backlog);

  /// Whether each other partition has got as far as those rows, or to its end. Until then their
  /// quotes may not be stored. Throws like note().
  bool wait_for_others(std::size_t partition, Duration patience);

  /// Whether its quotes must be held until later rows have shown that an overlap was a move. Throws
  /// like note().
  bool must_read_on(std::size_t partition);

 private:
  struct Progress {
    UnixNanos reached = UnixNanos::min();
    bool has_backlog = true;
    std::vector<std::size_t> awaited;
  };
  /// A symbol's rows in one partition, up to a silence across which nothing is carried.
  struct Stay {
    std::size_t partition = 0;
    UnixNanos first;
    UnixNanos last;
    /// If it began with a move, that has been accepted.
    bool is_accepted = false;
    bool has_new_rows = false;
  };
  /// A symbol is in two partitions while its producers move it one by one. That is told from a
  /// spread symbol by the first partition's having no row of it for as long again.
  struct Overlap {
    std::string what;
    UnixNanos due;
  };
  struct Symbol {
    std::string first_listing;
    /// Until then each row is a whole quote, wherever it lies.
    bool is_joined = false;
    std::vector<Stay> stays;
  };

  void take(std::size_t partition, const JoinedRow& row);
  Stay& extend(std::vector<Stay>& stays, std::size_t partition, const JoinedRow& row) const;
  void compare(const std::string& symbol, const Stay& earlier, Stay& later);
  void judge_overlap();
  void check() const;

  const std::string topic_;
  const bool takes_moves_;
  std::mutex mutex_;
  std::condition_variable released_;
  std::vector<Progress> partitions_;
  absl::flat_hash_map<std::string, Symbol> symbols_;
  std::optional<std::string> fault_;
  /// Of those that are open, the one that is due last. All up to `moved_by_` were moves.
  std::optional<Overlap> overlap_;
  UnixNanos moved_by_ = UnixNanos::min();
  WarningTally moves_;
};

}  // namespace comove::feeding
