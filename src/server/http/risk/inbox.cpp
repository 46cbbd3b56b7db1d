// The part of RiskApi that is about alerts: their stream, and the inbox.
#include "risk/delivery/inbox.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "documents/request_body.hpp"
#include "http/risk/risk_api.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "wire/settings.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using risk::Inbox;

constexpr std::int64_t kLastId = std::numeric_limits<std::int64_t>::max();
constexpr std::size_t kUsualAlerts = 200;
constexpr std::size_t kMostAlerts = 5000;
/// An answer ends early once its alerts' members pass this.
constexpr std::size_t kMostBytes = 4 << 20;
constexpr int kMostRuns = 8192;
constexpr std::chrono::seconds kLongestSnooze = std::chrono::days{31};
/// In the order of Inbox::State.
constexpr auto kStates = std::to_array<std::string_view>({"open", "acknowledged", "snoozed"});
constexpr std::string_view kMarksName = "marks";

struct Paging {
  bool is_grouped = false;
  std::uint64_t before = 0;
  std::size_t limit = 0;
};

struct Marking {
  Inbox::State state = Inbox::State::kOpen;
  std::int64_t until = 0;
};

std::size_t limit_in(const Target& target) {
  return target.number("limit", 1, kMostAlerts).value_or(kUsualAlerts);
}

Inbox::State parse_state(std::string_view word) {
  const auto* found = std::ranges::find(kStates, word);
  if (found == kStates.end()) throw Error("a state must be open, acknowledged or snoozed");
  return static_cast<Inbox::State>(found - kStates.begin());
}

/// Its view is as the caller wrote it.
Inbox::Filter filter_in(const Target& target, const users::Caller& who) {
  const auto id_in = [&](std::string_view name) {
    return target.text(name).empty() ? "" : id_meant(who, target.text(name));
  };
  Inbox::Filter filter{.rule = id_in("rule"),
                       .book = id_in("book"),
                       .view = std::string{target.text("view")},
                       .from = target.number("from", 0, screen::kMaxVersion).value_or(0),
                       .to = target.number("to", 0, screen::kMaxVersion).value_or(kLastId),
                       .burst = target.number("burst", 0, kLastId)};
  if (const auto through = target.number("through", 0, kLastId)) filter.through = *through;
  for (const std::string_view word : split(target.text("kind"), ',')) {
    filter.kinds.insert(risk::parse_alert_kind(word));
  }
  for (const std::string_view word : split(target.text("state"), ',')) {
    filter.states.insert(parse_state(word));
  }
  if (!target.text("lasts").empty()) filter.lasts = target.choice("lasts", "false", "true");
  return filter;
}

std::int64_t whole_number(const json::value& value, std::string_view what) {
  if (!value.is_int64() || value.get_int64() < 0) throw Error("{} must be a whole number", what);
  return value.get_int64();
}

/// Narrows the filter to the alerts that the body names.
Marking marking_in(std::string_view text, UnixNanos now, Inbox::Filter& filter) {
  const documents::RequestBody body(text, "a change of the inbox",
                                    {"state", "until", "ids", "through"},
                                    R"({"state":"acknowledged","ids":[1644604500012345]})");
  Marking marking{parse_state(body.text("state"))};
  const json::value* until = body.find("until");
  if ((until != nullptr) != (marking.state == Inbox::State::kSnoozed)) {
    throw Error(R"("state":"snoozed" needs until, a Unix second, and no other state takes it)");
  }
  if (until != nullptr) marking.until = whole_number(*until, "until");
  if (marking.until > (now + kLongestSnooze).time_since_epoch() / 1s) {
    throw Error("until is a Unix second, at most 31 days from now");
  }
  const json::value* ids = body.find("ids");
  const json::value* through = body.find("through");
  if ((ids != nullptr) == (through != nullptr)) {
    throw Error("give either ids, or through with the id of the newest alert that is meant");
  }
  if (through != nullptr) {
    filter.through = whole_number(*through, "through");
    return marking;
  }
  if (!ids->is_array() || ids->get_array().size() > kMostAlerts) {
    throw Error("ids lists up to {} alerts; for more, give through", kMostAlerts);
  }
  filter.ids.emplace();
  for (const json::value& id : ids->get_array()) filter.ids->insert(whole_number(id, "each id"));
  return marking;
}

json::object describe_burst(const Inbox::Burst& burst) {
  absl::flat_hash_set<std::string_view> books;
  std::size_t open = 0;
  for (const Inbox::Item* item : burst) {
    if (!item->alert->book().empty()) books.insert(item->alert->book());
    open += item->state == Inbox::State::kOpen ? 1 : 0;
  }
  return {{"count", burst.size()},
          {"open", open},
          {"books", books.size()},
          {"from", burst.back()->alert->version()}};
}

/// The one with the largest figure, or the newest of those. One that lasts comes before any other.
const Inbox::Item& worst_of(const Inbox& inbox, const Inbox::Burst& burst) {
  return *std::ranges::max(burst, {}, [&](const Inbox::Item* item) {
    return std::pair(inbox.lasts(*item), std::abs(item->alert->value()));
  });
}

json::object describe_item(const Inbox& inbox, const Inbox::Item& item, const wire::Alert& whole) {
  json::object fields = risk::describe_alert(whole);
  fields["state"] = kStates.at(static_cast<std::size_t>(item.state));
  if (item.snoozed_until != 0) fields["until"] = item.snoozed_until;
  fields["lasts"] = inbox.lasts(item);
  if (item.ended != 0) fields["ended"] = item.ended;
  fields["burst"] = item.burst;
  return fields;
}

