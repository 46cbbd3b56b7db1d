// The part of RiskApi that is about rules.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "http/risk/risk_api.hpp"
#include "screen/json.hpp"
#include "users/view_rights.hpp"
#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;

/// One owner may have half.
constexpr std::size_t kMostRules = 100'000;
/// Each is checked once for every book that its owner may read.
constexpr std::size_t kMostCoveringOfOne = 8;

/// Whoever may clear away a leaver's books may do so with the rules too.
bool may_see(const users::Caller& who, std::string_view owner) {
  return who.name == owner ||
         users::may(who, users::Action::kManage, {users::Thing::Kind::kBook, std::string{owner}});
}

/// That of the rule itself, or else of one of its books.
std::string fault_of(const Catalog& catalog, const std::string& id, const risk::Rule& rule) {
  std::string fault = risk::state_of(catalog, id, rule.revision).reason();
  if (!fault.empty() || !risk::covers_each_book(rule.terms)) return fault;
  const std::string prefix = risk::kRuleStatePrefix + risk::part_prefix(id);
  for (const auto& [key, entry] : catalog.starting_with(prefix)) {
    const auto state = risk::value_in<wire::RuleState>(&entry);
    if (state.rule() == rule.revision && !state.reason().empty()) return state.reason();
  }
  return {};
}

json::object describe_entry(const wire::CatalogEntry& entry, risk::Service& service,
                            const risk::Instruments& market) {
  const risk::Aliases& aliases = service.books().aliases();
  const std::chrono::seconds step = service.market().step();
  const risk::Rule rule(entry, aliases, service.rules().is_secured());
  const std::string id = entry.key().substr(risk::kRulePrefix.size());
  json::object fields{
      {"name", documents::name_of(id)},
      {"id", rule.has_no_owner ? id + documents::kOwnerMark + rule.terms.owner() : id},
      {"owner", rule.terms.owner()},
      {"revision", rule.revision},
      {"first_version", count(wire::floor_version(rule.after, step) + step)}};
  for (const auto& field : risk::describe_rule(rule.terms)) fields[field.key()] = field.value();
  const std::string fault = fault_of(service.catalog().copy(), id, rule);
  if (!fault.empty()) fields["fault"] = fault;
  json::array& unmatched = fields["unmatched"].emplace_array();
  for (const std::string& symbol : rule.terms.symbols()) {
    if (!market.has(aliases.key_of(symbol))) unmatched.emplace_back(symbol);
  }
  return fields;
}

/// Each rule on every book is checked, and remembered, once for each.
std::optional<Response> refuse_parts(risk::Service& service, const std::string& id,
                                     const users::Caller& who, UnixNanos now) {
  const risk::Rules& rules = service.rules();
  const risk::Books& books = service.books();
  constexpr std::size_t kMost = risk::ShardRules::kMostParts;
  if ((rules.covering().size() + 1) * books.heads().size() <= kMost) return std::nullopt;
  // A change of its limit adds nothing.
  if (rules.covering().contains(id)) return std::nullopt;
  std::size_t parts = books.count_readable(who);
  std::map<std::pair<std::string, std::string>, std::size_t> by_credential;
  for (const std::string& other : rules.covering()) {
    const risk::Rule& rule = *rules.find(other);
    const auto [known, is_new] = by_credential.try_emplace({rule.maker.name, rule.maker.token_key});
    if (is_new)
      known->second = books.count_readable(rules.reader_of(rule, service.catalog().copy(), now));
    parts += known->second;
  }
  if (parts <= kMost) return std::nullopt;
  return limit_response(
      Status::too_many_requests, "covered_books",
      fmt::format("all rules on every book may cover {} books together; name a book", kMost));
}

std::optional<Response> refuse_growth(const risk::Rules& rules, const std::string& id,
                                      const wire::Rule& wanted, std::size_t weight) {
  static const risk::Rules::OfOwner kNone;
  const auto found = rules.by_owner().find(wanted.owner());
  const risk::Rules::OfOwner& owner = found != rules.by_owner().end() ? found->second : kNone;
  const auto covers = [&](const std::string& other) {
    return other != id && risk::covers_each_book(rules.find(other)->terms);
  };
  if (risk::covers_each_book(wanted) &&
      std::cmp_greater_equal(std::ranges::count_if(owner.ids, covers), kMostCoveringOfOne)) {
    return limit_response(
        Status::too_many_requests, "owner_rules",
        fmt::format("one owner may have {} rules on every book; name a book", kMostCoveringOfOne));
  }
  const risk::Rule* former = rules.find(id);
  const std::size_t freed = former != nullptr ? former->weight : 0;
  const std::size_t all = rules.weight() + weight - freed;
  const std::size_t own = owner.weight + weight - freed;
  if (own > kMostRules / 2) {
    return limit_response(Status::too_many_requests, "owner_rules",
                          fmt::format("one owner may have {} rules; delete some", kMostRules / 2));
  }
  if (all <= kMostRules) return std::nullopt;
  return limit_response(Status::too_many_requests, "all_rules",
                        fmt::format("the cluster may have {} rules; delete some", kMostRules));
}

}  // namespace

