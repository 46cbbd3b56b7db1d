#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.hpp"
#include "runtime/link.hpp"

namespace comove {

/// Tells a peer that falls behind from one that is only busy with a burst, or with catching up.
///
/// A slow peer is passed over, and later sent a greeting or a snapshot. Were that counted against
/// it, it would be passed over again, and never catch up.
class BacklogWatch {
 public:
  /// What is sent for one version may be over the bound, and gets this long to join the queue.
  static constexpr Duration kGrace = 500ms;

  explicit BacklogWatch(std::size_t bound_bytes) : bound_bytes_(bound_bytes) {}

  /// Whether the peer is to be sent the next message of a stream. Ask before each.
  bool keeps_up(const Link& link, Instant now) {
    const std::size_t backlog = link.backlog_bytes();
    excused_bytes_ = std::min(excused_bytes_, backlog);
    if (backlog <= bound_bytes_ + excused_bytes_) grace_ends_ = now + kGrace;
    return now < grace_ends_;
  }

  /// Whether the peer has room for a catch-up.
  bool has_drained(const Link& link) const { return link.backlog_bytes() <= bound_bytes_; }

  /// Sends part of a catch-up. The bound is raised by as much, until the backlog has come down.
  void catch_up(Link& link, wire::Frame frame) {
    excused_bytes_ += frame->size();
    link.send(std::move(frame));
  }

 private:
  std::size_t bound_bytes_;
  std::size_t excused_bytes_ = 0;
  Instant grace_ends_ = Instant::min();
};

}  // namespace comove
