#include "catalog/door.hpp"

#include <algorithm>

#include "catalog/active_format.hpp"
#include "catalog/audit.hpp"
#include "catalog/trades.hpp"
#include "wire/format.hpp"

namespace comove {
namespace {

/// Nothing needs a hold, so those leave an eighth of their room to the fences that changes do need.
bool has_room(const wire::CatalogChange& change, const Catalog& catalog, std::size_t weight) {
  const auto is_hold = [](const wire::CatalogEntry& entry) {
    return !entry.removed() && entry.key().starts_with(risk::kHoldPrefix);
  };
  if (catalog.charged_to(Room::kFences) > budget_of(Room::kFences) / weight / 8 * 7 &&
      std::ranges::any_of(change.writes(), is_hold)) {
    return false;
  }
  return catalog.has_room_for(change, weight);
}

}  // namespace

wire::CatalogOutcome::Verdict admit(wire::CatalogChange& change, const Catalog& catalog,
                                    std::size_t weight) {
  using Outcome = wire::CatalogOutcome;
  const bool states_room = active_format(catalog) >= wire::kFormat8;
  change.clear_found_no_room();
  Outcome::Verdict verdict = catalog.decide(change);
  if (verdict == Outcome::MADE && risk::has_late_trades(change, catalog)) {
    verdict = Outcome::CONFLICT;
  }
  if (verdict == Outcome::MADE && states_room && !has_room(change, catalog, weight)) {
    verdict = Outcome::FULL;
  }
  if (verdict == Outcome::MADE) return verdict;

  auto& writes = *change.mutable_writes();
  change.clear_conditions();
  if (verdict == Outcome::FULL && !states_room) {
    // Replicas weigh its entries themselves.
    const auto is_audit = [](const auto& entry) { return entry.key().starts_with(kAuditPrefix); };
    writes.erase(std::remove_if(writes.begin(), writes.end(), is_audit), writes.end());
    for (wire::CatalogEntry& entry : writes) entry.clear_attachment();
    return verdict;
  }
  writes.Clear();
  change.set_found_no_room(verdict == Outcome::FULL);
  if (verdict == Outcome::CONFLICT) change.add_conditions()->set_revision(1);  // No key is empty.
  return verdict;
}

}  // namespace comove
