#include "http/risk/risk_api.hpp"

#include <utility>

namespace comove::http {
namespace {

risk::Aliases aliases_in(const history::Names& names) {
  risk::Aliases aliases;
  for (const auto& [symbol, instrument] : names) {
    for (const std::string& alias : instrument.aliases) aliases.add(alias, symbol);
  }
  return aliases;
}

}  // namespace

RiskApi::RiskApi(Env& env, const Cluster& cluster, const NodeSpec& spec,
                 const publisher::Outlook& publisher, users::Registry& registry,
                 history::History& history)
    : env_(env),
      publisher_(publisher),
      registry_(registry),
      history_(history),
      service_(env, cluster, spec, aliases_in(history.names()), [this] { jobs_.wake(); }),
      listed_(env, history.archive(), [this] { jobs_.wake(); }),
      jobs_(env, service_.catalog(), publisher, registry) {}

bool RiskApi::handle(Route route, const Request& request, const Target& target,
                     const Asker& asker) {
  const users::Caller& who = asker.who;
  const auto call = [&](KeyKind kind) { return Call{request, who, kind, name_in(target)}; };
  if (route == Route::kBook) {
    handle_book(request, target, call(KeyKind::kBook), asker);
  } else if (route == Route::kBooks && !only_reads(request)) {
    if (!target.text("mine").empty()) throw Error("mine goes with a GET");
    handle_trades(request, asker);
  } else if (route == Route::kRule) {
    handle_rule(request, call(KeyKind::kRule), asker);
  } else if (route == Route::kDestination) {
    handle_destination(request, call(KeyKind::kDestination), asker);
  } else if (route == Route::kBooks) {
    list_books(target, asker);
  } else if (route == Route::kRules) {
    read(asker, [=, this] { return list_rules(who); });
  } else if (route == Route::kDestinations) {
    read(asker, [=, this] { return get_destinations(who, {}); });
  } else if (route == Route::kAlerts) {
    list_alerts(target, asker);
  } else if (route == Route::kInbox) {
    handle_inbox(request, target, asker);
  } else {
    return false;
  }
  return true;
}

Jobs::Attempt RiskApi::when_ready(Jobs::Attempt attempt) {
  return [this, attempt = std::move(attempt)] {
    return service_.market().is_ready() ? attempt() : Jobs::Wait{};
  };
}

Jobs::Step RiskApi::remove(const Call& call, const std::string& other, std::uint64_t revision) {
  const wire::CatalogEntry* entry = catalog().find(call.key);
  // Nobody but its owner could bring it back, and others must not learn whether it is there.
  if (entry == nullptr && call.kind != KeyKind::kDestination && !call.is_own()) return no_content();
  if (entry == nullptr) return Jobs::as_it_is(no_content());
  if (!call.preconditions.hold(revision != 0 ? revision : entry->revision()))
    return changed(call.noun(), call.name);
  Jobs::Commit commit{.what = fmt::format("deleted {} {}", call.noun(), call.id),
                      .answer = [](const wire::CatalogEntry&) { return no_content(); }};
  risk::add_write(commit.change, call.key, nullptr);
  risk::add_write(commit.change, other, nullptr);
  return commit;
}

}  // namespace comove::http
