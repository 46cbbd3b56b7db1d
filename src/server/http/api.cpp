#include "http/api.hpp"
#include "documents/shared_since.hpp"

#include <algorithm>
#include <boost/beast/websocket/rfc6455.hpp>
#include <limits>
#include <ranges>
#include <set>

#include "documents/documents.hpp"
#include "documents/request_body.hpp"
#include "history/detail.hpp"
#include "history/related.hpp"
#include "http/assets.hpp"
#include "http/report.hpp"
#include "http/routes.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "users/view_rights.hpp"
#include "wire/settings.hpp"

namespace comove::http {
namespace {

using history::Format;
using history::History;
using history::Subject;
using screen::kMaxVersion;

constexpr std::int64_t kMaxGroupId = std::numeric_limits<std::int64_t>::max();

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

/// Lets a page from another of our publishers send its ticket, and change a view.
Response preflight() {
  Response response;
  response.result(Status::no_content);
  response.set(Field::access_control_allow_headers,
               "Authorization, Content-Type, If-Match, If-None-Match, Seen-Revision");
  response.set(Field::access_control_allow_methods, "GET, HEAD, PUT, PATCH, DELETE");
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
  auto send = [respond = caller.respond, begin_again = caller.begin_again,
               takes_gzip = caller.takes_gzip, format, name](history::Answer answer) {
    using Outcome = history::Answer::Status;
    if (answer.status == Outcome::kOvertaken && begin_again) return begin_again();
    if (answer.status == Outcome::kRefused) {
      return respond(error_response(Status::bad_request, answer.text, answer.cause));
    }
    if (answer.status != Outcome::kOk) {
      const bool missing = answer.status == Outcome::kNotFound;
      return respond(error_response(missing ? Status::not_found : Status::service_unavailable,
                                    answer.text, answer.cause));
    }
    if (takes_gzip && !answer.gzipped.empty()) {
      Response response = json_response(std::move(answer.gzipped));
      response.set(Field::content_encoding, "gzip");
      return respond(std::move(response));
    }
    if (format == Format::kJson) {
      return respond(json_response(std::move(answer.text)));
    }
    Response response =
        make_response(Status::ok, "text/csv; charset=utf-8", std::move(answer.text));
    response.set(Field::content_disposition, fmt::format(R"(attachment; filename="{}.csv")", name));
    if (!answer.gaps.empty()) response.set("Gaps", answer.gaps);
    respond(std::move(response));
  };
  return {std::move(send), caller.is_waiting};
}

/// Runs `work`, and answers with the error that it throws, if any.
void refuse_errors(const Api::Caller& caller, const auto& work) {
  try {
    work();
  } catch (const HeldToken& held) {
    Response response = error_response(held.status(), held.what());
    response.set(Field::retry_after, "1");
    caller.respond(std::move(response));
  } catch (const Refusal& refusal) {
    caller.respond(error_response(refusal.status(), refusal.what()));
  } catch (const Error& error) {
    caller.respond(error_response(Status::bad_request, error.what()));
  }
}

/// Every 503 of /v1/latest is a `stale` message, whichever part has refused.
void make_stale_if_unavailable(Response& response) {
  if (response.result() != Status::service_unavailable ||
      response.body().starts_with(R"({"type":"stale")")) {
    return;
  }
  response.body() = screen::stale_json({}, "no quorum");
  response.prepare_payload();
}

bool is_live(const Target& target) {
  const Route route = route_of(target);
  return route == Route::kStream || route == Route::kLatest;
}

/// Whether the answer has figures of one version, and the caller leaves it to us to take the
/// newest.
bool is_about_present(const Target& target) {
  const Route route = route_of(target);
  return (route == Route::kPreview || route == Route::kRelated) && target.text("version").empty();
}

bool takes_groups_first(const Target& target) {
  return target.choice("groups_first", "false", "true");
}

publisher::Form form_of(const Target& target) {
  return takes_groups_first(target) ? publisher::Form::kGroupsFirst : publisher::Form::kWhole;
}

history::Range range_of(const Target& target, const Subject& subject, std::int64_t usual_steps,
                        std::int64_t most_steps) {
  const Version to = version_parameter(target, "to").value_or(subject.newest);
  const std::optional<Version> given = version_parameter(target, "from");
  const Version from = given.value_or(std::max(Version{}, to - (usual_steps - 1) * subject.step));
  if (from > to && !target.text("to").empty()) {
    throw Error("from={} is after to={}", count(from), count(to));
  }
  if (to - from >= most_steps * subject.step) {
    throw Error("{} covers at most {} steps; ask for {} to {} in parts", target.path(), most_steps,
                count(from), count(to));
  }
  if (!subject.hides(from)) return {subject, from, to};
  history::Range range{subject, subject.first_shown(), to};
  if (given || subject.hides(to)) range.hidden_from = from;
  return range;
}

std::vector<std::size_t> places_to_keep(const Target& target) {
  std::vector<std::size_t> places;
  for (const auto part : std::views::split(target.text("keep"), ',')) {
    if (places.size() == history::kMaxShownMembers) {
      throw Error("keep lists more than {} members", history::kMaxShownMembers);
    }
    const std::string_view text(part.begin(), part.end());
    places.push_back(
        static_cast<std::size_t>(parse_number("keep", text, 0, std::numeric_limits<int>::max())));
  }
  return places;
}

}  // namespace

Api::Api(Env& env, const Cluster& cluster, const NodeSpec& spec,
         const publisher::Outlook& publisher, Disk* disk)
    : env_(env),
      cluster_(cluster),
      spec_(spec),
      publisher_(publisher),
      access_(env, cluster, spec.name),
      sessions_(env, cluster, access_,
                [this](const users::Caller& user, std::function<void(bool)> done) {
                  risk_.service().take_sign_on(user, std::move(done));
                }),
      history_(env, cluster, spec.name, publisher),
      index_files_(env, cluster, spec.name, publisher, history_, disk),
      spells_(env, history_, index_files_),
      events_(env, history_, index_files_, spells_),
      names_(history::compressed({.text = history::names_json(history_.names())})),
      views_(env, cluster, spec.name, publisher, access_.registry()),
      finder_(env, views_, history_, publisher),
      risk_(env, cluster, spec, publisher, access_.registry(), history_) {}

void Api::handle(const Request& request, Caller caller) {
  if (publisher_.awaits_time() || (publisher_.has_quorum() && access_.awaits_pass(request))) {
    const auto slot = put_off_.emplace(put_off_.end());
    *slot = env_.after(5ms, [this, slot, request = request, caller = std::move(caller)] {
      const Handle own = std::move(*slot);
      put_off_.erase(slot);
      publisher_.refresh();
      handle(request, caller);
    });
    return;
  }
  if (!must_catch_up(request)) return answer(request, std::move(caller));
  access_.registry().catch_up([this, request = request, caller = std::move(caller)] {
    publisher_.refresh();
    answer(request, caller);
  });
}

bool Api::must_catch_up(const Request& request) {
  const std::string_view target = request.target();
  const std::string_view path = target.substr(0, target.find('?'));
  if (!cluster_.credentials.secured() || !path.starts_with("/v1/")) return false;
  if (access_.is_unsure_of(request)) return true;
  if (path == "/v1/cluster") {
    // It does without a ticket, rather than keep programs waiting through an outage.
    const std::vector<users::Finding> found = access_.findings(request);
    return !access_.registry().is_in_doubt() && std::ranges::any_of(found, [](const auto& each) {
      return each.verdict == users::Verdict::kValid && each.caller.session.empty();
    });
  }
  return path == "/v1/signed-on" || (path == "/v1/session" && request.method() == Verb::post);
}

void Api::answer(const Request& request, Caller caller) {
  const std::string_view address = request.target();
  const bool is_latest = address.substr(0, address.find('?')) == "/v1/latest";
  const auto respond_to = [this, is_latest, to = caller](std::string_view origin) {
    return [this, is_latest, respond = to.respond, has_room = to.has_room,
            origin = std::string{origin}](Response response) {
      if (has_room && !has_room(response.body().size())) {
        response = error_response(Status::service_unavailable,
                                  "too many long answers are waiting to be read; try again");
      }
      if (is_latest) make_stale_if_unavailable(response);
      add_headers(response, origin);
      respond(std::move(response));
    };
  };
  caller.respond = respond_to({});
  caller.takes_gzip = std::ranges::count(split(request, Field::accept_encoding, ','), "gzip") > 0;
  refuse_errors(caller, [&] {
    access_.check_host(request);
    // The screen's files are public, and a preflight cannot show a secret.
    if (request.method() != Verb::options && Target{request.target()}.path().starts_with("/v1/")) {
      access_.audit_secrets(request);
      access_.check_origin(request);
    }
    caller.respond = respond_to(request[Field::origin]);
    admit(request, caller);
  });
}

void Api::admit(const Request& request, Caller& caller) {
  const Target target{request.target()};
  const std::string_view path = target.path();
  if (request.method() == Verb::options) {
    return caller.respond(preflight());
  }
  const std::string_view methods = methods_of(target);
  if (std::ranges::count(split(methods, ','), std::string_view{request.method_string()}) == 0) {
    return caller.respond(wrong_method(path, methods));
  }
  if (!path.starts_with("/v1/")) {
    return caller.respond(asset(path));
  }

  // This comes before the token, because another cluster has another token too.
  if (const auto meant = target.text("cluster"); !meant.empty() && meant != cluster_.id) {
    return caller.respond(error_response(
        Status::conflict, fmt::format("this publisher belongs to another cluster than {}", meant),
        "other cluster"));
  }
  if (const auto need = need_of(target)) {
    caller.who = access_.authenticate(request);
    audit_answer(request, caller);
    require(caller.who, *need);
    return route(request, target, caller);
  }
  const Route route = route_of(target);
  if (route == Route::kSignOn) return sessions_.begin(target, caller.respond);
  if (route == Route::kSignedOn) return sessions_.finish(request, target, caller.respond);
  sessions_.handle(request, caller.respond);
}

void Api::audit_answer(const Request& request, Caller& caller) {
  if (caller.who.is_unlimited) return;
  caller.respond = [this, respond = caller.respond, who = caller.who,
                    what = describe(request)](Response response) {
    users::Registry& registry = access_.registry();
    if (response.result() == Status::forbidden) {
      registry.audit(who, users::Event::kRefusal, what);
    } else if (response.count(Field::content_disposition) > 0) {
      registry.audit(who, users::Event::kExport, what);
    }
    respond(std::move(response));
  };
}

void Api::guard_answer(const Choice& choice, Caller& caller) {
  if (!choice.watch || caller.who.is_unlimited) return;
  const auto judge = [this, choice, respond = caller.respond, asker = caller.who](
                         bool is_current, Response response) {
    users::Caller who = asker;
    const bool holds = access_.registry().confirm(who);
    const std::optional<Views::Found> found = views_.find(who, choice.view);
    if (is_current && holds && found && found->hidden_until <= choice.hidden_until) {
      if (choice.hidden_until != Version{} && publisher_.settings() != nullptr &&
          response[Field::content_type].starts_with("application/json")) {
        const std::chrono::seconds step = wire::step_of(*publisher_.settings());
        const Version first = wire::floor_version(choice.hidden_until, step) + step;
        if (auto own = documents::with_groups_since(response.body(), first)) {
          response.body() = std::move(*own);
        }
      }
      return respond(std::move(response));
    }
    const bool is_unshared = is_current && holds && !found && !who.is_in_doubt;
    respond(is_unshared ? no_such_view(choice.asked)
                        : error_response(Status::service_unavailable,
                                         "this publisher cannot tell whether you may still read "
                                         "this view; try again"));
  };
  if (choice.hidden_until != Version{}) caller.takes_gzip = false;
  caller.respond = [this, judge, is_shared = choice.hidden_until != Version{}](Response response) {
    if (!is_shared) return judge(true, std::move(response));
    // The answer may hold results that came after the share was looked at.
    views_.when_current([judge, response = std::move(response)](bool is_current) mutable {
      judge(is_current, std::move(response));
    });
  };
}

void Api::route(const Request& request, const Target& target, const Caller& caller) {
  const Route route = route_of(target);
  if (route == Route::kInstruments) {
    return reply_to(caller)(names_);
  }
  if (route == Route::kSymbolList) {
    const documents::RequestBody body(request.body(), "a list", {"text", "column"},
                                      R"({"text":"XOM, CVX"})");
    return history_.read_list(body.text("text"), body.text("column"), reply_to(caller));
  }
  if (route == Route::kReport) {
    const auto inquire = [this, caller](const std::string& part, Respond respond) {
      const Caller own{
          .respond = std::move(respond), .is_waiting = caller.is_waiting, .who = caller.who};
      refuse_errors(own, [&] { this->route({Verb::get, part, 11}, Target{part}, own); });
    };
    return make_report(target, env_.wall_clock(), inquire, caller.respond);
  }
  if (route == Route::kViews) return views_.list(target, caller.who, caller.respond);
  const Asker asker{caller.who, caller.respond, caller.is_waiting};
  if (route == Route::kView) return views_.handle(request, name_in(target), asker);
  if (risk_.handle(route, request, target, asker)) return;
  if (route == Route::kStream && !boost::beast::websocket::is_upgrade(request)) {
    throw Refusal(Status::upgrade_required, "/v1/stream is a WebSocket; for GET see /v1/latest");
  }
  route_read(target, caller);
}

void Api::route_read(const Target& target, const Caller& asker) {
  Caller caller = asker;
  caller.begin_again = [this, target, asker] {
    const auto slot = put_off_.emplace(put_off_.end());
    *slot = env_.after(0s, [=, this] {
      const Handle timer = std::move(*slot);
      put_off_.erase(slot);
      refuse_errors(asker, [&] { route_read(target, asker); });
    });
  };
  const Route route = route_of(target);
  std::vector<std::string> names = view_names(target);
  const auto is_malformed = [](std::string_view name) {
    return !name.empty() && !wire::is_name(documents::name_of(name));
  };
  if (const auto bad = std::ranges::find_if(names, is_malformed); bad != names.end()) {
    return caller.respond(no_such_view(*bad));
  }
  const wire::Settings* settings = publisher_.settings();
  if (settings == nullptr) {
    if (!is_live(target)) return caller.respond(starting());
    std::vector<Choice> choices;
    choices.reserve(names.size());
    for (const std::string& name : names) choices.push_back({name});
    return route_live(target, choices, caller);
  }
  if (route == Route::kCluster) {
    return caller.respond(describe_cluster(caller.who));
  }
  if (names[0].empty()) names[0] = settings->views(0).name();
  if (names.size() == 1 && publisher_.knows(names[0])) {
    return route_chosen(target, {{names[0]}}, caller);
  }
  const auto go_on = [=, this](const std::vector<Choice>& choices) {
    Caller guarded = caller;
    if (route != Route::kStream) guard_answer(choices.front(), guarded);
    refuse_errors(caller, [&] { route_chosen(target, choices, guarded); });
  };
  finder_.find({caller.who, std::move(names), route != Route::kStream, go_on, caller.respond});
}

void Api::route_chosen(const Target& target, const std::vector<Choice>& choices,
                       const Caller& caller) {
  const Choice& first = choices.front();
  const bool is_removed = !first.watch && publisher_.ending(first.view) != nullptr;
  // Our settings may be out of date, so we cannot say that the view is gone.
  if (is_removed && !publisher_.has_quorum()) {
    if (route_of(target) != Route::kLatest) return caller.respond(starting());
    const Version last = publisher_.ending(first.view)->follows;
    return caller.respond(
        json_response(screen::stale_json(last, "no quorum"), Status::service_unavailable));
  }
  if (is_live(target)) return route_live(target, choices, caller);
  if (const Version last = std::max(first.last, publisher_.newest(first.view)); last != Version{}) {
    return route_history(target, subject_of(target, first, last), caller);
  }
  route_after_lookup(target, first, caller);
}

void Api::route_after_lookup(const Target& target, const Choice& choice, const Caller& caller) {
  const auto go_on = [=, this](const history::Extent& extent) {
    if (publisher_.settings() == nullptr) {
      return caller.respond(starting());
    }
    refuse_errors(caller,
                  [&] { route_history(target, subject_of(target, choice, extent.last), caller); });
  };
  history_.extent(choice.view, go_on, reply_to(caller));
}

Subject Api::subject_of(const Target& target, const Choice& choice, Version last) const {
  const wire::Settings& settings = *publisher_.settings();
  const std::string& view = choice.view;
  const bool in_force = choice.list || wire::find_view(settings, view) != nullptr;
  Subject subject{view, wire::step_of(settings), in_force, last, takes_groups_first(target)};
  subject.is_list = choice.watch != nullptr;
  subject.list = choice.list;
  subject.hidden_until = choice.hidden_until;
  if (const Version whole = publisher_.newest_whole(view);
      !subject.groups_first && whole != Version{}) {
    subject.newest = whole;
  }
  if (const events::Lineage* ending = publisher_.ending(view)) {
    subject.ending = *ending;
    // The extent may have been read before the view's last results came.
    subject.newest = subject.last = std::max(last, ending->follows);
    if (!subject.groups_first && ending->whole_before != Version{})
      subject.newest = ending->whole_before;
  }
  return subject;
}

void Api::route_live(const Target& target, const std::vector<Choice>& choices,
                     const Caller& caller) {
  if (route_of(target) == Route::kStream) return open_stream(target, choices, caller);
  const Choice& choice = choices.front();
  auto [stale, json] = publisher_.latest(choice.view, form_of(target));
  // We may have heard of a drop before the publisher has.
  if (choice.watch && !choice.list) {
    stale = true;
    json = screen::stale_json(choice.last, "view not in force");
  } else if (!stale && publisher_.newest(choice.view) <= choice.hidden_until) {
    stale = true;
    json = screen::stale_json({}, "no result yet");
  }
  caller.respond(json_response(std::move(json), stale ? Status::service_unavailable : Status::ok));
}

void Api::open_stream(const Target& target, const std::vector<Choice>& choices,
                      const Caller& caller) {
  if (!target.text("graphs_after").empty() && !takes_groups_first(target)) {
    throw Error("graphs_after needs groups_first=true");
  }
  const auto after = versions_for(target, "after", choices.size());
  const auto graphs_after = versions_for(target, "graphs_after", choices.size());
  publisher::Subscriptions subscriptions;
  std::vector<std::string> lists;
  for (const Choice& choice : choices) {
    if (choice.watch) lists.push_back(choice.view);
  }
  const auto allows = [this, lists](const users::Caller& who) {
    return std::ranges::all_of(lists,
                               [&](const auto& id) { return views_.find(who, id).has_value(); });
  };
  // The watch lasts for as long as a subscription holds this.
  const auto who = std::make_shared<const users::Caller>(caller.who);
  std::function<Instant()> known_at;
  if (!lists.empty()) known_at = [this] { return views_.known_at(); };
  const users::Registry::Lease lease =
      access_.registry().watch(who, *who, allows, caller.hang_up, known_at);
  for (const Choice& choice : choices) {
    const std::size_t place = subscriptions.size();
    const auto readable = [who, id = choice.view](const wire::ListView* list) {
      return readable_after(*who, id, list);
    };
    subscriptions.push_back(
        publisher_.subscribe({.view = choice.asked,
                              .after = after[place],
                              .settings = target.choice("settings", "false", "true"),
                              .lean = target.choice("lean", "false", "true"),
                              .spare = target.choice("spare", "false", "true"),
                              .form = form_of(target),
                              .graphs_after = graphs_after[place],
                              .watch = choice.watch,
                              .revision = choice.revision,
                              .readable_after = readable,
                              .lease = lease,
                              .is_tagged = !target.text("views").empty(),
                              .heartbeats = place == 0}));
  }
  caller.stream(subscriptions);
}

void Api::route_history(const Target& target, const Subject& subject, const Caller& caller) {
  if (!is_about_present(target) || publisher_.is_live(subject.view)) {
    return answer_from_log(target, subject, caller);
  }
  // We cannot tell whether there is a newer version, or another definition.
  if (!publisher_.has_quorum()) {
    throw Refusal(Status::service_unavailable,
                  "this publisher cannot reach most gateways; try again, or try another");
  }
  Caller marked = caller;
  marked.takes_gzip = false;
  marked.respond = [respond = caller.respond](Response response) {
    if (response.result() != Status::ok) return respond(std::move(response));
    respond(json_response(std::move(response.body().insert(1, R"("stale":true,)"))));
  };
  answer_from_log(target, subject, marked);
}

void Api::answer_from_log(const Target& target, const Subject& subject, const Caller& caller) {
  constexpr int kUsualResultSteps = 10;
  constexpr int kUsualOutlineSteps = 300;
  const Route route = route_of(target);
  if (route == Route::kPreview) {
    if (!subject.list) throw Error("only a list view that is in force has a preview");
    return history_.preview(subject, reply_to(caller));
  }
  if (route == Route::kRange) {
    return history_.range(subject, reply_to(caller));
  }
  if (route == Route::kSymbols) {
    return history_.symbols(subject, version_parameter(target, "version").value_or(subject.newest),
                            reply_to(caller));
  }
  if (route == Route::kSizes) {
    const auto range = range_of(target, subject, kUsualOutlineSteps, History::kMaxOutlineSteps);
    return history_.sizes(range, reply_to(caller));
  }
  if (route == Route::kEvents) {
    const auto range =
        range_of(target, subject, kUsualOutlineSteps, history::EventIndex::kMaxSteps);
    return events_.events(range, std::string{target.text("symbol")}, reply_to(caller));
  }
  if (route == Route::kSpells) return route_spells(target, subject, caller);
  if (route == Route::kRelated) {
    return route_related(target, subject, caller);
  }
  const Format format = target.choice("format", "json", "csv") ? Format::kCsv : Format::kJson;
  if (route == Route::kPnl) {
    return risk_.pnl(target, subject, {caller.who, caller.respond, caller.is_waiting},
                     reply_to(caller, format, "comove-pnl"));
  }
  if (route == Route::kResults) {
    const auto range = range_of(target, subject, kUsualResultSteps, History::kMaxResultSteps);
    const auto name = fmt::format("comove-{}-{}-{}", documents::name_of(subject.view),
                                  count(range.from), count(range.to));
    return history_.results(range, format, reply_to(caller, format, name));
  }

  // What is left is /v1/results/VERSION[/followers | /groups/ID[/exposure]].
  const std::vector<std::string_view> parts = split(target.path(), '/');
  const Version version = to_version(parse_number("the version", parts[2], 0, kMaxVersion));
  if (route == Route::kFollowers) {
    const std::optional<Version> base = version_parameter(target, "base");
    return history_.followers(subject, version, base && subject.hides(*base) ? std::nullopt : base,
                              reply_to(caller));
  }
  if (route == Route::kResult) {
    const auto name = fmt::format("comove-{}-{}", documents::name_of(subject.view), count(version));
    return history_.result(subject, version, fallback_of(target), format,
                           reply_to(caller, format, name));
  }
  const auto id = parse_number("the group", parts[4], 0, kMaxGroupId);
  if (route == Route::kExposure) {
    return risk_.exposure(target, subject, version, id,
                          {caller.who, caller.respond, caller.is_waiting}, reply_to(caller));
  }
  const auto limit = target.number("limit", 1, history::kMaxShownMembers);
  history_.group(subject, version, id, limit.value_or(history::kDefaultShownMembers),
                 std::string{target.text("include")}, places_to_keep(target), reply_to(caller));
}

void Api::route_spells(const Target& target, const Subject& subject, const Caller& caller) {
  using history::SpellIndex;
  std::set<std::string> symbols;
  for (const auto& [name, value] : target.parameters()) {
    if (name == "symbol") symbols.insert(value);
  }
  if (symbols.empty() || symbols.size() > SpellIndex::kMaxSymbols) {
    throw Error("/v1/groups takes 1 to {} symbols, as in symbol=A&symbol=B",
                SpellIndex::kMaxSymbols);
  }
  const std::int64_t all_steps = kMaxVersion / subject.step.count() + 2;
  const auto limit = target.number("limit", 1, SpellIndex::kMaxSpells);
  const std::int64_t all = std::ssize(symbols);
  const std::size_t at_least = target.number("at_least", all / 2 + 1, all).value_or(all);
  spells_.describe(range_of(target, subject, all_steps, all_steps),
                   {{symbols.begin(), symbols.end()}, at_least},
                   limit.value_or(SpellIndex::kUsualSpells), reply_to(caller));
}

void Api::route_related(const Target& target, const Subject& subject, const Caller& caller) {
  const std::string symbol{target.text("symbol")};
  const auto id = target.number("group", 0, kMaxGroupId);
  if (symbol.empty() != id.has_value()) {
    throw Error("/v1/related takes either symbol or group");
  }
  const Version version = version_parameter(target, "version").value_or(subject.newest);
  const std::size_t limit =
      target.number("limit", 1, history::kMaxRelated).value_or(history::kDefaultRelated);
  id ? history_.related(subject, version, *id, limit, reply_to(caller))
     : history_.related(subject, version, symbol, limit, reply_to(caller));
}

Response Api::describe_cluster(const users::Caller& who) {
  boost::json::object fields{{"id", cluster_.id},
                             {"publisher", access_.publishers()[cluster_.rank(spec_)]},
                             {"publishers", screen::array_of(access_.publishers())},
                             {"ticket", nullptr}};
  boost::json::array& zones = fields["zones"].emplace_array();
  for (const NodeSpec* node : cluster_.with_role(RoleKind::kPublisher)) {
    zones.emplace_back(node->zone);
  }
  if (cluster_.credentials.secured()) {
    if (!who.session.empty()) {
      fields["ticket"] = access_.ticket(who);
    } else if (!who.is_in_doubt) {
      fields["ticket"] = access_.ticket(access_.begin_session(who, "by token, at /v1/cluster"));
    }
    fields["user"] = who.name;
  } else if (!access_.pass().empty()) {
    fields["pass"] = access_.pass();
  }
  return json_response(
      screen::compact(documents::with_settings(std::move(fields), *publisher_.settings())));
}

void Api::add_headers(Response& response, std::string_view origin) const {
  response.set(Field::cache_control, "no-store");
  // It grows with the publishers, and a head that sets a cookie has no room to spare.
  if (!response.body().empty()) response.set("Content-Security-Policy", access_.page_policy());
  response.set("Cross-Origin-Resource-Policy", "same-origin");
  response.set("Referrer-Policy", "same-origin");
  response.set("X-Content-Type-Options", "nosniff");
  if (!origin.empty()) {
    response.set(Field::access_control_allow_origin, origin);
    response.set(Field::access_control_expose_headers, "ETag, Gaps, Retry-After");
  }
}

}  // namespace comove::http
