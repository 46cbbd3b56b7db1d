#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace comove {

/// Decides when a batch that is being filled is cut. Each batch costs the gateways a round of
/// messages and syncs, so batches are spaced out, except those that may close a window.
class Linger {
 public:
  explicit Linger(Duration spacing) : spacing_(spacing) {}

  /// A live line has added quotes, and the last is stamped `time`.
  void note_live(UnixNanos time) { newest_ = time; }
  /// It has sent a heartbeat, which needs no grace.
  void note_vouched(UnixNanos time) { vouched_ = time; }
  /// The quotes up to number `through` have been cut, and `is_all` if no others wait.
  void note_cut(std::uint64_t through, bool is_all, Instant now);

  Instant due() const;

 private:
  Duration spacing_;
  UnixNanos newest_;
  /// Of the newest quote that has been cut.
  UnixNanos told_;
  UnixNanos vouched_;
  std::uint64_t cut_through_ = 0;
  Instant cut_at_;
};

}  // namespace comove
