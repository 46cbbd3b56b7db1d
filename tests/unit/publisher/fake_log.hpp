#pragma once

#include <list>
#include <memory>
#include <set>
#include <vector>

#include "catalog/list_view.hpp"
#include "catalog/messages.hpp"
#include "node/reception.hpp"
#include "wire/result.hpp"
#include "wire/settings.hpp"

namespace comove {

/// Stands in for a gateway: it tells the time, and serves the steps and results given to it.
class FakeLog final : public Role {
 public:
  FakeLog(Env& env, const Cluster& cluster, const NodeSpec& spec)
      : env_(env), settings_(cluster.settings), reception_(env, cluster, spec, *this) {}

  /// Decides, now, a result with one group of `members` instruments named S0, S1 and so on.
  /// `extras` has any other fields.
  void decide(Version version, const std::string& view = "default", int members = 3,
              const wire::Result& extras = {}) {
    wire::Message message;
    wire::Result& result = *message.mutable_archive()->mutable_result() = extras;
    result.set_view(view);
    result.set_version(count(version));
    result.set_follows(std::exchange(newest_[view], count(version)));
    result.set_decided_at_ns(count(env_.wall_clock()));
    result.set_sealed_at_ns(result.decided_at_ns());
    result.set_graph_at_ns(result.decided_at_ns());
    result.set_chosen_at_ns(result.decided_at_ns());
    result.add_groups()->set_id(1);
    for (int member = 0; member < members; ++member) {
      result.mutable_groups(0)->add_members(fmt::format("S{}", member));
    }
    const wire::Frame frame = wire::encode(message);
    for (Link* follower : followers_) follower->send(frame);
    results_.push_back(std::move(message));
  }

  /// Makes a list view of the symbols S0 to S2, or with `is_dropped` drops it.
  /// `list` has any other fields.
  void define(const std::string& view, bool is_dropped = false, wire::ListView list = {}) {
    list.mutable_view()->set_name(view);
    for (const char* symbol : {"S0", "S1", "S2"}) list.add_symbols(symbol);
    wire::CatalogChange change;
    change.set_id(env_.entropy());
    change.set_seen(catalog_.revision());
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(lists::kViewPrefix + view);
    is_dropped ? entry.set_removed(true) : entry.set_value(list.SerializeAsString());
    apply(change);
  }

  /// Decides, now, a result of a list view with one group of all its symbols.
  void decide_list(Version version, const std::string& view) {
    const lists::Definition list = lists::find_view(catalog_, view);
    wire::Message& message = results_.emplace_back();
    wire::Result& result = *message.mutable_archive()->mutable_result();
    result.set_view(view);
    result.set_definition(list->definition());
    result.set_step_s(1);
    result.set_states_events(true);
    result.set_version(count(version));
    result.set_follows(std::exchange(newest_[view], count(version)));
    result.set_decided_at_ns(count(env_.wall_clock()));
    *result.add_groups()->mutable_members() = list->symbols();
    wire::ListMessage batch;
    *batch.mutable_committed()->add_definitions() = *list;
    *batch.mutable_committed()->add_results() = lists::pack(result, *list);
    batch.mutable_committed()->set_decided_at_ns(result.decided_at_ns());
    last_of_list_[view] = batch.SerializeAsString();
    for (Link* follower : followed_lists[view]) send_last(*follower, view);
  }

  Version newest() { return to_version(newest_["default"]); }

  /// Gives a pending result its final form, with 7 edges unless its graph is `missing`.
  void settle(Version version, bool missing = false, const std::vector<int>& disputed = {}) {
    wire::GraphReport report;
    report.set_missing(missing);
    report.set_edges(missing ? 0 : 7);
    report.set_whole_at_ns(missing ? 0 : count(env_.wall_clock()));
    report.mutable_disputed()->Add(disputed.begin(), disputed.end());
    for (wire::Message& message : results_) {
      if (message.archive().result().version() != count(version)) continue;
      wire::settle(*message.mutable_archive()->mutable_result(), report);
      for (Link* follower : followers_) follower->send(message);
    }
  }

  /// Puts these views in force.
  void set_views(const std::vector<std::string>& names) {
    const wire::View model = settings_.views(0);
    settings_.clear_views();
    for (const std::string& name : names) (*settings_.add_views() = model).set_name(name);
    ++settings_serial_;
    for (Link* follower : followers_) follower->send(head());
  }

  /// Logs a step with no instruments after the last one.
  wire::Step& seal(std::int64_t version) {
    const std::int64_t previous = steps.empty() ? 0 : steps.back().version();
    wire::Step& step = steps.emplace_back();
    step.set_version(version);
    step.set_previous(previous);
    *step.mutable_settings() = settings_;
    return step;
  }

  /// Does what retention would.
  void delete_before(std::int64_t version) {
    std::erase_if(steps, [&](const wire::Step& step) { return step.version() < version; });
    std::erase_if(results_, [&](const wire::Message& stored) {
      return stored.archive().result().version() < version;
    });
  }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& /*hello*/) override {
    if (is_away_) return link.reset();
    Link& caller = *links_.emplace_back(std::move(link));
    caller.set_handlers({.on_message =
                             [this, &caller](wire::Message& message) {
                               if (message.has_catalog()) {
                                 return serve_catalog(caller, wire::catalog_message(message));
                               }
                               if (message.has_lists()) return follow_lists(caller, message);
                               message.archive().has_follow()
                                   ? follow(caller, message.archive().follow())
                                   : answer(caller, message.archive().query());
                             },
                         .on_close = [](std::string_view) {}});
  }

