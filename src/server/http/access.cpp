#include "http/access.hpp"

#include <algorithm>

#include "screen/client.hpp"
#include "system/own_host.hpp"

namespace comove::http {
namespace {

using boost::beast::iequals;
using users::Verdict;

void collect(const Request& request, Field field, char separator, std::string_view prefix,
             std::vector<std::string_view>& found) {
  for (const std::string_view part : split(request, field, separator)) {
    if (iequals(part.substr(0, prefix.size()), prefix)) found.push_back(part.substr(prefix.size()));
  }
}

/// Those that the caller has put in the request itself, unlike a cookie.
std::vector<std::string_view> shown_secrets(const Request& request) {
  std::vector<std::string_view> found;
  collect(request, Field::authorization, '\n', "Bearer ", found);
  collect(request, Field::sec_websocket_protocol, ',', "ticket.", found);
  return found;
}

}  // namespace

Access::Access(Env& env, const Cluster& cluster, const std::string& node)
    : cluster_(cluster),
      registry_(env, cluster, node),
      pass_(env, cluster, node),
      scheme_(cluster.credentials.secured() ? "https://" : "http://"),
      // Cookies ignore ports, so two clusters on one host need two names.
      cookie_name_("__Host-comove-" + registry_.keys().sign("cookie").substr(0, 8)) {
  registry_.follow();
  std::string peers;
  for (const Address& address : screen::publisher_addresses(cluster)) {
    publishers_.push_back(scheme_ + screen::url_authority(address));
    if (address.port == (cluster.credentials.secured() ? 443 : 80)) {
      // As browsers write it.
      publishers_.back().erase(publishers_.back().rfind(':'));
    }
    origins_.push_back(publishers_.back());
    if (address.host == "127.0.0.1" || address.host == "localhost") {
      const char* alias = address.host == "localhost" ? "127.0.0.1" : "localhost";
      origins_.push_back(fmt::format("{}{}:{}", scheme_, alias, address.port));
    }
    peers += fmt::format(" {0} ws{1}", publishers_.back(), publishers_.back().substr(4));
  }
  page_policy_ = fmt::format(
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
      "connect-src 'self'{}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
      peers);
}

void Access::check_host(const Request& request) const {
  if (!is_own_host(cluster_, request[Field::host])) {
    throw Refusal(Status::forbidden,
                  "the Host header is not this cluster's; use the address in the cluster file, and "
                  "have any proxy send that as the Host");
  }
}

void Access::check_origin(const Request& request) const {
  if (!is_from_foreign_page(request)) return;
  if (!cluster_.credentials.secured() && pass().empty() && !shown_secrets(request).empty()) {
    throw Refusal(Status::service_unavailable,
                  "this publisher cannot check a pass until it reaches the log; try again");
  }
  // The page of a ticket that has ended has to learn that.
  const auto is_ours = [this](std::string_view secret) {
    if (!cluster_.credentials.secured()) return users::is_same_secret(secret, pass());
    const Verdict verdict = identify(secret).verdict;
    return verdict != Verdict::kUnknown;
  };
  if (std::ranges::none_of(shown_secrets(request), is_ours)) {
    throw Refusal(Status::forbidden, "only pages from this cluster's publishers may read from it");
  }
}

bool Access::awaits_pass(const Request& request) {
  if (cluster_.credentials.secured()) return false;
  const bool needs_it = request.target().starts_with("/v1/cluster") ||
                        (is_from_foreign_page(request) && !shown_secrets(request).empty());
  return needs_it && pass_.fetch();
}

bool Access::is_from_foreign_page(const Request& request) const {
  const auto origin = request.find(Field::origin);
  const auto is_origin = [&](const std::string& own) { return iequals(origin->value(), own); };
  return origin != request.end() && !is_origin(scheme_ + std::string{request[Field::host]}) &&
         std::ranges::none_of(origins_, is_origin);
}

users::Finding Access::identify(std::string_view secret) const {
  users::Finding found = registry_.identify(secret);
  const bool is_for_gateways =
      found.caller.name == users::kNodeFile || found.caller.name == users::kFeedFile;
  return is_for_gateways ? users::Finding{} : found;
}

std::vector<users::Finding> Access::findings(const Request& request) const {
  if (!cluster_.credentials.secured()) return {identify({})};
  std::vector<users::Finding> found;
  for (const std::string_view secret : shown_secrets(request)) found.push_back(identify(secret));
  // Otherwise a leaver's page could borrow the cookie of whoever opens it.
  if (!is_from_foreign_page(request) ||
      std::ranges::count(found, Verdict::kValid, &users::Finding::verdict) > 0) {
    for (const auto secret : cookies(request, cookie_name_)) found.push_back(identify(secret));
  }
  return found;
}

bool Access::is_unsure_of(const Request& request) const {
  const auto is_unsure = [this](std::string_view secret) { return registry_.is_unsure_of(secret); };
  return std::ranges::any_of(shown_secrets(request), is_unsure) ||
         std::ranges::any_of(cookies(request, cookie_name_), is_unsure);
}

void Access::audit_secrets(const Request& request) {
  const std::vector<users::Finding> found = findings(request);
  const auto is_wrong = [](const users::Finding& each) {
    return each.verdict == Verdict::kUnknown || each.verdict == Verdict::kEnded;
  };
  if (!found.empty() && std::ranges::all_of(found, is_wrong)) {
    registry_.audit({}, users::Event::kRefusal, describe(request));
  }
}

users::Caller Access::authenticate(const Request& request) const {
  const std::vector<users::Finding> found = findings(request);
  const auto first = std::ranges::find(found, Verdict::kValid, &users::Finding::verdict);
  if (first != found.end()) {
    // A token goes on with the session of its own cookie, so that one sign-out ends every tab's.
    const users::Caller& last = found.back().caller;
    const bool goes_on = first->caller.session.empty() && !last.session.empty() &&
                         last.name == first->caller.name &&
                         last.token_key == first->caller.token_key;
    return goes_on ? last : first->caller;
  }
  if (std::ranges::count(found, Verdict::kUndecided, &users::Finding::verdict) > 0) {
    throw cannot_check();
  }
  if (std::ranges::any_of(found, &users::Finding::is_held)) throw HeldToken();
  throw Refusal(Status::unauthorized,
                "{}sign in, or send the cluster's view token or a named token as Authorization: "
                "Bearer",
                found.empty() ? "" : "the credential is wrong, revoked or expired; ");
}

users::Caller Access::begin_session(const users::Caller& caller, std::string_view how,
                                    Duration length) {
  const std::optional<users::Caller> session = registry_.with_session(caller, length);
  if (!session) {
    throw Refusal(Status::service_unavailable,
                  "this publisher signs nobody in until it reaches the log, and most gateways' "
                  "clocks agree; try again");
  }
  if (ticket(*session).size() > kMaxTicketBytes) {
    throw Refusal(Status::forbidden,
                  "you are in too many groups; have the provider send only comove's");
  }
  registry_.audit(*session, users::Event::kSignIn, how);
  return *session;
}

Refusal cannot_check() {
  return Refusal(Status::service_unavailable,
                 "this publisher cannot check named tokens or sessions until it reaches the log, "
                 "and most gateways' clocks agree; try again");
}

void require(const users::Caller& caller, users::Action action) {
  if (may(caller, action)) return;
  if (cannot_tell(caller, action)) {
    throw Refusal(Status::service_unavailable,
                  "this publisher is cut off from the log, so it serves nothing private");
  }
  throw Refusal(Status::forbidden, "{}", refusal_of(action));
}

std::vector<std::string_view> cookies(const Request& request, const std::string& name) {
  std::vector<std::string_view> found;
  collect(request, Field::cookie, ';', name + "=", found);
  return found;
}

std::string describe(const Request& request) {
  const Target target{request.target()};
  std::string text = fmt::format("{} {}", std::string_view(request.method_string()), target.path());
  // The other parameters may name the symbols of a private list.
  for (const std::string_view name : {"view", "views", "from", "to"}) {
    if (!target.text(name).empty()) text += fmt::format(" {}={}", name, target.text(name));
  }
  return text;
}

}  // namespace comove::http
