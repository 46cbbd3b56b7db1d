// What a Leader logs so that the logs divide the names of lines. line_owners.hpp has the rules.
#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/sites/line_owners.hpp"
#include "wire/log_identity.hpp"
#include "wire/settings.hpp"

namespace comove {

/// One record notes a restore and the sites to await, so each restore is acted on once.
void Leader::start_claims(wire::LogIdentity restored_as) {
  if (!cluster_.site.empty()) {
    return log_claims(standing_at_start(ledger_, cluster_, restored_as, env_.entropy()));
  }
  const std::string identity = wire::format_identity(restored_as);
  if (restored_as != 0 && std::ranges::count(standing_of(ledger_).heeded(), identity) == 0) {
    await_declared_lines();
    wire::LineClaims standing = next_round(ledger_, cluster_, restored_as);
    standing.clear_heeded();
    standing.add_heeded(identity);
    const std::vector<std::string> sites = sites_to_await(ledger_, cluster_);
    standing.mutable_awaited()->Assign(sites.begin(), sites.end());
    log_claims(std::move(standing));
  }
  review_round();
  for (const Site& site : cluster_.sites) listed_sites_.push_back(line_of_site(site.name));
  // Only a site that has a line here can be called gone.
  for (const std::string& site : standing_of(ledger_).awaited()) listed_sites_.push_back(site);
}

void Leader::take(wire::LineClaims claims) {
  require_valid(claims);
  if (!cluster_.site.empty()) return log_claims(standing_after(claims, ledger_));
  const std::uint64_t round = standing_of(ledger_).round();
  // The site has heard a round that this log has forgotten, and would heed no lower one.
  if (claims.round() > round) {
    log_claims(next_round(ledger_, cluster_, env_.entropy(), claims.round()));
  }
  if (claims.round() != round) return;
  const std::string site = claims.site();
  if (!ledger_.claims().contains(site) && std::ssize(ledger_.claims()) > wire::kMaxLines) {
    throw Error("the main log has known {} sites already: reuse the name of one", wire::kMaxLines);
  }
  log_claims(with_earlier_names(std::move(claims), ledger_));
  review_round();
  // The entries of a site that is gone are not in force, so they guard none of its lines yet.
  if (!is_gone(ledger_, site)) stop_awaiting(site);
}

void Leader::review_round() {
  if (needs_round(ledger_, cluster_)) log_claims(next_round(ledger_, cluster_, env_.entropy()));
}

void Leader::stop_awaiting(const std::string& site_line) {
  wire::LineClaims standing = standing_of(ledger_);
  const auto found = std::ranges::find(standing.awaited(), site_line);
  if (found == standing.awaited().end()) return;
  standing.mutable_awaited()->erase(found);
  log_claims(std::move(standing));
}

void Leader::log_claims(wire::LineClaims claims) {
  const auto known = ledger_.claims().find(claims.site());
  if (known != ledger_.claims().end() &&
      claims.SerializeAsString() == known->second.SerializeAsString()) {
    return;
  }
  wire::Record record;
  *record.mutable_line_claims() = std::move(claims);
  apply_and_append(record);
}

}  // namespace comove
