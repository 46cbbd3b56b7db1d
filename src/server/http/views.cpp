#include "http/views.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <utility>

#include "admission/list_admission.hpp"
#include "documents/documents.hpp"
#include "http/view_rights.hpp"
#include "screen/json.hpp"
#include "users/keyring.hpp"
#include "wire/settings.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using documents::name_of;
using users::Action;

/// Long enough for an election, and shorter than a client waits for a stream.
constexpr Duration kConfirmPatience = 2s;

/// Release 0.6.0 did not record which defaults of an emerging view were stated.
void omit_unrecorded(wire::ListView& wanted, const wire::ListView& stored) {
  if (stored.states_threshold() || stored.states_window() || !stored.stated_flags().empty()) return;
  wanted.clear_states_threshold();
  wanted.clear_states_window();
  wanted.clear_stated_flags();
}

bool matches(const wire::ListView& list, const std::string& search) {
  const auto has = [&](const std::string& symbol) {
    return std::binary_search(list.symbols().begin(), list.symbols().end(), symbol);
  };
  return boost::algorithm::icontains(list.view().name(), search) || has(search) ||
         has(boost::algorithm::to_upper_copy(search));
}

Response not_a_list(std::string_view name) {
  return error_response(
      Status::conflict,
      fmt::format("{} is a whole-market view, which /v1/cluster shows and only an operator "
                  "changes; a list view needs another name",
                  name),
      "name taken");
}

Response refused(const lists::Refusal& refusal) {
  using Kind = lists::Refusal::Kind;
  if (refusal.kind == Kind::kInvalid) return error_response(Status::bad_request, refusal.reason);
  if (refusal.kind == Kind::kTooOften) return too_often(refusal.limit, refusal.reason);
  return limit_response(
      refusal.kind == Kind::kTooLarge ? Status::payload_too_large : Status::too_many_requests,
      refusal.limit, refusal.reason);
}

}  // namespace

Response no_such_view(std::string_view view) {
  return error_response(
      Status::not_found,
      fmt::format("there is no view {}; /v1/cluster and /v1/views list the views", view),
      "no such view");
}

Response starting() {
  return error_response(
      Status::service_unavailable,
      "this publisher is starting, or cannot reach most gateways; try again, or try another",
      "starting");
}

Views::Views(Env& env, const Cluster& cluster, std::string name,
             const publisher::Outlook& publisher, users::Registry& registry)
    : env_(env),
      cluster_(cluster),
      name_(std::move(name)),
      publisher_(publisher),
      registry_(registry) {}

void Views::when_current(std::function<void(bool)> next) {
  if (!catalog_) {
    catalog_.emplace(env_, cluster_, name_, lists::kAdmissionPrefixes, [this](const auto& keys) {
      for (const std::string& key : keys) {
        if (!key.starts_with(lists::kViewPrefix)) continue;
        const std::string id = key.substr(lists::kViewPrefix.size());
        views_[id] = lists::find_view(catalog_->copy(), id);
        if (!views_[id]) views_.erase(id);
      }
    });
  }
  unconfirmed_.push_back(std::move(next));
  if (!confirming_) confirm();
}

void Views::confirm() {
  const auto waiting = std::make_shared<decltype(unconfirmed_)>(std::exchange(unconfirmed_, {}));
  const auto settle = [this, waiting](bool is_current) {
    const auto all = std::move(*waiting);
    confirming_.reset();
    patience_.reset();
    if (!unconfirmed_.empty()) confirm();
    for (const auto& next : all) next(is_current);
  };
  confirming_ = catalog_->confirm(settle);
  const bool may_come = publisher_.has_quorum() || env_.now() < starting_until_;
  patience_ = env_.after(may_come ? kConfirmPatience : 0s, [=] { settle(false); });
}

std::optional<Views::Found> Views::find(const users::Caller& who, std::string_view name) const {
  Found found{id_meant(who, name)};
  if (!wire::is_name(name_of(name)) || found.id.size() > lists::kMaxNameBytes) return {};
  if (const auto known = views_.find(found.id); known != views_.end()) {
    found.list = known->second;
    found.revision = entry_of(found.id)->revision();
  }
  const std::optional<Version> after = readable_after(who, found.id, found.list.get());
  if (!after) return {};
  found.hidden_until = *after;
  return found;
}

