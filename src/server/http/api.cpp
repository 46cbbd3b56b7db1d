#include "http/api.hpp"

#include <algorithm>
#include <boost/beast/websocket/rfc6455.hpp>
#include <limits>

#include "history/detail.hpp"
#include "http/assets.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove::http {
namespace {

using history::Format;
using history::History;
using screen::json_array;
using screen::json_string;
using screen::kMaxVersion;

std::string_view content_type(std::string_view path) {
  if (path.ends_with(".html")) return "text/html; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  if (path.ends_with(".svg")) return "image/svg+xml";
  return "text/javascript; charset=utf-8";
}

Response asset(std::string_view path) {
  const auto found = std::ranges::find(assets(), path == "/" ? "/index.html" : path, &Asset::path);
  if (found == assets().end()) {
    throw Refusal(Status::not_found, "there is nothing at {}", path);
  }
  return make_response(Status::ok, content_type(found->path), std::string{found->content});
}

/// Lets a page from another of our publishers send its ticket.
Response preflight() {
  Response response;
  response.result(Status::no_content);
  response.set(Field::access_control_allow_headers, "Authorization");
  response.set(Field::access_control_max_age, "3600");
  return response;
}

Response wrong_method(std::string_view path, std::string_view allowed) {
  Response response =
      error_response(Status::method_not_allowed, fmt::format("{} takes only {}", path, allowed));
  response.set(Field::allow, allowed);
  return response;
}

std::optional<Version> version_parameter(const Target& target, std::string_view name) {
  const auto number = target.number(name, 0, kMaxVersion);
  return number ? std::optional{to_version(*number)} : std::nullopt;
}

history::Fallback fallback_of(const Target& target) {
  const bool earlier = target.choice("or_earlier", "false", "true");
  const bool later = target.choice("or_later", "false", "true");
  if (earlier && later) {
    throw Error("give or_earlier or or_later, not both");
  }
  if (earlier) {
    return history::Fallback::kEarlier;
  }
  return later ? history::Fallback::kLater : history::Fallback::kNone;
}

/// A CSV document is offered as the file `name`.csv.
history::Reply reply_to(const Api::Caller& caller, Format format = Format::kJson,
                        const std::string& name = {}) {
  return [respond = caller.respond, format, name](history::Answer answer) {
    using Outcome = history::Answer::Status;
    if (answer.status != Outcome::kOk) {
      const bool missing = answer.status == Outcome::kNotFound;
      return respond(
          error_response(missing ? Status::not_found : Status::service_unavailable, answer.text));
    }
    if (format == Format::kJson) {
      return respond(json_response(std::move(answer.text)));
    }
    Response response =
        make_response(Status::ok, "text/csv; charset=utf-8", std::move(answer.text));
    response.set(Field::content_disposition, fmt::format(R"(attachment; filename="{}.csv")", name));
    respond(std::move(response));
  };
}

std::string view_json(const wire::View& view) {
  return fmt::format(R"({{"name":{},"threshold":{},"market_neutral":{},"horizon":{}}})",
                     json_string(view.name()), screen::rounded(view.threshold_e4() / 1e4, 4),
                     view.market_neutral(), view.horizon());
}

}  // namespace

Api::Api(Env& env, const Cluster& cluster, const NodeSpec& spec, Publisher& publisher)
    : env_(env),
      cluster_(cluster),
      spec_(spec),
      publisher_(publisher),
      access_(cluster),
      history_(env, cluster, spec.name),
      names_json_(history::names_json(history_.names())) {
  publisher.observe(
      [this](const wire::Result& result) { history_.note(result, publisher_.settings()); });
}

void Api::handle(const Request& request, Caller caller) {
  const auto respond_to = [this, to = caller](std::string_view origin) {
    return [this, respond = to.respond, has_room = to.has_room,
            origin = std::string{origin}](Response response) {
      if (has_room && !has_room(response.body().size())) {
        response = error_response(Status::service_unavailable,
                                  "too many long answers are waiting to be read; try again");
      }
      add_headers(response, origin);
      respond(std::move(response));
    };
  };
  caller.respond = respond_to({});
  try {
    access_.check_source(request);
    caller.respond = respond_to(request[Field::origin]);
    route(request, caller);
  } catch (const Refusal& refusal) {
    caller.respond(error_response(refusal.status(), refusal.what()));
  } catch (const Error& error) {
    caller.respond(error_response(Status::bad_request, error.what()));
  }
}

