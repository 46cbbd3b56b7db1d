#include "http/sessions.hpp"

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <utility>

#include "screen/json.hpp"

namespace comove::http {
namespace {

using users::Event;
using users::Verdict;

std::string cookie(std::string_view name, std::string_view value, Duration life,
                   std::string_view same_site = "Strict") {
  return fmt::format("{}={}; Max-Age={}; Path=/; Secure; HttpOnly; SameSite={}", name, value,
                     life / 1s, same_site);
}

Response empty(Status status, const std::string& set_cookie = {}) {
  Response response;
  response.result(status);
  if (!set_cookie.empty()) response.set(Field::set_cookie, set_cookie);
  return response;
}

/// These answers are read by a person, in place of the page.
Response in_words(Status status, const std::string& reason) {
  return make_response(status, "text/plain; charset=utf-8",
                       fmt::format("You are not signed in: {}.\n", reason));
}

}  // namespace

Sessions::Sessions(Env& env, const Cluster& cluster, Access& access, OnSignOn on_sign_on)
    : cluster_(cluster), access_(access), on_sign_on_(std::move(on_sign_on)) {
  if (const std::string& file = cluster.credentials.sign_on_file; !file.empty()) {
    sign_on_.emplace(env, access.registry(), file);
  }
}

void Sessions::handle(const Request& request, const Respond& respond) {
  if (request.method() == Verb::post) return respond(sign_in(request));
  if (request.method() == Verb::delete_) return sign_out(request, respond);
  respond(describe_caller(request));
}

Response Sessions::describe_caller(const Request& request) const {
  const std::vector<users::Finding> findings = access_.findings(request);
  const auto valid = std::ranges::find(findings, Verdict::kValid, &users::Finding::verdict);
  // Another publisher may know that the credential has ended.
  if (valid != findings.end()
          ? valid->caller.is_revocable() && valid->caller.is_in_doubt
          : std::ranges::count(findings, Verdict::kUndecided, &users::Finding::verdict) > 0) {
    throw cannot_check();
  }
  boost::json::object fields{
      {"sign_on", sign_on_.has_value()},
      {"ended", !findings.empty() && findings.front().verdict == Verdict::kEnded},
      {"revoked", !findings.empty() && findings.front().is_revoked},
      {"name", nullptr}};
  if (valid != findings.end()) {
    fields["name"] = valid->caller.name;
    fields["teams"] = boost::json::value_from(valid->caller.teams);
    boost::json::array& rights = fields["rights"].emplace_array();
    for (const users::Right right : valid->caller.rights) rights.emplace_back(to_string(right));
  }
  return json_response(screen::compact(fields));
}

Response Sessions::sign_in(const Request& request) {
  if (!cluster_.credentials.secured()) return empty(Status::no_content);
  const std::vector<users::Finding> findings = access_.findings(request);
  users::Caller caller = access_.authenticate(request);
  if (!may(caller, users::Action::kRead)) {
    access_.registry().audit(caller, Event::kRefusal, describe(request));
    return error_response(Status::forbidden, refusal_of(users::Action::kRead));
  }
  // A token begins its cookie's session again. A ticket cannot prolong its own.
  users::Caller shown =
      std::ranges::find(findings, Verdict::kValid, &users::Finding::verdict)->caller;
  if (shown.session.empty()) {
    shown.session = caller.session;
    caller = access_.begin_session(shown, "by token");
  }
  return empty(Status::no_content, cookie_for(caller));
}

void Sessions::sign_out(const Request& request, const Respond& respond) {
  if (!cluster_.credentials.secured()) return respond(empty(Status::no_content));
  const auto answer = [this](bool has_ended) {
    return has_ended
               ? empty(Status::no_content, cookie(access_.cookie_name(), "", 0s))
               : error_response(Status::service_unavailable,
                                "the sign-out cannot be stored, so it has not ended; try again");
  };
  std::vector<users::Caller> ending;
  for (users::Finding& found : access_.findings(request)) {
    if (found.verdict == Verdict::kUndecided) return respond(answer(false));
    if (!found.caller.session.empty()) ending.push_back(std::move(found.caller));
  }
  if (ending.empty()) return respond(answer(true));
  access_.registry().sign_out(ending, [=](bool is_stored) { respond(answer(is_stored)); });
}

users::SignOn& Sessions::sign_on() {
  if (!sign_on_) throw Refusal(Status::not_found, "this cluster has no single sign-on");
  return *sign_on_;
}

void Sessions::begin(const Target& target, const Respond& respond) {
  sign_on().begin(target.text("page"), [this, respond](const users::SignOn::Start& start) {
    if (!start.error.empty()) return respond(in_words(Status::bad_gateway, start.error));
    // A strict cookie would not come back with the provider's redirect.
    Response response = empty(Status::see_other, cookie(attempt_cookie(), start.attempt,
                                                        users::SignOn::kAttemptLength, "Lax"));
    response.set(Field::location, start.address);
    respond(std::move(response));
  });
}

void Sessions::finish(const Request& request, const Target& target, const Respond& respond) {
  users::SignOn& provider = sign_on();
  if (target.text("code").empty()) {
    return respond(turn_away({}, "the provider has turned you away"));
  }
  const std::vector<std::string_view> attempts = cookies(request, attempt_cookie());
  try {
    provider.finish(attempts.empty() ? "" : attempts.front(), target.text("state"),
                    std::string(target.text("code")),
                    [this, respond](const auto& arrival) { admit(arrival, respond); });
  } catch (const Error& error) {
    respond(turn_away({}, error.what()));
  }
}

void Sessions::admit(const users::SignOn::Arrival& arrival, const Respond& respond) {
  if (!arrival.error.empty()) return respond(turn_away({}, arrival.error));
  if (!may(arrival.user, users::Action::kRead)) {
    return respond(turn_away(
        arrival.user, arrival.user.name + " lacks the right read, which the operator can give"));
  }
  users::Caller user;
  try {
    user = access_.begin_session(arrival.user, "by single sign-on", sign_on_->session_length());
  } catch (const Refusal& refusal) {
    return respond(refusal.status() == Status::forbidden
                       ? turn_away(arrival.user, refusal.what())
                       : in_words(refusal.status(), refusal.what()));
  }
  on_sign_on_(user, [this, user, back = arrival.back, respond](bool may_begin) {
    if (!may_begin) {
      return respond(in_words(Status::service_unavailable, "the log cannot be reached; try again"));
    }
    Response response = empty(Status::see_other, cookie_for(user));
    response.insert(Field::set_cookie, cookie(attempt_cookie(), "", 0s, "Lax"));
    response.set(Field::location, "../" + back);
    respond(std::move(response));
  });
}

Response Sessions::turn_away(const users::Caller& caller, const std::string& reason) {
  access_.registry().audit(caller, Event::kRefusal, "single sign-on: " + reason);
  return in_words(Status::forbidden, reason);
}

std::string Sessions::cookie_for(const users::Caller& session) const {
  return cookie(access_.cookie_name(), access_.ticket(session),
                session.until - access_.registry().now());
}

}  // namespace comove::http