void RiskApi::handle_rule(const Request& request, const Call& call, const Asker& asker) {
  if (only_reads(request)) {
    return read(asker, [=, this] {
      const wire::CatalogEntry* entry =
          may_see(call.who, owner_in(call.id)) ? catalog().find(call.key) : nullptr;
      if (entry == nullptr) return no_such("rule", call.name);
      return tagged(describe_entry(*entry, service_, instruments()), entry->revision());
    });
  }
  if (call.is_delete) {
    return change(asker, call,
                  [=, this] { return remove(call, risk::kRuleStatePrefix + call.id); });
  }
  const wire::Rule rule = risk::parse_rule(request.body());
  change(asker, call, [=, this] { return put_rule(call, rule); });
}

Jobs::Step RiskApi::list_rules(const users::Caller& who) {
  if (listed_.is_coming()) return Jobs::Wait{};
  json::object fields;
  json::array& rules = fields["rules"].emplace_array();
  std::set<std::string> ids;
  for (const auto& [owner, own] : service_.rules().by_owner()) {
    if (may_see(who, owner)) ids.insert(own.ids.begin(), own.ids.end());
  }
  for (const std::string& id : ids) {
    rules.push_back(
        describe_entry(*catalog().find(risk::kRulePrefix + id), service_, instruments()));
  }
  return json_response(screen::compact(fields));
}

std::optional<Response> RiskApi::resolve(const users::Caller& who, wire::Rule& rule) {
  const wire::Settings& settings = service_.market().settings();
  if (rule.view().empty()) rule.set_view(settings.views(0).name());
  if (wire::find_view(settings, rule.view()) == nullptr) {
    const std::string id = id_meant(who, rule.view());
    const lists::Definition list = lists::find_view(catalog(), id);
    if (!list || !users::readable_after(who, id, list.get())) return no_such_view(rule.view());
    rule.set_view(id);
    rule.set_is_of_list(true);
  }
  if (!rule.book().empty()) {
    const std::string id = id_meant(who, rule.book());
    const risk::HeadPtr head = service_.books().find(who, id);
    if (!head) return no_such("book", rule.book());
    rule.set_book(id);
    rule.set_book_created_in(risk::created_in(head->entry, head->book));
  }
  for (const std::string& name : rule.to()) {
    if (catalog().find(risk::kDestinationPrefix + name) == nullptr)
      return no_such("destination", name);
  }
  return std::nullopt;
}

Jobs::Step RiskApi::put_rule(const Call& call, wire::Rule rule) {
  if (listed_.is_coming()) return Jobs::Wait{};
  const users::Caller& who = call.who;
  if (!call.is_own()) return no_such("rule", call.name);
  if (std::optional<Response> refusal = resolve(who, rule)) return *refusal;
  rule.set_owner(who.name);
  rule.set_grant(risk::grant_for_rules(who));

  wire::CatalogChange change;
  for (const std::string& name : rule.to()) {
    catalog().require_unchanged(change, risk::kDestinationPrefix + name);
  }
  const wire::CatalogEntry wanted = risk::add_write(change, call.key, &rule);
  const wire::CatalogEntry* former = catalog().find(call.key);
  const bool is_new = former == nullptr;
  const auto answer = [=, this](wire::CatalogEntry entry) {
    entry.MergeFrom(wanted);
    return tagged(describe_entry(entry, service_, instruments()), entry.revision(),
                  is_new ? Status::created : Status::ok);
  };
  if (!is_new && former->value() == wanted.value()) return Jobs::as_it_is(answer(*former));
  if (!call.preconditions.hold(is_new ? 0 : former->revision())) return changed("rule", call.name);
  if (auto refusal = refuse_growth(service_.rules(), call.id, rule, risk::weight_of(wanted))) {
    return *refusal;
  }
  if (risk::covers_each_book(rule)) {
    if (auto refusal = refuse_parts(service_, call.id, who, env_.wall_clock())) return *refusal;
  }
  return Jobs::Commit{std::move(change),
                      fmt::format("{} rule {}", is_new ? "created" : "changed", call.id), answer};
}

}  // namespace comove::http