void Api::route(const Request& request, const Caller& caller) {
  const Target target{request.target()};
  const std::string_view path = target.path();
  if (request.method() == Verb::options) {
    return caller.respond(preflight());
  }
  if (path == "/v1/session") {
    return caller.respond(session(request));
  }
  if (request.method() != Verb::get && request.method() != Verb::head) {
    return caller.respond(wrong_method(path, "GET, HEAD"));
  }
  if (!path.starts_with("/v1/")) {
    return caller.respond(asset(path));
  }

  const auto expiry = access_.authenticate(request, env_.wall_clock());
  if (path == "/v1/cluster") {
    return caller.respond(describe_cluster(expiry));
  }
  if (path == "/v1/instruments") {
    return caller.respond(json_response(names_json_));
  }
  const std::optional<std::string> view = publisher_.resolve_view(target.text("view"));
  if (!view) {
    throw Refusal(Status::not_found, "there is no view {}; /v1/cluster lists the views",
                  target.text("view"));
  }
  if (path == "/v1/latest") {
    auto [stale, json] = publisher_.latest(*view);
    return caller.respond(
        json_response(std::move(json), stale ? Status::service_unavailable : Status::ok));
  }
  if (path == "/v1/stream") {
    const std::optional<Version> after = version_parameter(target, "after");
    if (!boost::beast::websocket::is_upgrade(request)) {
      throw Refusal(Status::upgrade_required, "/v1/stream is a WebSocket; for GET see /v1/latest");
    }
    return caller.stream(*view, after);
  }
  route_history(target, *view, caller);
}

void Api::route_history(const Target& target, const std::string& view, const Caller& caller) {
  constexpr int kUsualResultSteps = 10;
  constexpr int kUsualOutlineSteps = 300;
  if (target.path() == "/v1/sizes") {
    return history_.sizes(range_of(target, view, kUsualOutlineSteps, History::kMaxOutlineSteps),
                          reply_to(caller));
  }
  if (target.path() == "/v1/events") {
    return history_.events(range_of(target, view, kUsualOutlineSteps, History::kMaxOutlineSteps),
                           publisher_.settings(), reply_to(caller));
  }

  // What is left is /v1/results[/VERSION[/groups/ID]].
  const std::vector<std::string_view> parts = split(target.path(), '/');
  const bool is_group = parts.size() == 5 && parts[3] == "groups";
  if (parts.size() < 2 || parts[1] != "results" || (parts.size() > 3 && !is_group)) {
    throw Refusal(Status::not_found, "there is nothing at {}", target.path());
  }
  const Format format = target.choice("format", "json", "csv") ? Format::kCsv : Format::kJson;
  if (parts.size() == 2) {
    const auto range = range_of(target, view, kUsualResultSteps, History::kMaxResultSteps);
    const auto name = fmt::format("comove-{}-{}-{}", view, count(range.from), count(range.to));
    return history_.results(range, format, reply_to(caller, format, name));
  }
  const Version version = to_version(parse_number("the version", parts[2], 0, kMaxVersion));
  if (!is_group) {
    const auto name = fmt::format("comove-{}-{}", view, count(version));
    return history_.result(view, version, fallback_of(target), format,
                           reply_to(caller, format, name));
  }
  const auto id = parse_number("the group", parts[4], 0, std::numeric_limits<std::int64_t>::max());
  const auto limit = target.number("limit", 1, history::kMaxShownMembers);
  history_.group(view, version, id, limit.value_or(history::kDefaultShownMembers),
                 reply_to(caller));
}

history::Range Api::range_of(const Target& target, const std::string& view, int usual_steps,
                             int most_steps) const {
  const std::chrono::seconds step = wire::step_of(publisher_.settings());
  const Version to = version_parameter(target, "to").value_or(publisher_.newest(view));
  const std::optional<Version> given = version_parameter(target, "from");
  const Version from = given.value_or(std::max(Version{}, to - (usual_steps - 1) * step));
  if (from > to && !target.text("to").empty()) {
    throw Error("from={} is after to={}", count(from), count(to));
  }
  if (to - from >= most_steps * step) {
    throw Error("{} covers at most {} steps; ask for {} to {} in parts", target.path(), most_steps,
                count(from), count(to));
  }
  return {view, from, to};
}

Response Api::session(const Request& request) const {
  if (request.method() != Verb::post && request.method() != Verb::delete_) {
    return wrong_method("/v1/session", "POST, DELETE");
  }
  const UnixNanos now = env_.wall_clock();
  Response response;
  response.result(Status::no_content);
  if (cluster_.credentials.secured()) {
    response.set(Field::set_cookie, request.method() == Verb::post
                                        ? access_.cookie(access_.authenticate(request, now), now)
                                        : access_.cookie({}, now));
  }
  return response;
}

Response Api::describe_cluster(std::chrono::sys_seconds expiry) const {
  const wire::Settings& settings = publisher_.settings();
  return json_response(
      fmt::format(R"({{"id":{},"publisher":{},"publishers":{},"ticket":{},"step":{},"window":{},)"
                  R"("groups":{},"min_size":{},"views":{}}})",
                  json_string(cluster_.id), json_string(access_.publishers()[cluster_.rank(spec_)]),
                  json_array(access_.publishers(), json_string),
                  cluster_.credentials.secured() ? json_string(access_.ticket(expiry)) : "null",
                  settings.step_s(), settings.window(), settings.groups(), settings.min_size(),
                  json_array(settings.views(), view_json)));
}

void Api::add_headers(Response& response, std::string_view origin) const {
  response.set(Field::cache_control, "no-store");
  response.set("Content-Security-Policy", access_.page_policy());
  response.set("Cross-Origin-Resource-Policy", "same-origin");
  response.set("Referrer-Policy", "same-origin");
  response.set("X-Content-Type-Options", "nosniff");
  if (!origin.empty()) {
    response.set(Field::access_control_allow_origin, origin);
  }
}

}  // namespace comove::http
