#include "roles/gateway/stand_in_audit.hpp"

#include <optional>
#include <string>
#include <utility>

#include "users/audit_trail.hpp"
#include "users/keyring.hpp"

namespace comove {

void audit_stand_ins(Env& env, const wire::Roster& roster, std::string_view node, Leader& leader) {
  const Catalog& catalog = leader.ledger().catalog();
  for (const wire::Seat& seat : roster.seats()) {
    if (!seat.stands_in()) continue;
    const std::string key = prefix_of(KeyKind::kStandIn) + seat.name();
    const std::string generation = std::to_string(seat.generation());
    const wire::CatalogEntry* audited = catalog.find(key);
    const std::optional<UnixNanos> now = leader.clock();
    if (!now || (audited != nullptr && audited->value() == generation)) continue;
    wire::CatalogChange change;
    change.set_id(env.entropy());
    change.set_seen(catalog.revision());
    wire::CatalogEntry& mark = *change.add_writes();
    mark.set_key(key);
    mark.set_value(generation);
    const users::Caller who{.name = std::string(users::kNodeFile)};
    const std::string what = fmt::format("called {} gone, and gave its seat to {}", seat.name(),
                                         to_string(address_of(seat)));
    users::attach_audit(env, change, {*now, node, who, users::Event::kChange, what});
    leader.propose(std::move(change));
  }
}

}  // namespace comove
