#pragma once

#include <optional>

#include "log/replicated_log.hpp"

namespace comove::log {

/// The time by which files age. It is the cluster's, so that a minority of wrong clocks cannot move
/// it. A single replica has only its own, so a jump also counts only once it has lasted. Until
/// then files are stamped with the later of the two times, and expire by the earlier.
class AgeClock {
 public:
  /// How long a jump must last.
  static constexpr Duration kProbation = 1h;

  /// `newest` is the latest stamp that the disk bears out. A start far from that is taken for a
  /// jump.
  AgeClock(Env& env, const Config& config, std::optional<UnixNanos> newest)
      : env_(env), config_(config), newest_(newest) {}

  /// For a file that is sealed now.
  UnixNanos stamp();
  /// The time is at least this. Empty while nothing may expire.
  std::optional<UnixNanos> earliest();

 private:
  /// The cluster's time, if it is known. Keeps the members below up to date.
  std::optional<UnixNanos> read();
  UnixNanos believed() const { return UnixNanos{env_.now().time_since_epoch() + *offset_}; }

  Env& env_;
  const Config& config_;
  std::optional<UnixNanos> newest_;
  /// The believed time minus the monotonic clock.
  std::optional<Duration> offset_;
  std::optional<Instant> jumped_at_;
  /// After a doubtful start, nothing is believed until then.
  Instant settles_at_{};
};

}  // namespace comove::log
