#include "roles/publisher/bulletin.hpp"

namespace comove::publisher {

Moment Bulletin::moment(Instant now) const {
  if (!clock_offset) return {now};
  return {now, UnixNanos{now.time_since_epoch() + *clock_offset + unseen_pause()}};
}

bool Bulletin::awaits_time(Instant now) const {
  constexpr Duration kPatience = 500ms;
  return unseen_pause() > 0s && now < doubts_since.value_or(now) + kPatience;
}

const Topic* Bulletin::find(std::string_view view) const {
  const auto found = topics.find(view);
  return found == topics.end() ? nullptr : &found->second;
}

ListTopicPtr Bulletin::find(const Watch& watch) const {
  ListTopicPtr topic = watch.topic.read();
  if (topic && topic->rewinds > rewinds) topic.reset();
  return topic;
}

const RemovedView* Bulletin::find_removed(std::string_view view) const {
  const auto found = removed.find(view);
  return found == removed.end() ? nullptr : &found->second;
}

std::string_view Bulletin::stale_reason(const Channel* channel, Form form,
                                        const Moment& moment) const {
  if (!has_quorum) return "no quorum";
  if (channel == nullptr && settings) return "view not in force";
  if (channel == nullptr || channel->newest() == Version{}) return "no result yet";
  if (!channel->is_flowing(moment, Form::kGroupsFirst)) return "no new version";
  if (!channel->is_current(moment, Form::kGroupsFirst)) return "no quotes";
  if (channel->lacks_graph(moment)) return "no graph";
  return channel->newest_shown(form) == Version{} ? "no result yet" : "no new version";
}

void BulletinBoard::post(const Bulletin& bulletin) {
  BulletinPtr copy = std::make_shared<const Bulletin>(bulletin);
  const std::scoped_lock lock{mutex_};
  newest_.swap(copy);
  address_ = newest_.get();
}

BulletinPtr BulletinBoard::newest() const {
  const std::scoped_lock lock{mutex_};
  return newest_;
}

}  // namespace comove::publisher
