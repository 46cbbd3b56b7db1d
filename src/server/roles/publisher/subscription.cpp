#include <utility>

#include "roles/publisher/publisher.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"

namespace comove {

using publisher::Moment;
using publisher::Outgoing;

Publisher::Subscription::Subscription(Publisher& publisher, std::string view,
                                      std::optional<Version> after, std::function<void()> wake)
    : publisher_(publisher),
      view_(std::move(view)),
      cursor_{.covered = after},
      wake_(std::move(wake)),
      last_sent_(publisher.env_.now()),
      rewinds_told_(publisher.rewinds_) {
  attach();
}

std::shared_ptr<const Publisher::Topic> Publisher::Subscription::attach() {
  if (auto attached = topic_.lock()) {
    return attached;
  }
  if (view_.empty() && publisher_.settings_) {
    view_ = publisher_.settings_->views(0).name();
  }
  std::shared_ptr<const Topic> topic = publisher_.find(view_);
  if (topic) {
    cursor_ = topic->channel.join(cursor_.covered);
    topic_ = topic;
  }
  return topic;
}

std::optional<Outgoing> Publisher::Subscription::next() {
  const Moment moment = publisher_.moment();
  std::optional<Outgoing> message = notice();
  if (!message) {
    message = news(moment);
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
  return Outgoing{screen::compact(documents::with_settings(
      {{"type", "settings"}, {"cluster", publisher_.cluster_id_}, {"view", view_}},
      *publisher_.settings_))};
}

std::optional<Outgoing> Publisher::Subscription::news(const Moment& moment) {
  const std::shared_ptr<const Topic> topic = attach();
  if (!topic || !topic->channel.is_current(moment)) {
    const std::string_view reason = publisher_.stale_reason(topic.get());
    if (std::exchange(told_stale_, reason) == reason) {
      return {};
    }
    return Outgoing{screen::stale_json(topic ? topic->channel.newest_shown() : Version{}, reason)};
  }
  told_stale_.reset();
  std::optional<Outgoing> message = topic->channel.next(cursor_, *moment.latest, lean_);
  if (message && message->late) {
    ++publisher_.late_results_;
  } else if (message && message->skip) {
    ++publisher_.skip_notices_;
  }
  return message;
}

}  // namespace comove
