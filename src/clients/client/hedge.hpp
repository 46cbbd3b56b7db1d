#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.hpp"

namespace comove {

/// Decides when a producer sends its quotes by its spare way too: from when a batch has waited
/// twice as long as usual for its receipt, until a little after that last happened. It has no
/// clock.
class Hedge {
 public:
  /// The quotes up to this number have been sent.
  void note_sent(std::uint64_t through, Instant now);
  void note_acknowledged(std::uint64_t through, Instant now);

  /// When the oldest batch will be overdue, if any is waiting.
  std::optional<Instant> due() const;

  /// Whether to use the spare way now.
  bool is_on(Instant now);

 private:
  struct Sent {
    std::uint64_t through = 0;
    Instant at;
    bool by_both = false;
    /// It was sent again by the spare way, so its wait is partly of our own making.
    bool is_resent = false;
  };

  Duration patience() const;
  bool is_in_spell(Instant now) const;

  std::deque<Sent> waiting_;
  std::uint64_t sent_ = 0;
  std::uint64_t acknowledged_ = 0;
  Duration usual_wait_ = 20ms;
  Instant moved_at_;
  bool is_overloaded_ = false;
  /// When a batch was last overdue, and how many quotes had been sent by then.
  Instant overdue_at_;
  std::uint64_t overdue_sent_ = 0;
};

}  // namespace comove
