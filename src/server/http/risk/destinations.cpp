// The part of RiskApi that is about destinations.
#include <algorithm>
#include <utility>

#include "http/access.hpp"
#include "http/risk/risk_api.hpp"
#include "screen/json.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using risk::kDestinationPrefix;

constexpr std::ptrdiff_t kMostDestinations = 32;

json::object describe_entry(const wire::CatalogEntry& entry, bool for_operator) {
  const auto destination = risk::value_in<wire::Destination>(&entry);
  json::object fields{{"name", entry.key().substr(kDestinationPrefix.size())},
                      {"kind", risk::name_of(destination.kind())},
                      {"revision", entry.revision()}};
  if (for_operator) fields["url"] = destination.url();
  return fields;
}

std::ptrdiff_t count_rules_to(const Catalog& catalog, const std::string& destination) {
  return std::ranges::count_if(catalog.starting_with(risk::kRulePrefix), [&](const auto& each) {
    return std::ranges::count(risk::value_in<wire::Rule>(&each.second).to(), destination) > 0;
  });
}

}  // namespace

void RiskApi::handle_destination(const Request& request, const Call& call, const Asker& asker) {
  if (only_reads(request)) {
    require(call.who, users::Action::kRead);
    return read(asker, [=, this] { return get_destinations(call.who, call.key); });
  }
  if (call.is_delete) {
    const auto attempt = [=, this]() -> Step {
      if (const auto rules = count_rules_to(catalog(), call.name); rules > 0) {
        return error_response(
            Status::conflict,
            fmt::format("{} rules send to {}; change those first, or give it another url", rules,
                        call.name),
            "in use");
      }
      Step step = remove(call, kHeldPrefix + call.key);
      if (auto* commit = std::get_if<Jobs::Commit>(&step)) {
        wire::CatalogChange::Condition& no_new_rule = *commit->change.add_conditions();
        no_new_rule.set_key(risk::kRulePrefix);
        no_new_rule.set_is_prefix(true);
        no_new_rule.set_revision(catalog().revision());
      }
      return step;
    };
    return change(asker, call, attempt);
  }
  const wire::Destination destination = risk::parse_destination(request.body());
  change(asker, call, [=, this] { return put_destination(call, destination); });
}

Jobs::Step RiskApi::get_destinations(const users::Caller& who, const std::string& key) {
  const bool is_operator = users::may(who, users::Action::kOperate);
  json::object all;
  json::array& shown = all["destinations"].emplace_array();
  for (const auto& [own, entry] : catalog().starting_with(kDestinationPrefix)) {
    if (!key.empty() && own != key) continue;
    json::object fields = describe_entry(entry, is_operator);
    if (is_operator) {
      const wire::Alerting::Delivery delivery = risk::delivery_in(service_.alerting(), entry);
      const auto waiting = risk::undelivered(service_.alerts(), delivery);
      if (!waiting) return Jobs::Wait{};
      fields["waiting"] = waiting->size();
      fields["error"] = delivery.error().empty() ? json::value() : json::value(delivery.error());
    }
    if (!key.empty()) return tagged(fields, entry.revision());
    shown.push_back(std::move(fields));
  }
  if (!key.empty()) return no_such("destination", key.substr(kDestinationPrefix.size()));
  return json_response(screen::compact(all));
}

Jobs::Step RiskApi::put_destination(const Call& call, wire::Destination destination) {
  const wire::CatalogEntry* former = catalog().find(call.key);
  const bool is_new = former == nullptr;
  destination.set_after(is_new ? service_.alerting().last_id()
                               : risk::value_in<wire::Destination>(former).after());
  wire::CatalogChange change;
  const wire::CatalogEntry wanted = risk::add_write(change, call.key, &destination);
  const auto answer = [=](wire::CatalogEntry entry) {
    entry.MergeFrom(wanted);
    return tagged(describe_entry(entry, true), entry.revision(),
                  is_new ? Status::created : Status::ok);
  };
  // One that is as it was is written too, which has a destination that was given up tried again.
  if (!call.preconditions.hold(is_new ? 0 : former->revision())) {
    if (!is_new && former->value() == wanted.value()) return Jobs::as_it_is(answer(*former));
    return changed("destination", call.name);
  }
  if (is_new &&
      std::ranges::distance(catalog().starting_with(kDestinationPrefix)) >= kMostDestinations) {
    return limit_response(
        Status::too_many_requests, "destinations",
        fmt::format("the cluster may have {} destinations; delete one", kMostDestinations));
  }
  return Jobs::Commit{std::move(change),
                      fmt::format("{} destination {}", is_new ? "created" : "changed", call.id),
                      answer};
}

}  // namespace comove::http
