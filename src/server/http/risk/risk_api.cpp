#include "http/risk/risk_api.hpp"

#include <limits>
#include <utility>

#include "http/access.hpp"

namespace comove::http {
namespace {

constexpr std::size_t kUsualAlerts = 200;
constexpr std::size_t kMostAlerts = 5000;

risk::Aliases aliases_in(const history::Names& names) {
  risk::Aliases aliases;
  for (const auto& [symbol, instrument] : names) {
    for (const std::string& alias : instrument.aliases) aliases.add(alias, symbol);
  }
  return aliases;
}

}  // namespace

Response no_such(std::string_view kind, std::string_view name) {
  return error_response(Status::not_found,
                        fmt::format("there is no {0} {1}; /v1/{0}s lists them", kind, name),
                        fmt::format("no such {}", kind));
}

RiskApi::RiskApi(Env& env, const Cluster& cluster, const NodeSpec& spec, users::Registry& registry,
                 history::History& history)
    : history_(history),
      service_(env, cluster, spec, aliases_in(history.names()), [this] { jobs_.wake(); }),
      jobs_(env, service_.catalog(), registry) {}

bool RiskApi::handle(Route route, const Request& request, const Target& target,
                     const Asker& asker) {
  const users::Caller& who = asker.who;
  const std::string name{name_in(target)};
  const auto call = [&](const std::string& prefix, const std::string& id, users::Action need) {
    if (!only_reads(request)) require(who, need);
    return Call{who, name, id, prefix + id,
                only_reads(request) ? Preconditions{} : Preconditions{request}};
  };
  using enum users::Action;
  if (route == Route::kBook) {
    handle_book(request, target, call(risk::kBookPrefix, id_meant(who, name), kCreate), asker);
  } else if (route == Route::kRule) {
    handle_rule(request, call(risk::kRulePrefix, id_meant(who, name), kCreate), asker);
  } else if (route == Route::kDestination) {
    handle_destination(request, call(risk::kDestinationPrefix, name, kOperate), asker);
  } else if (route == Route::kBooks) {
    list_books(target, asker);
  } else if (route == Route::kRules) {
    start(asker, [=, this] { return list_rules(who); });
  } else if (route == Route::kDestinations) {
    start(asker, [=, this] { return get_destinations(who, {}); });
  } else if (route == Route::kAlerts) {
    const auto after = target.number("after", 0, std::numeric_limits<std::int64_t>::max());
    const std::size_t limit = target.number("limit", 1, kMostAlerts).value_or(kUsualAlerts);
    start(asker, [=, this] { return list_alerts(who, after, limit); });
  } else {
    return false;
  }
  return true;
}

void RiskApi::start(const Asker& asker, std::function<Step()> attempt, const Call* change,
                    std::size_t body_bytes) {
  auto when_ready = [this, attempt = std::move(attempt)] {
    return service_.market().is_ready() ? attempt() : Jobs::Wait{};
  };
  jobs_.start({asker, std::move(when_ready), change != nullptr ? change->key : "", body_bytes});
}

Jobs::Step RiskApi::remove(std::string_view kind, const Call& call, const std::string& other) {
  if (!call.preconditions.hold(catalog().find(call.key)->revision()))
    return changed(kind, call.name);
  Jobs::Commit commit{.what = fmt::format("deleted {} {}", kind, call.id),
                      .answer = [](const wire::CatalogEntry&) { return no_content(); }};
  risk::require_unchanged(commit.change, catalog(), call.key);
  risk::add_write(commit.change, call.key, nullptr);
  if (!other.empty()) risk::add_write(commit.change, other, nullptr);
  return commit;
}

}  // namespace comove::http
