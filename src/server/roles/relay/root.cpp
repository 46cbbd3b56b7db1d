#include "roles/relay/root.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.hpp"
#include "cluster/judges.hpp"
#include "farm/callers.hpp"

namespace comove {

Root::Root(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers)
    : env_(env),
      handlers_(std::move(handlers)),
      feed_(env, cluster, self, Assembly::Check::kOnArrival,
            std::bind_front(&Root::start_round, this)),
      hello_(cluster.hello(self.name, wire::Hello::REPORT)) {
  follow(cluster);
}

void Root::follow(const Cluster& cluster) {
  feed_.follow(cluster);
  std::vector<Address> undialled;
  for (const NodeSpec* judge : market_judges(cluster)) undialled.push_back(judge->address);
  std::erase_if(judges_,
                [&](const auto& judge) { return std::erase(undialled, judge->address()) == 0; });
  const Dialer::Handlers from_judge{.on_message = [this](wire::Message& message) {
    if (!message.farm().has_published()) throw Error("expected published groups");
    take_published(*message.mutable_farm()->mutable_published());
  }};
  for (const Address& judge : undialled) {
    judges_.push_back(std::make_unique<Dialer>(env_, std::vector{judge}, hello_, from_judge));
  }
}

void Root::report(wire::Frame frame) {
  for (const auto& judge : judges_) {
    if (judge->backlog_bytes() <= Callers::kMaxBacklogBytes) judge->send(frame);
  }
}

bool Root::is_connected() const {
  return feed_.is_connected() && std::ranges::any_of(judges_, &Dialer::is_open);
}

void Root::start_round(const std::string& name) {
  const std::vector<GraphName> complete = feed_.complete(name);
  if (complete.empty()) return;
  wire::GraphUpdate update = feed_.take(name, complete.back());
  View& view = views_.find_or_add(name);
  // The log has gone back, as after a restore.
  if (complete.back().version <= view.version) view.newest = {};
  view.version = complete.back().version;
  view.hear_of(view.version, env_.now());
  const Duration period = view.cadence.period();
  const Duration lag = env_.now() - view.newest_at + (view.newest > view.version ? period : 0s);
  update.set_period_ms(period_left(period, lag) / 1ms);
  std::optional<wire::Cliques> published = std::exchange(view.published, std::nullopt);
  views_.keep_only(update.views());
  handlers_.on_update(update, env_.now());
  if (published) take_published(*published);
}

void Root::take_published(wire::Cliques& published) {
  View* view = views_.find(published.view());
  if (view == nullptr) return;
  if (to_version(published.version()) <= view->version) return handlers_.on_published(published);
  view->hear_of(to_version(published.version()), env_.now());
  view->published = std::move(published);
}

void Root::View::hear_of(Version news, Instant now) {
  if (news <= newest) return;
  newest = news;
  newest_at = now;
  cadence.observe(now);
}

}  // namespace comove
