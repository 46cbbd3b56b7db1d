#pragma once

#include <list>
#include <memory>
#include <vector>

#include "node/reception.hpp"
#include "wire/settings.hpp"

namespace comove {

/// Stands in for a gateway: it tells the time, and serves the steps and results given to it.
class FakeLog final : public Role {
 public:
  FakeLog(Env& env, const Cluster& cluster, const NodeSpec& spec)
      : env_(env), cluster_(cluster), reception_(env, cluster, spec, *this) {}

  /// Decides, now, a result with one group of `members` instruments named S0, S1 and so on.
  void decide(Version version, const std::string& view = "default", int members = 3,
              Version empty_until = {}) {
    wire::Message message;
    wire::Result& result = *message.mutable_archive()->mutable_result();
    result.set_view(view);
    result.set_version(count(version));
    result.set_follows(std::exchange(newest_[view], count(version)));
    result.set_empty_until(count(empty_until));
    result.set_decided_at_ns(count(env_.wall_clock()));
    result.set_sealed_at_ns(result.decided_at_ns());
    result.set_graph_at_ns(result.decided_at_ns());
    result.set_chosen_at_ns(result.decided_at_ns());
    result.add_groups()->set_id(1);
    for (int member = 0; member < members; ++member) {
      result.mutable_groups(0)->add_members(fmt::format("S{}", member));
    }
    results_.push_back(message);
    for (Link* follower : followers_) follower->send(message);
  }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& /*hello*/) override {
    Link& caller = *links_.emplace_back(std::move(link));
    caller.set_handlers({.on_message =
                             [this, &caller](wire::Message& message) {
                               message.archive().has_follow()
                                   ? follow(caller, message.archive().follow())
                                   : answer(caller, message.archive().query());
                             },
                         .on_close = [](std::string_view) {}});
  }

  void describe(wire::NodeStatus& /*status*/) const override {}

  std::vector<wire::Step> steps;
  int queries = 0;
  int steps_sent = 0;
  /// Queries are counted and not answered.
  bool mute = false;
  /// A new follower is greeted with at most this many results.
  std::size_t remembered = 64;

 private:
  void follow(Link& caller, const wire::Follow& request) {
    wire::Message head;
    *head.mutable_archive()->mutable_head()->mutable_settings() = cluster_.settings;
    head.mutable_archive()->mutable_head()->set_settings_serial(1);
    caller.send(head);
    const std::size_t recent =
        std::min<std::size_t>({request.results(), results_.size(), remembered});
    for (const wire::Message& result : std::span{results_}.last(recent)) caller.send(result);
    followers_.push_back(&caller);
  }

  void answer(Link& caller, const wire::Query& query) {
    ++queries;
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
          query.from() <= result.version() && result.version() <= query.to()) {
        if (query.kind() == wire::Query::NEWEST_RESULT) page.clear_results();
        *page.add_results() = result;
      }
    }
    caller.send(message);
  }

  Env& env_;
  const Cluster& cluster_;
  std::map<std::string, std::int64_t> newest_;
  std::vector<wire::Message> results_;
  std::list<std::unique_ptr<Link>> links_;
  std::vector<Link*> followers_;
  Reception reception_;
};

}  // namespace comove