json::object describe_page(const Inbox& inbox, const Inbox::Filter& filter, const Paging& paging,
                           const risk::AlertLog& log) {
  std::vector<const Inbox::Item*> rows = inbox.select(filter);
  json::object fields{{"count", rows.size()}, {"open", inbox.open()}, {"next", nullptr}};
  std::vector<Inbox::Burst> bursts;
  if (paging.is_grouped) {
    bursts = Inbox::bursts_of(rows);
    rows.clear();
    for (const Inbox::Burst& burst : bursts) rows.push_back(burst.front());
  }
  json::array alerts;
  std::size_t bytes = 0;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (rows[row]->id >= paging.before) continue;
    if (alerts.size() == paging.limit || bytes > kMostBytes) {
      fields["next"] = rows[row - 1]->id;
      break;
    }
    const wire::Alert whole = log.whole(*rows[row]->alert);
    bytes += whole.members().size();
    json::object own = describe_item(inbox, *rows[row], whole);
    if (paging.is_grouped) own["together"] = describe_burst(bursts[row]);
    if (paging.is_grouped && bursts[row].size() > 1) {
      const Inbox::Item& item = worst_of(inbox, bursts[row]);
      const wire::Alert worst = log.whole(*item.alert);
      bytes += worst.members().size();
      own["worst"] = describe_item(inbox, item, worst);
    }
    alerts.push_back(std::move(own));
  }
  fields["alerts"] = std::move(alerts);
  return fields;
}

Jobs::Step mark(Inbox& inbox, const Inbox::Filter& filter, const Marking& marking,
                const std::string& key) {
  const std::string before = inbox.marks().SerializeAsString();
  const std::size_t count = inbox.mark(filter, marking.state, marking.until);
  const wire::InboxMarks marks = inbox.marks();
  if (marks.runs_size() > kMostRuns) {
    return limit_response(Status::too_many_requests, "inbox_marks",
                          "too many alerts differ from their neighbours; acknowledge the old ones");
  }
  Jobs::Commit commit = Jobs::as_it_is(
      json_response(screen::compact(json::object{{"count", count}, {"open", inbox.open()}})));
  if (marks.SerializeAsString() == before) return commit;
  risk::add_write(commit.change, key, marks.runs().empty() ? nullptr : &marks);
  commit.what = fmt::format("marked {} alerts as {}", count,
                            kStates.at(static_cast<std::size_t>(marking.state)));
  return commit;
}

}  // namespace

void RiskApi::list_alerts(const Target& target, const Asker& asker) {
  const auto after = target.number("after", 0, kLastId);
  read(asker, [this, after, limit = limit_in(target), owner = asker.who.name]() -> Step {
    risk::AlertLog& log = service_.alerts();
    const wire::Alerting alerting = service_.alerting();
    std::optional<risk::AlertLog::Alerts> own = log.of_owner(owner, alerting);
    if (!own) return Jobs::Wait{};
    if (after) {
      own->erase(own->begin(), std::ranges::upper_bound(*own, *after, {}, &wire::Alert::id));
    } else {
      std::ranges::reverse(*own);
    }
    own->resize(std::min(own->size(), limit));
    std::vector<wire::Alert> alerts = log.whole(*own, kMostBytes);
    if (!after) std::ranges::reverse(alerts);
    json::object fields;
    fields["alerts"] = screen::array_of(alerts, risk::describe_alert);
    // The newest id of all would tell when others have had an alert.
    fields["last"] = alerts.empty() ? after.value_or(0) : alerts.back().id();
    fields["dropped_through"] = log.dropped_through(owner, alerting).value();
    return json_response(screen::compact(fields));
  });
}

void RiskApi::handle_inbox(const Request& request, const Target& target, const Asker& asker) {
  const Call call{request, asker.who, KeyKind::kInbox, kMarksName};
  Inbox::Filter asked = filter_in(target, asker.who);
  const Paging paging{
      target.choice("grouped", "false", "true"),
      static_cast<std::uint64_t>(target.number("before", 0, kLastId).value_or(kLastId)),
      limit_in(target)};
  std::optional<Marking> marking;
  if (!only_reads(request)) {
    for (const char* name : {"grouped", "before", "limit", "through"}) {
      if (!target.text(name).empty()) throw Error("{} goes only with GET", name);
    }
    marking = marking_in(request.body(), env_.wall_clock(), asked);
  }
  const auto attempt = [=, this]() -> Step {
    risk::AlertLog& log = service_.alerts();
    const wire::Alerting alerting = service_.alerting();
    const std::optional<risk::AlertLog::Alerts> own = log.of_owner(call.who.name, alerting);
    if (!own) return Jobs::Wait{};
    Inbox::Filter filter = asked;
    if (!filter.view.empty() && !wire::find_view(service_.market().settings(), filter.view)) {
      filter.view = id_meant(call.who, filter.view);
    }
    Inbox inbox(*own, inbox_memo_, risk::value_in<wire::InboxMarks>(catalog().find(call.key)),
                catalog(), env_.wall_clock());
    if (marking) return mark(inbox, filter, *marking, call.key);
    json::object fields = describe_page(inbox, filter, paging, log);
    fields["last"] = own->empty() ? 0 : own->back()->id();
    const auto outage =
        risk::value_in<wire::Outage>(catalog().find(risk::kOutagePrefix + call.who.name));
    if (outage.opens() != 0) fields["closed_until"] = outage.opens();
    fields["dropped_through"] = log.dropped_through(call.who.name, alerting).value();
    return json_response(screen::compact(fields));
  };
  marking ? change(asker, call, attempt) : read(asker, attempt);
}

}  // namespace comove::http
