#include "roles/gateway/sites/audit_relay.hpp"

#include <utility>

#include "catalog/audit.hpp"

namespace comove {
namespace {

constexpr int kMaxChangeLines = 100;

}  // namespace

void AuditRelay::keep_lines(wire::CatalogChange& change) {
  for (wire::CatalogEntry& entry : *change.mutable_writes()) {
    if (entry.key().starts_with(kAuditPrefix) && !entry.value().empty()) entry.set_removed(false);
  }
}

void AuditRelay::poll(const Catalog& committed, Leader& leader) {
  if (sending_) return;
  if (!sent_.empty()) forget_sent(leader);
  wire::CatalogChange change;
  for (const auto& [key, line] : committed.starting_with(kAuditPrefix)) {
    if (change.writes_size() == kMaxChangeLines) break;
    if (leader.ledger().catalog().find(key) == nullptr) continue;
    // It keeps its key, so readers know it again if it is sent twice.
    (*change.add_writes() = line).set_removed(true);
  }
  if (change.writes().empty()) return main_.reset();
  if (!main_) {
    main_.emplace(env_, cluster_.at_site(""), node_, std::vector{std::string(kAuditPrefix)},
                  CatalogClient::OnChange{});
  }
  sending_ = main_->change(change, [this, change](const wire::CatalogOutcome& outcome) {
    sending_.reset();
    if (outcome.verdict() != wire::CatalogOutcome::MADE) return;
    for (const wire::CatalogEntry& line : change.writes()) sent_.push_back(line.key());
  });
}

void AuditRelay::forget_sent(Leader& leader) {
  wire::CatalogChange change;
  change.set_id(env_.entropy());
  change.set_seen(leader.ledger().catalog().revision());
  for (const std::string& key : std::exchange(sent_, {})) {
    wire::CatalogEntry& removal = *change.add_writes();
    removal.set_key(key);
    removal.set_removed(true);
  }
  leader.propose(std::move(change));
}

}  // namespace comove