const wire::CatalogEntry* Views::entry_of(const std::string& id) const {
  return catalog_->copy().find(lists::kViewPrefix + id);
}

void Views::answer_when_current(const users::Caller& who, const Respond& respond,
                                std::function<std::optional<Response>()> make) {
  when_current([=, this, make = std::move(make), is_in_doubt = who.is_in_doubt](bool is_current) {
    if (!is_current || is_in_doubt || publisher_.settings() == nullptr) {
      return respond(cut_off());
    }
    if (std::optional<Response> response = make()) respond(std::move(*response));
  });
}

void Views::list(const Target& target, const users::Caller& who, const Respond& respond) {
  const std::string search{target.text("search")};
  const bool only_own = target.choice("mine", "false", "true");
  const std::size_t limit = target.number("limit", 1, lists::kMaxViews).value_or(lists::kMaxViews);
  answer_when_current(who, respond, [=, this] {
    json::array shown;
    std::size_t total = 0;
    for (const auto& [id, list] : views_) {
      const users::Thing thing = thing_of(*list);
      if (!users::may(who, Action::kRead, thing) || !matches(*list, search) ||
          (only_own && id != own_id(who, name_of(id))) || ++total > limit) {
        continue;
      }
      json::object fields = describe_view(*list, *entry_of(id), *publisher_.settings());
      fields["may_manage"] = users::may(who, Action::kManage, thing);
      shown.push_back(std::move(fields));
    }
    return json_response(screen::compact(json::object{
        {"views", std::move(shown)}, {"total", total}, {"revision", catalog_->copy().revision()}}));
  });
}

Response Views::describe(const users::Caller& who, const wire::ListView& list,
                         const wire::CatalogEntry& entry, Status status) const {
  if (publisher_.settings() == nullptr) return starting();
  json::object fields = describe_view(list, entry, *publisher_.settings());
  fields["may_manage"] = users::may(who, Action::kManage, thing_of(list));
  fields["symbols"] = screen::array_of(list.symbols());
  return tagged(fields, entry.revision(), status);
}

void Views::handle(const Request& request, std::string_view name, const users::Caller& who,
                   const Respond& respond, std::function<bool()> is_waiting) {
  if (request.method() != Verb::put && request.method() != Verb::delete_) {
    return answer_when_current(who, respond, [=, this, name = std::string{name}] {
      const std::optional<Found> found = find(who, name);
      if (found && found->list) return describe(who, *found->list, *entry_of(found->id));
      return wire::find_view(*publisher_.settings(), name) != nullptr ? not_a_list(name)
                                                                      : no_such_view(name);
    });
  }
  require_name("view", name);
  const auto change = std::make_shared<Change>(Change{who, std::string{name}});
  if (request.method() == Verb::put) change->body = parse_view(request.body());
  change->preconditions = Preconditions{request};
  change->respond = respond;
  change->is_waiting = std::move(is_waiting);
  change->deadline = env_.now() + CatalogClient::kPatience;
  answer_when_current(who, respond, [this, change] { return enqueue(std::move(*change)); });
}

std::optional<Response> Views::enqueue(Change change) {
  const auto is_callers = [&](const Change& each) { return each.who.name == change.who.name; };
  if (changes_.size() >= kMaxWaitingChanges ||
      std::cmp_greater_equal(std::ranges::count_if(changes_, is_callers), kMaxWaitingOfOne)) {
    return too_often("waiting_changes", "too many changes are waiting; send fewer at once");
  }
  changes_.push_back(std::move(change));
  make_changes();
  return {};
}

void Views::make_changes() {
  while (!committing_ && !changes_.empty()) {
    const Change& change = changes_.front();
    std::optional<Response> response;
    try {
      // A caller that has hung up may have gone on to other changes, at another publisher.
      if (env_.now() > change.deadline || !change.is_waiting() ||
          publisher_.settings() == nullptr) {
        response = undecided();
      } else {
        response = change.body ? put(change) : drop(change);
      }
    } catch (const Error& error) {
      response = error_response(Status::bad_request, error.what());
    }
    if (!response) return;
    change.respond(std::move(*response));
    changes_.pop_front();
  }
}

