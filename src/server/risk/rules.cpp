#include "risk/rules.hpp"

#include <algorithm>

#include "catalog/list_view.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"

namespace comove::risk {

Rule::Rule(const wire::CatalogEntry& entry, const Aliases& aliases)
    : terms(value_in<wire::Rule>(&entry)),
      revision(entry.revision()),
      after(std::max(to_version(entry.sealed()),
                     std::chrono::floor<std::chrono::seconds>(to_time(entry.written_ns())))),
      maker(users::caller_in(terms.grant()).value_or(users::Caller{})) {
  maker.is_unlimited = maker.name == users::kAnyone || maker.name == users::kNodeFile;
  bare_maker = {.name = maker.name, .rights = {users::Right::kRead}};
  for (const std::string& symbol : terms.symbols()) watched.push_back(aliases.key_of(symbol));
}

bool Rule::is_revoked(const Catalog& catalog, UnixNanos now) const {
  return maker.is_revocable() && users::verdict_on(maker, &catalog, now) != users::Verdict::kValid;
}

std::string lasting_grant(users::Caller who) {
  if (!who.session.empty()) {
    who.session = "of a rule";
    who.until = UnixNanos::max();
  }
  return users::grant_of(who);
}

void Rules::take(std::string_view key, const wire::CatalogEntry* entry, const Aliases& aliases) {
  const std::string id{key.substr(kRulePrefix.size())};
  if (const auto former = view_of_.extract(id)) {
    OfView& rules = by_view_.at(former.mapped());
    rules.erase(id);
    if (rules.empty()) by_view_.erase(former.mapped());
  }
  if (entry == nullptr) return;
  Rule rule(*entry, aliases);
  const std::string& view = view_of_[id] = rule.terms.view();
  by_view_[view].emplace(id, std::move(rule));
}

std::optional<users::Thing> list_view_in(const Catalog& catalog, std::string_view id) {
  const lists::Definition list = lists::find_view(catalog, id);
  if (!list) return std::nullopt;
  return users::Thing{
      users::Thing::Kind::kView, list->owner(), {list->shares().begin(), list->shares().end()}};
}

wire::CatalogEntry& add_write(wire::CatalogChange& change, const std::string& key,
                              const google::protobuf::MessageLite* value) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  value != nullptr ? entry.set_value(value->SerializeAsString()) : entry.set_removed(true);
  return entry;
}

void require_unchanged(wire::CatalogChange& change, const Catalog& catalog,
                       const std::string& key) {
  wire::CatalogChange::Condition& condition = *change.add_conditions();
  condition.set_key(key);
  if (const wire::CatalogEntry* entry = catalog.find(key))
    condition.set_revision(entry->revision());
}

}  // namespace comove::risk
