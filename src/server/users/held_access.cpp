#include "users/held_access.hpp"

#include <algorithm>
#include <utility>

#include "catalog/list_view.hpp"
#include "users/entries.hpp"
#include "wire/log_identity.hpp"

namespace comove::users {
namespace {

const std::string kHeldTokens = kHeldPrefix + kTokenPrefix;

void write(wire::CatalogChange& change, const std::string& key, std::string value,
           std::int64_t expires_ns = 0) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  entry.set_value(std::move(value));
  entry.set_expires_ns(expires_ns);
}

void remove(wire::CatalogChange& change, const std::string& key) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  entry.set_removed(true);
}

void require_unchanged(wire::CatalogChange& change, const wire::CatalogEntry& entry) {
  wire::CatalogChange::Condition& condition = *change.add_conditions();
  condition.set_key(entry.key());
  condition.set_revision(entry.revision());
}

/// Leaves room for the largest view.
bool is_full(const wire::CatalogChange& change) {
  constexpr int kMaxWrites = 256;
  return change.writes_size() >= kMaxWrites || change.ByteSizeLong() > Catalog::kMaxChangeBytes / 4;
}

bool add_tokens(wire::CatalogChange& change, const Catalog& catalog) {
  for (const auto& [key, entry] : catalog.starting_with(kTokenPrefix)) {
    if (is_full(change)) return false;
    remove(change, key);
    write(change, kHeldPrefix + key, entry.value(), entry.expires_ns());
  }
  return true;
}

bool add_shares(wire::CatalogChange& change, const Catalog& catalog) {
  for (const auto& [key, entry] : catalog.starting_with(lists::kViewPrefix)) {
    const lists::Definition shared = lists::definition_in(&entry);
    if (!shared || shared->shares().empty()) continue;
    if (is_full(change)) return false;
    wire::ListView list = *shared;
    wire::ListView held;
    held.mutable_shares()->Swap(list.mutable_shares());
    held.mutable_shared_after()->Swap(list.mutable_shared_after());
    write(change, key, list.SerializeAsString());
    write(change, kHeldPrefix + key, held.SerializeAsString());
  }
  return true;
}

}  // namespace

bool awaits_hold(const Catalog& catalog, const wire::Lineage& log) {
  const wire::CatalogEntry* done = catalog.find(Catalog::kRestoredKey);
  return log.has_restore() &&
         (done == nullptr || done->value() != wire::format_identity(log.identity()));
}

bool add_hold(wire::CatalogChange& change, const Catalog& catalog, const wire::Lineage& log,
              UnixNanos now) {
  const bool is_last = add_tokens(change, catalog) && add_shares(change, catalog);
  if (is_last) end_sessions(change, "", now);
  write(change, std::string(Catalog::kRestoredKey),
        is_last ? wire::format_identity(log.identity()) : "");
  return is_last;
}

std::vector<Caller> held_tokens(const Catalog& catalog, UnixNanos now) {
  return named_tokens(catalog, now, kHeldTokens);
}

std::vector<HeldShares> held_shares(const Catalog& catalog) {
  std::vector<HeldShares> all;
  for (const auto& [key, entry] : catalog.starting_with(lists::kHeldSharesPrefix)) {
    const wire::CatalogEntry* view = catalog.find(key.substr(kHeldPrefix.size()));
    wire::ListView held;
    if (view != nullptr && view->revision() == entry.revision() &&
        held.ParseFromString(entry.value())) {
      all.push_back({key.substr(lists::kHeldSharesPrefix.size()),
                     {held.shares().begin(), held.shares().end()}});
    }
  }
  return all;
}

void reinstate(wire::CatalogChange& change, const Caller& holder, const Catalog& catalog) {
  const wire::CatalogEntry& held = *catalog.find(held_key(holder));
  require_unchanged(change, held);
  remove(change, held.key());
  write(change, holder.token_key, held.value(), held.expires_ns());
}

void reinstate(wire::CatalogChange& change, const HeldShares& held, const Catalog& catalog) {
  const wire::CatalogEntry& view = *catalog.find(lists::kViewPrefix + held.view);
  require_unchanged(change, view);
  remove(change, lists::kHeldSharesPrefix + held.view);
  // Two encoded messages in a row are read as one.
  write(change, view.key(),
        view.value() + catalog.find(lists::kHeldSharesPrefix + held.view)->value());
}

}  // namespace comove::users
