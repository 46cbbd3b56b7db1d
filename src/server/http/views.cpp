#include "http/views.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <utility>

#include "admission/list_admission.hpp"
#include "documents/documents.hpp"
#include "screen/json.hpp"
#include "users/keyring.hpp"
#include "users/view_rights.hpp"
#include "wire/settings.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using documents::name_of;
using users::Action;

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

Jobs& Views::jobs() {
  if (!catalog_) {
    catalog_.emplace(env_, cluster_, name_, lists::kAdmissionPrefixes, [this](const auto& keys) {
      for (const std::string& key : keys) {
        if (!key.starts_with(lists::kViewPrefix)) continue;
        const std::string id = key.substr(lists::kViewPrefix.size());
        views_[id] = lists::find_view(catalog_->copy(), id);
        if (!views_[id]) views_.erase(id);
      }
    });
    jobs_.emplace(env_, *catalog_, publisher_, registry_);
  }
  return *jobs_;
}

Instant Views::known_at() {
  constexpr Duration kPeriod = 300ms;
  if (env_.now() >= confirming_since_ + kPeriod) {
    confirming_since_ = env_.now();
    // An answer that takes longer than a lease is of no use.
    if (confirmations_.size() * kPeriod > users::Registry::kLeaseLength) confirmations_.pop_front();
    confirmations_.push_back(catalog_->confirm([](bool) {}));
  }
  return catalog_->confirmed_at().value_or(Instant{});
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
                                std::function<Response()> make) {
  when_current([=, this, make = std::move(make)](bool is_current) {
    if (!is_current || !still_holds(registry_, who) || publisher_.settings() == nullptr) {
      return respond(cut_off());
    }
    respond(make());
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
      const users::Thing thing = users::thing_of(*list);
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
  fields["may_manage"] = users::may(who, Action::kManage, users::thing_of(list));
  if (fields["may_manage"].as_bool() && !list.unshared().empty()) {
    fields["unshared"] = screen::array_of(list.unshared());
  }
  fields["symbols"] = screen::array_of(list.symbols());
  return tagged(fields, entry.revision(), status);
}

void Views::handle(const Request& request, std::string_view name, const Asker& asker) {
  const Call call{request, asker.who, KeyKind::kView, name};
  if (only_reads(request)) {
    return answer_when_current(call.who, asker.respond, [=, this] {
      const std::optional<Found> found = find(call.who, call.name);
      if (found && found->list) return describe(call.who, *found->list, *entry_of(found->id));
      return wire::find_view(*publisher_.settings(), call.name) != nullptr
                 ? not_a_list(call.name)
                 : no_such_view(call.name);
    });
  }
  if (call.is_delete) return jobs().change(asker, call, [=, this] { return drop(call); });
  jobs().change(asker, call,
                [=, this, body = parse_view(request.body())] { return put(call, body); });
}

Jobs::Step Views::put(const Call& call, const ViewBody& body) {
  const users::Caller& who = call.who;
  const std::optional<Found> found = find(who, call.name);
  if (!found || (!found->list && !call.is_own())) {
    return no_such_view(call.name);
  }
  wire::ListView wanted = body.list;
  wanted.mutable_view()->set_name(found->id);
  if (found->list) {
    wanted.set_owner(found->list->owner());
    if (!body.states_shares) *wanted.mutable_shares() = found->list->shares();
    if (call.preconditions.only_creates()) omit_unrecorded(wanted, *found->list);
  } else if (publisher_.knows(name_of(call.name))) {
    return not_a_list(name_of(call.name));
  } else if (who.name != users::kAnyone) {
    wanted.set_owner(who.name);
  }
  const std::string what = fmt::format("{} view {}{}{}", found->list ? "changed" : "created",
                                       found->id, wanted.shares().empty() ? "" : ", shared with ",
                                       fmt::join(wanted.shares(), ", "));
  auto verdict = lists::admit(std::move(wanted), catalog_->copy(), *publisher_.settings(),
                              registry_.now(), &census_);
  auto* admitted = std::get_if<wire::CatalogChange>(&verdict);
  // It may be a repeat, whose first try has itself spoiled the condition.
  if (admitted != nullptr && admitted->writes().empty()) {
    return Jobs::as_it_is(describe(who, *found->list, *entry_of(found->id)));
  }
  if (!call.preconditions.hold(found->revision)) return changed("view", call.name);
  if (admitted == nullptr) return refused(std::get<lists::Refusal>(verdict));

  const auto written = std::ranges::find(admitted->writes(), call.key, &wire::CatalogEntry::key);
  invariant(written != admitted->writes().end(), "a change of a view writes it");
  const Status status = found->list ? Status::ok : Status::created;
  auto made = [=, this, written = *written](wire::CatalogEntry entry) {
    entry.MergeFrom(written);
    return describe(who, *lists::definition_in(&entry), entry, status);
  };
  return Jobs::Commit{std::move(*admitted), what, std::move(made)};
}

Jobs::Step Views::drop(const Call& call) {
  const std::optional<Found> found = find(call.who, call.name);
  if ((!found || !found->list) && wire::find_view(*publisher_.settings(), call.name) != nullptr) {
    return not_a_list(call.name);
  }
  if (!found) return no_content();
  if (!found->list) return Jobs::as_it_is(no_content());
  if (!call.preconditions.hold(found->revision)) return changed("view", call.name);
  return Jobs::Commit{lists::drop(found->id, catalog_->copy()), "deleted view " + found->id,
                      [](const wire::CatalogEntry&) { return no_content(); }};
}

}  // namespace comove::http
