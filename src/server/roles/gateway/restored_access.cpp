#include "roles/gateway/restored_access.hpp"

#include "users/audit_trail.hpp"
#include "users/held_access.hpp"
#include "users/keyring.hpp"

namespace comove {

bool RestoredAccess::awaits_hold(const Catalog& catalog) const {
  return cluster_.site.empty() && users::awaits_hold(catalog, log_.roster().lineage());
}

void RestoredAccess::poll(Leader& leader) {
  const Catalog& catalog = leader.ledger().catalog();
  const std::optional<UnixNanos> now = leader.clock();
  if (!now || !awaits_hold(catalog)) return;
  const wire::Lineage& lineage = log_.roster().lineage();
  wire::CatalogChange change;
  change.set_id(env_.entropy());
  change.set_seen(catalog.revision());
  const users::Spared spared{.access = !cluster_.credentials.secured(), .destinations = true};
  if (users::add_hold(change, catalog, lineage, *now, spared) && !spared.access) {
    const users::Caller who{.name = std::string(users::kNodeFile)};
    const std::string what = fmt::format(
        "restored the log from {}, so the trail may lack the lines just before this; ended every "
        "session, and held every token and share",
        lineage.restore().source());
    users::attach_audit(env_, change, {*now, node_, who, users::Event::kChange, what});
  }
  leader.propose(std::move(change));
}

}  // namespace comove
