// Twins are producers that carry one line, and give its quotes the same numbers. They share a run,
// so the rule that holds for a producer's two ways holds for them: the first copy is stored.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"

namespace comove {

/// The run that all twins of this name share.
std::uint64_t twin_run(std::string_view name);

/// What one leader knows of the twins of one run: who is there, and what the newest quotes were.
class Twins {
 public:
  /// Copies are compared with this many of the newest quotes.
  static constexpr std::size_t kRemembered = 1 << 18;

  /// One producer, whichever ways it uses. It lives as long as any of its connections.
  struct Member {
    /// It has said which number it stands at, so its word on the line's time is worth something.
    bool is_placed = false;
    std::uint64_t waits_at = 0;  ///< Its next number, while that is beyond the run's.
    bool has_left = false;
  };

  std::shared_ptr<Member> join(std::uint64_t producer);
  /// Whether a member other than `self` is there that has not left, and meets the condition.
  bool has_other(const Member& self, const std::function<bool(const Member&)>& condition) const;

  /// Throws Error unless the copies are what the run took under the numbers from `first` to `last`,
  /// as far as that is remembered. Returns the first number that could be compared.
  std::uint64_t compare(std::uint64_t first, std::uint64_t last,
                        std::span<const std::uint64_t> numbers,
                        std::span<const std::uint32_t> prints) const;
  /// The run takes these quotes, which are all that there are from the number `first` on.
  void remember(std::uint64_t first, std::span<const std::uint64_t> numbers,
                std::span<const std::uint32_t> prints);

  /// Whether the twin that has waited at `number` since `since` may go on without the numbers
  /// before it, which no other has brought.
  bool ends_wait(const wire::LineState& line, const Member& member, std::uint64_t number,
                 Instant since, Instant now);
  /// Whether that has been granted, and the run has not moved since.
  bool may_skip_to(const wire::LineState& line, std::uint64_t number) const;

 private:
  struct Taken {
    std::uint64_t number;
    std::uint32_t print;
  };
  /// What became of the twins that are ahead, since the run last moved.
  struct Standstill {
    std::uint64_t through = 0;
    Instant since;
    std::uint64_t skips_to = 0;
  };

  std::map<std::uint64_t, std::weak_ptr<Member>> members_;
  std::deque<Taken> taken_;
  std::uint64_t known_from_ = 0;  ///< `taken_` has every quote from this number on.
  Standstill standstill_;
};

/// One connection of a twin. It turns the twin's batches into what the run has yet to take.
class TwinWay {
 public:
  enum class State : std::uint8_t {
    kSending,
    kAhead,     ///< A batch began beyond the run's next number. It and all that follow are dropped.
    kRecalled,  ///< The twin has been asked to open the line again, and so to send those again.
    kEnded,     ///< The twin has left, and awaits its last receipt.
  };

  /// `acknowledged` is the number of the last receipt that the twin has had.
  TwinWay(std::shared_ptr<Twins> twins, std::uint64_t producer, std::uint64_t acknowledged);

  /// Checks a batch, and leaves in `quotes` only the new ones. Returns the batch's other fields as
  /// they hold for the run, or nothing if the twin is ahead. `names` is the connection's table.
  /// Throws Error if the numbers are invalid, or the twins differ.
  std::optional<wire::Batch> admit(const wire::LineState& line, const wire::Batch& batch,
                                   std::span<const std::string> names, std::vector<Quote>& quotes,
                                   Instant now);

  /// Gives the twins' numbers to the record of the quotes that were just admitted, in which they
  /// count from `line.through()` + 1. Numbers that no twin has sent become a range of refusals.
  void renumber(const wire::LineState& line, wire::QuotesRecord& record) const;

  /// Whether a twin that was ahead is to be told now to open the line again. It is so only once.
  bool recall(const wire::LineState& line, Instant now);

  /// Cuts a receipt of the committed `line` down to what this connection has carried, so that a
  /// twin that is behind still sends each quote, and has it compared.
  void limit(const wire::LineState& line, wire::Receipt& receipt) const;

 private:
  bool has_company() const;
  void read_numbers(const wire::Batch& batch);
  void take_prints(std::span<const std::string> names, std::span<const Quote> quotes);
  void check_copies(const wire::LineState& line, std::span<const Quote> copies) const;
  wire::Batch marks_of(const wire::LineState& line, const wire::Batch& batch);

  std::shared_ptr<Twins> twins_;
  std::shared_ptr<Twins::Member> member_;
  State state_ = State::kSending;
  std::uint64_t offered_;    ///< Every quote of the twin up to this number has been admitted.
  std::uint64_t first_ = 0;  ///< Of the last batch, which in kAhead is the one that began it.
  Instant ahead_since_;
  /// If the twin's end was the line's too: the line's count of moves before that record.
  std::optional<std::uint64_t> ends_line_after_;

  std::vector<std::uint64_t> symbol_prints_;
  /// Of the last batch's quotes. After admit(), the numbers are those of its new ones.
  std::vector<std::uint64_t> numbers_;
  std::vector<std::uint32_t> prints_;
};

}  // namespace comove
