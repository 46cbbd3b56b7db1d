#include <utility>

#include "roles/publisher/publisher.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove {

using publisher::Form;
using publisher::Moment;
using publisher::Outgoing;

Publisher::Subscription::Subscription(Publisher& publisher, std::string view,
                                      std::optional<Version> after, std::function<void()> wake)
    : Screen(std::move(wake)),
      publisher_(publisher),
      view_(std::move(view)),
      cursor_{.covered = after},
      last_sent_(publisher.env_.now()),
      rewinds_told_(publisher.rewinds_) {
  attach();
}

void Publisher::Subscription::take_groups_first(std::optional<Version> graphs_after) {
  cursor_.form = Form::kGroupsFirst;
  cursor_.graphs_covered = graphs_after;
  if (topic_) topic_->channel.join(cursor_);
}

void Publisher::Subscription::excuse() {
  if (topic_) topic_->channel.excuse(cursor_);
}

void Publisher::Subscription::attach() {
  if (view_.empty() && publisher_.settings_) {
    view_ = publisher_.settings_->views(0).name();
  }
  if (const auto topic = publisher_.find(view_); topic && topic != topic_) {
    topic_ = topic;
    topic->channel.join(cursor_);
  }
}

std::optional<Outgoing> Publisher::Subscription::next() {
  const Moment moment = publisher_.moment();
  std::optional<Outgoing> message = notice();
  if (!message) {
    message = news(moment);
    if (message && message->late) ++publisher_.late_results_;
    if (message && message->skip) ++publisher_.skip_notices_;
  }
  if (!message && probed_ && moment.latest) {
    probed_ = false;
    message = Outgoing{screen::probe_answer_json(*moment.latest)};
  }
  if (!message && moment.now - last_sent_ >= screen::kHeartbeatPeriod) {
    message = Outgoing{std::string{screen::kHeartbeatJson}};
  }
  if (message) {
    last_sent_ = moment.now;
  }
  return message;
}

std::optional<Outgoing> Publisher::Subscription::notice() {
  if (!tells_settings_ || !publisher_.settings_) {
    return {};
  }
  if (std::exchange(rewinds_told_, publisher_.rewinds_) != publisher_.rewinds_) {
    return Outgoing{screen::compact(boost::json::object{{"type", "rewound"}})};
  }
  if (std::exchange(settings_told_, publisher_.settings_changes_) == publisher_.settings_changes_) {
    return {};
  }
  return Outgoing{screen::compact(documents::with_settings({{"type", "settings"},
                                                            {"cluster", publisher_.cluster_id_},
                                                            {"log", publisher_.follower_.history()},
                                                            {"view", view_}},
                                                           *publisher_.settings_))};
}

std::optional<Outgoing> Publisher::Subscription::news(const Moment& moment) {
  if (topic_) {
    const publisher::Channel& channel = topic_->channel;
    if (auto graph = channel.next_graph(cursor_)) return graph;
    const bool is_owed = topic_->in_force || cursor_.covered;
    if (is_owed && channel.is_current(moment, cursor_.form)) {
      told_stale_.reset();
      auto message = channel.next(cursor_, *moment.latest, lean_);
      if (message || topic_->in_force) return message;
    }
    if (!topic_->in_force) {
      if (auto skipped = channel.skip_rest(cursor_)) return skipped;
      topic_.reset();
    }
  }
  if (auto skipped = skip_to_end()) return skipped;
  return stale(moment);
}

std::optional<Outgoing> Publisher::Subscription::skip_to_end() {
  const events::Lineage* ending = topic_ ? nullptr : publisher_.ending(view_);
  if (ending == nullptr || !cursor_.covered) return {};
  if (auto lost = publisher::give_up_graphs(cursor_, ending->follows)) return lost;
  const std::chrono::seconds step = wire::step_of(*publisher_.settings_);
  cursor_.covered = wire::floor_version(*cursor_.covered, step);
  if (*cursor_.covered + step >= ending->version) return {};
  const events::Gap gap = ending->gap_from(*cursor_.covered + step, step);
  return publisher::skip_to(cursor_, gap.to, step, documents::skip_reason(gap.cause));
}

std::optional<Outgoing> Publisher::Subscription::stale(const Moment& moment) {
  // After an outage the first whole result is a moment behind its groups, which is no new reason.
  if (told_stale_ && topic_ && topic_->channel.is_current(moment, Form::kGroupsFirst) &&
      !topic_->channel.lacks_graph(moment)) {
    return {};
  }
  const std::string_view reason = publisher_.stale_reason(topic_.get(), cursor_.form);
  if (std::exchange(told_stale_, reason) == reason) {
    return {};
  }
  const Version last = topic_ ? topic_->channel.newest_shown(cursor_.form) : Version{};
  return Outgoing{screen::stale_json(last, reason)};
}

}  // namespace comove
