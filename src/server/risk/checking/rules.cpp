#include "risk/checking/rules.hpp"

#include <algorithm>

#include "exposure/rule_checker.hpp"
#include "risk/checking/shard_of.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"

namespace comove::risk {

std::size_t weight_of(const wire::CatalogEntry& rule) {
  constexpr std::size_t kRuleBytes = 512;
  return 1 + rule.value().size() / kRuleBytes;
}

Rule::Rule(const wire::CatalogEntry& entry, const Aliases& aliases, bool is_secured)
    : terms(value_in<wire::Rule>(&entry)),
      revision(entry.revision()),
      weight(weight_of(entry)),
      after(std::max(to_version(entry.sealed()),
                     std::chrono::floor<std::chrono::seconds>(to_time(entry.written_ns())))),
      maker(users::caller_in(terms.grant()).value_or(users::Caller{})) {
  has_no_owner = is_secured && maker.name == users::kAnyone;
  if (has_no_owner) maker = {};
  maker.is_unlimited = maker.name == users::kAnyone || maker.name == users::kNodeFile;
  bare_maker = {.name = maker.name, .rights = {users::Right::kRead}, .is_former = true};
  for (const std::string& symbol : terms.symbols()) watched.push_back(aliases.key_of(symbol));
}

std::string grant_for_rules(users::Caller who) {
  if (!who.token.empty()) {
    who.session.clear();
    who.until = UnixNanos::max();
  } else if (!who.session.empty()) {
    who.session = "of a rule";
  }
  return users::grant_of(who);
}

void Rules::take(std::string_view key, const wire::CatalogEntry* entry, const Aliases& aliases) {
  const std::string id{key.substr(kRulePrefix.size())};
  if (const auto former = view_of_.extract(id)) {
    OfView& rules = by_view_.at(former.mapped());
    const Rule gone = std::move(rules.extract(id).mapped());
    weight_ -= gone.weight;
    const auto owner = owners_.find(gone.terms.owner());
    owner->second.weight -= gone.weight;
    owner->second.ids.erase(id);
    if (owner->second.ids.empty()) owners_.erase(owner);
    if (rules.empty()) by_view_.erase(former.mapped());
  }
  covering_.erase(id);
  if (entry == nullptr) return;
  Rule rule(*entry, aliases, is_secured_);
  if (covers_each_book(rule.terms)) covering_.insert(id);
  weight_ += rule.weight;
  OfOwner& owner = owners_[rule.terms.owner()];
  owner.weight += rule.weight;
  owner.ids.insert(id);
  const std::string& view = view_of_[id] = rule.terms.view();
  by_view_[view].emplace(id, std::move(rule));
}

void Rules::take_sign_in(std::string_view key, const wire::CatalogEntry* entry) {
  const std::string owner{key.substr(kSignInPrefix.size())};
  sign_ins_.erase(owner);
  if (entry != nullptr)
    sign_ins_[owner] = users::caller_in(entry->value()).value_or(users::Caller{});
}

const Rule* Rules::find(const std::string& id) const {
  const auto view = view_of_.find(id);
  return view != view_of_.end() ? &by_view_.at(view->second).at(id) : nullptr;
}

const users::Caller& Rules::last_credential_of(const Rule& rule) const {
  const auto newest = rule.maker.token.empty() ? sign_ins_.find(rule.maker.name) : sign_ins_.end();
  return newest != sign_ins_.end() ? newest->second : rule.maker;
}

const users::Caller* Rules::credential_of(const Rule& rule, const Catalog& catalog,
                                          UnixNanos now) const {
  const users::Caller& owner = last_credential_of(rule);
  return users::verdict_on(owner, &catalog, now) == users::Verdict::kValid ? &owner : nullptr;
}

bool Rules::follows(const std::string& owner) const {
  return sign_ins_.contains(owner) || owners_.contains(owner);
}

wire::RuleState state_of(const Catalog& catalog, const std::string& id, std::uint64_t revision) {
  auto state = value_in<wire::RuleState>(catalog.find(kRuleStatePrefix + id));
  if (state.rule() != revision) state.Clear();
  state.set_rule(revision);
  return state;
}

bool lasts(const wire::Alert& alert, const Catalog& catalog) {
  const wire::CatalogEntry* rule = catalog.find(kRulePrefix + alert.rule());
  if (rule == nullptr) return false;
  const bool is_of_part = !alert.book().empty() && value_in<wire::Rule>(rule).book().empty();
  const wire::RuleState state = state_of(
      catalog, is_of_part ? part_id(alert.rule(), alert.book()) : alert.rule(), rule->revision());
  if (alert.kind() == wire::Alert::INTERRUPTED) {
    return state.interrupted_from() == alert.version() && state.reason() == alert.reason();
  }
  return alert.lasting() &&
         std::ranges::count(state.causes(), alert.version(), &wire::RuleState::Cause::since) > 0;
}

wire::CatalogEntry& add_write(wire::CatalogChange& change, const std::string& key,
                              const google::protobuf::MessageLite* value) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  value != nullptr ? entry.set_value(value->SerializeAsString()) : entry.set_removed(true);
  return entry;
}

}  // namespace comove::risk
