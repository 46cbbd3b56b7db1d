#include "roles/gateway/restored_access.hpp"

#include "users/audit_trail.hpp"
#include "users/held_access.hpp"
#include "users/keyring.hpp"

namespace comove {

bool RestoredAccess::awaits_hold(const Catalog& catalog) const {
  return users::awaits_hold(catalog, log_.roster().lineage());
}

void RestoredAccess::poll(Leader& leader) {
  const Catalog& catalog = leader.ledger().catalog();
  const std::optional<UnixNanos> now = leader.clock();
  if (!now || !awaits_hold(catalog)) return;
  const wire::Lineage& lineage = log_.roster().lineage();
  wire::CatalogChange change;
  change.set_id(env_.entropy());
  change.set_seen(catalog.revision());
  const bool is_main = cluster_.site.empty();
  const bool is_secured = cluster_.credentials.secured();
  const users::Spared spared{.access = !is_main || !is_secured,
                             .destinations = lineage.restore().is_no_drill()};
  if (users::add_hold(change, catalog, lineage, *now, spared) && is_secured) {
    const users::Caller who{.name = std::string(users::kNodeFile)};
    std::string what = "restored the log of site " + cluster_.site;
    if (is_main) {
      what = fmt::format(
          "restored the log from {}, so the trail may lack the lines just before this; ended every "
          "session, and held every token and share",
          lineage.restore().source());
    }
    users::attach_audit(env_, change, {*now, node_, who, users::Event::kChange, what});
  }
  leader.propose(std::move(change));
}

}  // namespace comove
