#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "risk/checking/evaluation.hpp"
#include "risk/checking/shard_of.hpp"

namespace comove::risk {

inline const std::string kShardPrefix = prefix_of(KeyKind::kRuleShard);

/// A shard's rules go at two paces: those of most owners, and those of owners who have held the
/// others up.
inline constexpr std::size_t kLanes = 2;
/// At kLanes times the shard, plus the lane.
using LaneSet = std::bitset<kShards * kLanes>;

/// The version up to which the rules in that lane have had their results, or are interrupted.
inline Version through_in(const wire::RuleShard& lease, std::size_t lane) {
  return to_version(lane == 0 && !lease.costly().empty() ? lease.others_through()
                                                         : lease.through());
}

/// How far all shards have come by their leases, whoever holds them. A holder that beats may yet be
/// overloaded, or unable to record, and this does not depend on its word.
class Progress {
 public:
  /// A shard lags once it has lacked a result for a step and this long. A takeover from a holder
  /// that hangs, and the notice of a stale view, take less.
  static constexpr Duration kMostLag = 10s;

  Progress(Env& env, const Evaluation::Sources& sources) : env_(env), sources_(sources) {}

  /// Call it often.
  void review();

  /// Each stays so until it has caught up.
  LaneSet lagging() const { return lagging_; }
  /// Those that have yet to record that version.
  LaneSet before(Version version) const;

  /// If the rule has work in those lanes, and is not interrupted: the first version that it lacks.
  std::optional<Version> first_lacking(const std::string& id, LaneSet lanes) const;

 private:
  /// The lane has had to reach the target since that time.
  struct Mark {
    Version through;
    Version target;
    Instant since;
  };

  ShardSet with_books() const;

  Env& env_;
  Evaluation::Sources sources_;
  std::array<wire::RuleShard, kShards> leases_;
  std::array<Mark, kShards * kLanes> marks_;
  LaneSet lagging_;
  /// As of that Books::access_changes().
  mutable ShardSet with_books_;
  mutable std::uint64_t access_changes_ = 0;
};

}  // namespace comove::risk
