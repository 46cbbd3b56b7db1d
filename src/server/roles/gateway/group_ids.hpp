// Screens, links and alerts have seen ids that the ledger no longer knows of: those of the lost end
// of a restored log, and those of a list view whose chain is forgotten. So the ledger has one floor
// for all new ids, which the leader raises above those.
#pragma once

#include <cstdint>
#include <optional>

#include "roles/gateway/state/ledger.hpp"
#include "wire/log_identity.hpp"

namespace comove {

/// Moves the ids of an unfolded result's new groups, and its next id, up to the floor. Its judge
/// has gone by the floor of its step, which may be older than a restore. Returns whether it moved
/// them.
bool lift_ids(wire::Result& result, std::uint64_t floor);

/// A leader's part in that. It never seals faster than one possible id in each kTimeOfAnId, so the
/// time that a restore has lost bounds the ids that it has lost.
class GroupIds {
 public:
  /// Ten groups allow 10,000 seals a second.
  static constexpr Duration kTimeOfAnId = 10us;

  /// Call it for a main log that has been restored.
  void set_restored(wire::LogIdentity identity) { restored_ = identity; }

  /// The change that raises the floor, if one must come before the next seal, or before `next`.
  std::optional<wire::CatalogChange> raise_floor(const Ledger& ledger, UnixNanos now,
                                                 const wire::CatalogChange& next = {});

  /// Whether the floor has yet to be raised for a restore.
  bool awaits_floor(const Ledger& ledger) const;

  /// How long the next seal must wait, if at all.
  std::optional<Duration> wait(UnixNanos now) const;
  void note_seal(const wire::Settings& settings, UnixNanos now);

 private:
  std::optional<wire::LogIdentity> restored_;
  /// The time that the ids of this leader's seals have used up.
  std::optional<UnixNanos> spent_until_;
};

}  // namespace comove
