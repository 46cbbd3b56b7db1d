#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "factors/entries.hpp"
#include "factors/remover.hpp"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// The leader's part in residual views. While there is one, it gives each step its residuals by the
/// catalog's table. So no other node needs a table to make or to replay a window.
class FactorKeeper {
 public:
  /// How long history waits for a day's table.
  static constexpr Duration kPatience = 10s;

  /// The ledger is the leader's own.
  explicit FactorKeeper(const Ledger& ledger);

  /// Call it after each change to the catalog.
  void note_change();

  /// The change that asks the publishers for fitted tables, or ends that, if one is due.
  std::optional<wire::CatalogChange> review() const;

  /// For how much longer the next seal is to wait. History runs through a day in moments, so it
  /// waits after a day's first step for that day's table. Then it has the windows of its file. A
  /// live market never waits.
  std::optional<Duration> wait(Instant now);

  /// Takes every step that the ledger seals.
  void apply(wire::Step& step, Instant now);

 private:
  bool is_wanted() const;
  void follow_table();

  const Ledger& ledger_;
  std::set<std::string, std::less<>> residual_lists_;
  /// The table in force.
  factors::ParsedEntry entry_;
  std::optional<factors::Remover> remover_;
  /// The last step's market day if it has days before it, and when its first step was sealed.
  std::int64_t day_ = 0;
  Instant day_sealed_at_;
  /// After a wait in vain there is no other, until a table has come.
  bool has_given_up_ = false;
};

}  // namespace comove
