#include "roles/publisher/topic.hpp"

#include <utility>

namespace comove::publisher {
namespace {

/// What `shared` points to, or a copy in its place if others hold it. Nobody copies the pointer
/// meanwhile, and it was not made as a constant.
template <typename Shared>
Shared& own(std::shared_ptr<const Shared>& shared) {
  if (shared.use_count() > 1) shared = std::make_shared<Shared>(*shared);
  // Unlike a look at the count, a change of it puts the last holder's reads before our writes.
  return *std::const_pointer_cast<Shared>(shared);
}

}  // namespace

Channel& Topic::own_channel() { return own(channel); }

void LiveTopic::queue(Change change) {
  const std::scoped_lock lock{queuing_};
  queued_.push_back(std::move(change));
  has_queued_ = true;
}

ListTopicPtr LiveTopic::read() {
  const std::scoped_lock lock{reading_};
  if (!has_queued_) return topic_;
  is_changing_.store(true, std::memory_order_relaxed);
  {
    const std::scoped_lock briefly{queuing_};
    taken_.swap(queued_);
    has_queued_ = false;
  }
  if (!topic_) topic_ = std::make_shared<ListTopic>();
  ListTopic& topic = own(topic_);
  for (const Change& change : taken_) change(topic);
  taken_.clear();
  is_changing_.store(false, std::memory_order_relaxed);
  return topic_;
}

}  // namespace comove::publisher