  void describe(wire::NodeStatus& /*status*/) const override {}

  /// Closes every link, and takes no new one.
  void go_away() {
    is_away_ = true;
    followers_.clear();
    catalog_followers_.clear();
    followed_lists.clear();
    links_.clear();
  }

  std::vector<wire::Step> steps;
  std::vector<wire::Result> endings;
  std::map<std::string, std::set<Link*>> followed_lists;
  /// Called before a query is answered.
  std::function<void(const wire::Query&)> on_query;
  /// Earlier versions are only in a store that is down.
  std::int64_t unreadable_before = 0;
  int queries = 0;
  /// The ids of those, which a repeated query shares.
  std::set<std::uint64_t> asked;
  int steps_sent = 0;
  int results_sent = 0;
  /// Queries are counted and not answered.
  bool mute = false;
  bool greets = true;
  /// Changes to the catalog are made, but its followers are not told.
  bool withholds_changes = false;
  /// A new follower is greeted with at most this many results.
  std::size_t remembered = 64;

 private:
  wire::Message head() const {
    wire::Message message;
    *message.mutable_archive()->mutable_head()->mutable_settings() = settings_;
    message.mutable_archive()->mutable_head()->set_settings_serial(settings_serial_);
    message.mutable_archive()->mutable_head()->mutable_endings()->Add(endings.begin(),
                                                                      endings.end());
    return message;
  }

  void follow(Link& caller, const wire::Follow& request) {
    if (!greets) return;
    caller.send(head());
    const std::size_t recent =
        std::min<std::size_t>({request.results(), results_.size(), remembered});
    for (const wire::Message& result : std::span{results_}.last(recent)) caller.send(result);
    followers_.push_back(&caller);
  }

  void follow_lists(Link& caller, const wire::Message& message) {
    wire::ListMessage request;
    request.ParseFromString(message.lists());
    for (const std::string& view : request.follow().remove()) followed_lists[view].erase(&caller);
    for (const std::string& view : request.follow().add()) {
      followed_lists[view].insert(&caller);
      if (last_of_list_.contains(view)) send_last(caller, view);
    }
  }

  void send_last(Link& follower, const std::string& view) {
    wire::Message message;
    message.set_lists(last_of_list_[view]);
    wire::ListMessage last = lists::list_message(message);
    // A gateway only names a result of an earlier definition.
    if (const lists::Definition list = lists::find_view(catalog_, view);
        !list || list->definition() != last.committed().results(0).definition()) {
      last.mutable_committed()->mutable_results(0)->clear_packed();
    }
    follower.send(lists::encode(last));
  }

  void serve_catalog(Link& caller, wire::CatalogMessage message) {
    if (message.has_change()) return apply(message.change());
    if (message.has_follow()) {
      catalog_followers_.push_back(&caller);
      *message.mutable_update() = catalog_.whole(std::vector<std::string>{""});
      message.mutable_update()->set_log(1);
    }
    caller.send(wire::encode(message));
  }

  void apply(const wire::CatalogChange& change) {
    wire::CatalogMessage message;
    wire::CatalogNews& news = *message.mutable_news();
    news.set_log(1);
    news.set_after(catalog_.revision());
    const Catalog::Effect update = catalog_.apply(change, {});
    *news.add_outcomes() = update.outcome();
    news.add_updates(update.encode(std::vector<std::string>{""}));
    news.add_revisions(update.revision());
    news.set_revision(update.revision());
    if (withholds_changes) return;
    for (Link* follower : catalog_followers_) follower->send(wire::encode(message));
  }

  void answer(Link& caller, const wire::Query& query) {
    if (on_query) on_query(query);
    ++queries;
    asked.insert(query.id());
    if (mute) return;
    wire::Message message;
    wire::Page& page = *message.mutable_archive()->mutable_page();
    page.set_id(query.id());
    for (const wire::Step& step : steps) {
      if (query.kind() == wire::Query::STEPS && query.from() <= step.version() &&
          step.version() <= query.to()) {
        *page.add_steps() = step;
        ++steps_sent;
      }
    }
    for (const wire::Message& stored : results_) {
      const wire::Result& result = stored.archive().result();
      if (query.kind() != wire::Query::STEPS && result.view() == query.view() &&
          (query.groups_first() || wire::is_whole(result)) && query.from() <= result.version() &&
          result.version() <= query.to()) {
        if (query.kind() == wire::Query::NEWEST_RESULT) page.clear_results();
        *page.add_results() = result;
      }
    }
    if (query.only_first() && page.steps_size() > 1) {
      page.mutable_steps()->DeleteSubrange(1, page.steps_size() - 1);
    }
    if (query.only_first() && page.results_size() > 1) {
      page.mutable_results()->DeleteSubrange(1, page.results_size() - 1);
    }
    results_sent += page.results_size();
    if (query.kind() == wire::Query::SUMMARY) page.mutable_summary()->add_symbols("IDLE");
    const bool is_range =
        query.kind() == wire::Query::STEPS || query.kind() == wire::Query::RESULTS;
    if (is_range && query.from() < unreadable_before) page.set_error("the store is down");
    caller.send(message);
  }

  Env& env_;
  bool is_away_ = false;
  wire::Settings settings_;
  std::uint64_t settings_serial_ = 1;
  std::map<std::string, std::int64_t> newest_;
  std::vector<wire::Message> results_;
  std::list<std::unique_ptr<Link>> links_;
  std::vector<Link*> followers_;
  Catalog catalog_;
  std::vector<Link*> catalog_followers_;
  std::map<std::string, std::string> last_of_list_;
  Reception reception_;
};

}  // namespace comove
