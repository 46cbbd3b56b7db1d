#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "roles/gateway/twins/twin_group.hpp"
#include "roles/gateway/twins/twin_table.hpp"

namespace comove {

/// One connection of a twin. It turns the twin's batches into what the run has yet to store, and
/// owes the twin a verdict on each quote: stored, from whichever twin, or refused. A copy
/// counts as stored only if it has been compared.
///
/// A batch goes through admit(), then renumber() if it makes a record, and then owe_receipt().
class TwinWay {
 public:
  /// `through` is the run's greatest number.
  TwinWay(std::shared_ptr<TwinGroup> group, const wire::OpenLine& request, std::uint64_t through,
          Instant now);

  /// Checks a batch, and leaves in `quotes` only those that the run lacks. Returns the batch's
  /// other fields as they hold for the run, or nothing if it is dropped. `names` is the
  /// connection's table. Throws Error if the numbers are invalid, or the twins differ.
  std::optional<wire::Batch> admit(const wire::LineState& line, const TwinRun& run,
                                   const wire::Batch& batch, std::span<const std::string> names,
                                   std::vector<Quote>& quotes, Instant now, UnixNanos clock);

  /// How many of the batch's quotes were dropped as true copies.
  std::size_t copies() const { return copies_; }

  /// Whether the batch needs a record even if it stores nothing: it has new numbers, or bears on a
  /// hole or a doubt.
  bool moves_run() const { return moves_run_; }

  /// Gives the twins' numbers to the record of the quotes that were admitted, in which they count
  /// from `line.through()` + 1. If the record has places, it fills those in too.
  void renumber(const wire::LineState& line, wire::QuotesRecord& record);

  /// The batch's verdicts hold once all that `run` has had so far is committed.
  void owe_receipt(const TwinRun& run);

  /// Fills in the next receipt, which covers only what this connection has carried. Returns whether
  /// another may be due.
  bool settle(const TwinRun& committed, wire::Receipt& receipt);

  /// Whether a twin that was ahead is to be told now to open the line again. It is so only once.
  bool recall(const wire::LineState& line, Instant now);
  /// The twin's next OpenLine may be on its way, and says which receipt it goes on from.
  bool is_recalled() const { return state_ == State::kRecalled; }
  /// The same when the line has lost its place, which a twin that has not left takes again.
  bool lose_place();

 private:
  enum class State : std::uint8_t {
    kSending,
    kAhead,     ///< A batch began beyond the run's next number. It and all that follow are dropped.
    kRecalled,  ///< The twin has been asked to open the line again, and so to send those again.
    kEnding,    ///< The twin has left, and awaits its last receipt.
    kEnded,
  };
  struct Debt {
    std::uint64_t records = 0;  ///< It is due when the committed run has had this many.
    std::uint64_t through = 0;
    std::vector<wire::RefusedQuotes> refusals;
  };

  struct Gap {
    NumberRange numbers;
    std::size_t place;  ///< Of the quote after it.
  };

  void read_numbers(const wire::Batch& batch);
  void note_progress(const wire::Batch& batch, std::span<const Quote> quotes, UnixNanos clock);
  void check_gaps(const wire::LineState& line, const TwinRun& run,
                  std::span<const NumberRange> stored, std::span<const Quote> quotes);
  void add_doubt(const wire::LineState& line, const TwinRun& run, std::span<const Gap> gaps,
                 std::span<const Quote> quotes);
  void keep_lacking(const TwinRun& run, std::span<const NumberRange> stored,
                    std::vector<Quote>& quotes, UnixNanos clock);
  void compare_copy(const TwinRun& run, std::size_t place, const Quote& copy,
                    std::span<const Print>& ahead);
  void refuse(std::size_t place, const auto& reason);
  bool takes_cursor(const wire::LineState& line, const wire::Batch& batch);
  void place_numbers(std::span<const NumberRange> stored, wire::Places& places) const;
  wire::Batch marks_of(const wire::LineState& line, const wire::Batch& batch);

  std::shared_ptr<TwinGroup> group_;
  std::shared_ptr<TwinGroup::Member> member_;
  State state_ = State::kSending;
  Instant ahead_since_;
  std::vector<std::uint64_t> symbol_hashes_;

  std::uint64_t offered_;  ///< Every quote of the twin up to this number has been admitted.
  std::uint64_t settled_;  ///< And up to this one, it has had its verdict.
  std::uint64_t last_refused_ = 0;
  std::deque<Debt> debts_;

  // The last batch, which in kAhead is the one that began it.
  std::uint64_t first_ = 0;
  bool moves_run_ = false;
  wire::TwinNumbers findings_;  ///< What it shows of gaps and of company.
  std::size_t copies_ = 0;
  wire::Places places_;
  std::vector<std::uint64_t> numbers_;
  std::vector<NumberRange> had_;               ///< The run's stored numbers among them and between.
  std::vector<std::size_t> lacking_;           ///< The places of the quotes that were admitted.
  std::vector<wire::RefusedQuotes> refusals_;  ///< By place, until the receipt is owed.
};

}  // namespace comove