std::optional<Response> Views::put(const Change& change) {
  const users::Caller& who = change.who;
  const std::optional<Found> found = find(who, change.name);
  if (!found || (!found->list && found->id != own_id(who, name_of(change.name)))) {
    return no_such_view(change.name);
  }
  wire::ListView wanted = change.body->list;
  wanted.mutable_view()->set_name(found->id);
  if (found->list) {
    if (!users::may(who, Action::kManage, thing_of(*found->list))) {
      return only_readable("view", change.name);
    }
    wanted.set_owner(found->list->owner());
    if (!change.body->states_shares) *wanted.mutable_shares() = found->list->shares();
    if (change.preconditions.only_creates()) omit_unrecorded(wanted, *found->list);
  } else if (publisher_.knows(name_of(change.name))) {
    return not_a_list(name_of(change.name));
  } else if (who.name != users::kAnyone) {
    wanted.set_owner(who.name);
  }
  const std::string what = fmt::format("{} view {}{}{}", found->list ? "changed" : "created",
                                       found->id, wanted.shares().empty() ? "" : ", shared with ",
                                       fmt::join(wanted.shares(), ", "));
  auto verdict =
      lists::admit(std::move(wanted), catalog_->copy(), *publisher_.settings(), registry_.now());
  auto* admitted = std::get_if<wire::CatalogChange>(&verdict);
  // It may be a repeat, whose first try has itself spoiled the condition.
  if (admitted != nullptr && admitted->writes().empty()) {
    return commit(
        std::move(*admitted), found->id, {},
        [as_is = describe(who, *found->list, *entry_of(found->id))](auto) { return as_is; });
  }
  if (!change.preconditions.hold(found->revision)) return changed("view", change.name);
  if (admitted == nullptr) return refused(std::get<lists::Refusal>(verdict));

  const std::string key = lists::kViewPrefix + found->id;
  const auto written = std::ranges::find(admitted->writes(), key, &wire::CatalogEntry::key);
  invariant(written != admitted->writes().end(), "a change of a view writes it");
  const Status status = found->list ? Status::ok : Status::created;
  // By then another change may have followed ours.
  auto made = [=, this, entry = *written](std::uint64_t revision) mutable {
    const wire::CatalogEntry* newest = catalog_->copy().find(key);
    entry.set_revision(revision);
    entry.set_sealed(newest != nullptr ? newest->sealed() : 0);
    return describe(who, *lists::definition_in(&entry), entry, status);
  };
  return commit(std::move(*admitted), found->id, what, std::move(made));
}

std::optional<Response> Views::drop(const Change& change) {
  const std::optional<Found> found = find(change.who, change.name);
  if ((!found || !found->list) && wire::find_view(*publisher_.settings(), change.name) != nullptr) {
    return not_a_list(change.name);
  }
  if (!found) return no_content();
  const auto made = [](std::uint64_t) { return no_content(); };
  if (!found->list) return commit({}, found->id, {}, made);
  if (!users::may(change.who, Action::kManage, thing_of(*found->list))) {
    return only_readable("view", change.name);
  }
  if (!change.preconditions.hold(found->revision)) return changed("view", change.name);
  return commit(lists::drop(found->id, catalog_->copy()), found->id, "deleted view " + found->id,
                made);
}

std::optional<Response> Views::commit(wire::CatalogChange change, const std::string& id,
                                      const std::string& what,
                                      const std::function<Response(std::uint64_t)>& made) {
  using Outcome = wire::CatalogOutcome;
  lists::fence(change, id, catalog_->copy(), *publisher_.settings());
  const auto is_overtaken = [seen = changes_.front().preconditions.seen()](const auto& condition) {
    return seen && condition.key().starts_with(lists::kFencePrefix) && condition.revision() > *seen;
  };
  if (!what.empty() && std::ranges::any_of(change.conditions(), is_overtaken)) return overtaken();
  if (!what.empty()) registry_.audit_in(change, changes_.front().who, users::Event::kChange, what);
  committing_ = catalog_->change(std::move(change), [=, this](const Outcome& outcome) {
    committing_.reset();
    const Respond& respond = changes_.front().respond;
    if (outcome.verdict() == Outcome::MADE) {
      respond(made(outcome.revision()));
    } else if (outcome.verdict() == Outcome::FULL) {
      respond(catalog_full());
    } else if (outcome.verdict() != Outcome::CONFLICT) {
      respond(undecided());
    }
    if (outcome.verdict() != Outcome::CONFLICT) changes_.pop_front();
    make_changes();
  });
  return {};
}

}  // namespace comove::http
