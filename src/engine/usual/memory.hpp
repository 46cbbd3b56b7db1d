#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "base/time.hpp"
#include "usual/past.hpp"

namespace comove::usual {

/// Remembers some steps of the present market day and of the five before it.
///
/// What it has of a day depends only on that day's steps. So one that missed some, and was given
/// them later through lack() and recall(), has the same Past as one that was given them all.
class Memory {
 public:
  explicit Memory(std::size_t most_returns = Day::kMostReturns) : most_returns_(most_returns) {}

  /// Takes the committed steps as a Tape does. They may skip ahead, or go back.
  void add(const wire::Step& step);

  /// For the last step that was added, or one that may follow it. Null on the market's first day,
  /// and while any of the days is lacking. The same object as long as its contents are the same.
  PastPtr past_of(const wire::Step& step);

  struct Lack {
    /// Both are included.
    Version from;
    Version to;
    std::int64_t day = 0;
  };

  /// The oldest steps that it has missed and wants, if there are any.
  std::optional<Lack> lack() const;

  /// Takes those of them that the log has, in order. The first names the holder of every slot.
  void recall(const wire::Step& step);

  /// There are no more of those.
  void finish(const Lack& lack);

  /// As past_of() the last step that was added.
  PastPtr past() { return past_of(last_); }

 private:
  struct Entry {
    std::shared_ptr<Day> day;
    /// It has been given all the steps that it wants up to this time.
    std::int64_t reached = 0;
    /// A Past has it, so it must be copied before it changes.
    bool is_shared = false;

    std::int64_t next_wanted() const { return day->runs().after(reached); }
  };

  void take(Entry& entry, const wire::Step& step, Holders& holders);

  std::size_t most_returns_;
  /// By their starts.
  std::map<std::int64_t, Entry> days_;
  /// Only its version, `previous` and `usual`.
  wire::Step last_;
  Holders holders_;
  Holders recalled_holders_;
  PastPtr past_;
};

}  // namespace comove::usual
