// Twins are producers that carry one line, and give its quotes the same numbers. They share a run,
// and each number is stored once, from whichever twin first has a quote for it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "comove/record.pb.h"
#include "market/symbol_table.hpp"
#include "roles/gateway/state/lines.hpp"
#include "roles/gateway/twins/number_set.hpp"
#include "roles/gateway/twins/twin_doubts.hpp"
#include "roles/gateway/twins/twin_prints.hpp"

namespace comove {

/// The run that all twins of this name share.
std::uint64_t twin_run(std::string_view name);

/// What the log holds of one run of twins.
///
/// A number up to through() that is not stored can still be. Either it lies in a hole, where no
/// twin has spoken, or a twin has said that the source had no quote there, which may be in doubt.
class TwinRun {
 public:
  /// Beyond this the oldest holes are given up. Their numbers can still be stored.
  static constexpr std::size_t kMaxHoles = 1024;

  explicit TwinRun(const wire::TwinRunState& state);
  wire::TwinRunState state() const;

  /// `hashes` are those of its quotes, in order.
  void take(const wire::QuotesRecord& record, std::span<const std::uint32_t> hashes);

  /// The greatest number that a twin has sent.
  std::uint64_t through() const { return through_; }
  /// How many records it has had. Within one leadership, this says which of them are committed.
  std::uint64_t records() const { return records_; }
  /// The greatest time among its quotes and heartbeats.
  UnixNanos reached() const { return reached_; }
  /// A quote that is stamped no later may have been stored when the run was here before.
  UnixNanos doubtful_until() const { return doubtful_until_; }
  /// Whether the number lies among those that were refused, whose times reached() does not cover.
  bool may_have_refused(std::uint64_t number) const {
    return refused_.first <= number && number <= refused_.last;
  }

  const NumberSet& stored() const { return stored_; }
  /// The numbers that its twins have passed, and that it is known to lack.
  std::vector<NumberRange> passed_over() const;
  const TwinDoubts& doubts() const { return doubts_; }
  /// As TwinPrints::from().
  std::span<const Print> prints_from(std::uint64_t number) const;
  bool overlaps_hole(NumberRange range) const;
  /// The same, but what precedes the run's lowest number does not count.
  bool lacks(NumberRange range) const;
  /// The range from its first to its last number that lies in a hole or beyond through(). It must
  /// have one.
  NumberRange unspoken(NumberRange range) const;
  /// Spans the times of the holes that may hold a quote stamped from `since` until `until`.
  std::optional<wire::Hole> span_of_holes(UnixNanos since, UnixNanos until) const;

  std::size_t bytes() const;
  /// Makes bytes() smaller. It must not be 0.
  void forget_oldest();

 private:
  friend class TwinTable;

  void note_fills(std::span<const NumberRange> stored);
  void close_holes(NumberRange range);
  void give_up_oldest_hole();

  std::uint64_t through_;
  std::uint64_t records_;
  UnixNanos reached_;
  UnixNanos doubtful_until_;
  NumberRange refused_;  ///< Spans them all.
  NumberSet stored_;
  std::vector<wire::Hole> holes_;  ///< In order.
  wire::Hole given_up_;            ///< Spans the times of those that were dropped while open.
  TwinDoubts doubts_;
  TwinPrints prints_;
  TwinPrints older_prints_;  ///< No part of the state: a gateway that starts has none.
};

/// The ledger's runs of twins. They are kept apart from its lines, and so outlast a line's end, a
/// newer run and the loss of its place.
class TwinTable {
 public:
  static constexpr std::size_t kMaxRuns = 1024;
  /// For the numbers of the lines' present runs together, and for those of all others. The largest
  /// forgets its oldest numbers. Numbers that leave no gaps take next to no room.
  static constexpr std::size_t kMaxPresentBytes = 4 << 20;
  static constexpr std::size_t kMaxPastBytes = 1 << 20;
  /// For the prints of all runs together: those that checkpoints hold, and those kept beyond them.
  static constexpr std::size_t kSavedPrints = 1 << 20;
  static constexpr std::size_t kOlderPrints = 3 << 20;

  TwinTable() = default;
  /// `symbols` is the log's table at that state.
  TwinTable(const wire::TwinBookState& state, const SymbolTable& symbols);
  void save(wire::TwinBookState& state) const;

  /// These two follow the same calls of `lines`.
  void start_run(const wire::RunRecord& record, const Lines& lines);
  void take(const wire::QuotesRecord& record, const QuoteBatch& batch, const Lines& lines);

  const TwinRun* find(const std::string& line, std::uint64_t run) const;

  /// For each run that has one, the span of its holes and newest doubt that may hold a quote
  /// stamped from `since` until `until`. Doubts come and go at a line's front, so only those before
  /// `sealed` are given.
  std::vector<wire::LineHole> holes(UnixNanos since, UnixNanos until, Version sealed) const;

 private:
  using Key = std::pair<std::string, std::uint64_t>;

  void forget_oldest_run(const Lines& lines);
  void keep_within_bytes(const Lines& lines);
  TwinRun* next_to_forget(TwinPrints TwinRun::*prints, std::size_t most, const Lines& lines);

  std::map<Key, TwinRun> runs_;
  /// By place in the log's table, which itself may be in use on another thread.
  std::vector<std::uint64_t> symbol_hashes_;
  UnixNanos forgotten_until_;  ///< The greatest time that a forgotten run had reached.
};

/// Makes the step name a line that may lack quotes, and does not count that as a miss.
void name_for_hole(const std::string& line, wire::Step& step);

}  // namespace comove
