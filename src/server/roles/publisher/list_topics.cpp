#include "roles/publisher/list_topics.hpp"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "base/trace.hpp"
#include "wire/settings.hpp"

namespace comove::publisher {

ListTopics::ListTopics(Env& env, const Cluster& cluster, std::string name, Bulletin& state,
                       std::function<void()> issue)
    : env_(env),
      cluster_(cluster),
      name_(std::move(name)),
      state_(state),
      issue_(std::move(issue)) {}

void ListTopics::connect() {
  catalog_.emplace(env_, cluster_, name_, std::vector{lists::kViewPrefix},
                   [this](const std::vector<std::string>& keys) { redefine(keys); });
  const auto rewound = [this] {
    forget_results();
    issue_soon();
  };
  follower_.emplace(
      env_, cluster_, name_,
      ListFollower::Handlers{.on_result =
                                 [this](const wire::Result& result) {
                                   queue(
                                       result.view(), [result](auto&) -> auto& { return result; });
                                 },
                             .on_rewind = rewound,
                             .judges_age = false,
                             .on_packed = std::bind_front(&ListTopics::queue, this)},
      kRecentResults);
  crew_.emplace(std::min(env_.cores(), kMaxHands));
}

void ListTopics::take_watches() {
  if (!state_.settings) return;
  step_ = wire::step_of(*state_.settings);
  for (const WatchPtr& watch : state_.watchlist->take_new()) {
    if (!follower_) connect();
    ListTopic topic{.watch = watch->serial};
    empty(topic);
    state_.lists.resize(std::max(state_.lists.size(), watch->slot + 1));
    state_.lists[watch->slot] = std::make_shared<const ListTopic>(std::move(topic));
    watches_[watch->view] = watch.get();
    catalog_->has_copy() ? define(watch->view) : undefined_.push_back(watch->view);
    follower_->follow(watch->view);
  }
}

void ListTopics::drop_idle() {
  for (const WatchPtr& watch : state_.watchlist->take_idle(env_.now())) {
    state_.lists[watch->slot].reset();
    watches_.erase(watch->view);
    endings_.erase(watch->view);
    reads_.erase(watch->view);
    follower_->unfollow(watch->view);
  }
}

void ListTopics::rewind() {
  forget_results();
  if (follower_) follower_->start_afresh();
}

void ListTopics::forget_results() {
  queued_.clear();
  reads_.clear();
  for (const auto& [view, watch] : watches_) empty(*edit(view));
}

ListTopic* ListTopics::edit(const std::string& view) {
  const auto found = watches_.find(view);
  if (found == watches_.end()) return nullptr;
  const auto copy = std::make_shared<ListTopic>(*state_.lists[found->second->slot]);
  state_.lists[found->second->slot] = copy;
  return copy.get();
}

void ListTopics::empty(ListTopic& topic) {
  topic.serial = ++topics_made_;
  topic.result_definition = 0;
  topic.has_past = false;
  topic.channel = std::make_shared<const Channel>(step_);
  topic.outlines = std::make_shared<Outlines>(kKeptOutlines);
}

void ListTopics::define(const std::string& view) {
  if (ListTopic* topic = edit(view)) {
    topic->definition = lists::find_view(catalog_->copy(), view);
    topic->revision = catalog_->copy().revision();
    topic->ending.reset();
    endings_.erase(view);
    if (!topic->definition) read_ending(view);
    issue_soon();
  }
}

void ListTopics::read_ending(const std::string& view) {
  const auto ending = std::make_shared<events::Lineage>();
  const auto take = [ending](const wire::Result& found) { *ending = events::Lineage::of(found); };
  const auto done = [=, this](const std::optional<Error>& error) {
    if (error) return read_ending(view);
    edit(view)->ending = *ending;
    issue_soon();
  };
  endings_[view] = follower_->archive().ending(view, take, done);
}

void ListTopics::redefine(const std::vector<std::string>& keys) {
  for (const std::string& view : std::exchange(undefined_, {})) define(view);
  for (const std::string& key : keys) {
    if (key.starts_with(lists::kViewPrefix)) define(key.substr(lists::kViewPrefix.size()));
  }
}

void ListTopics::read_pasts() {
  for (const auto& [view, watch] : watches_) {
    if (reads_.size() == kReadsAtOnce) return;
    if (!watch->wants_past || reads_.contains(view)) continue;
    const ListTopic& topic = *state_.lists[watch->slot];
    const Version last = topic.channel->follows();
    if (!topic.has_past && last != Version{}) read_past(view, last);
    watch->wants_past = false;
  }
}

void ListTopics::read_past(const std::string& view, Version last) {
  if (!archive_) archive_.emplace(env_, cluster_, name_).do_without_absent_gateways();
  const auto older = std::make_shared<Channel>(step_);
  const auto take = [=, this](const wire::Result& result) {
    // Without the time, none counts as one that a screen could have read in time.
    older->add(result, {env_.now()}, Outlines{1}.add(result, cluster_.settings));
  };
  const auto done = [=, this](const std::optional<Error>&) {
    ListTopic& topic = *edit(view);
    const auto channel = std::make_shared<Channel>(*topic.channel);
    channel->extend_back(*older);
    topic.channel = channel;
    topic.has_past = true;
    issue_soon();
    reads_.erase(view);
    read_pasts();
  };
  reads_[view] = archive_->results(view, last - (kRecentResults - 1) * step_, last, take, done);
}

void ListTopics::queue(const std::string& view, Unpack unpack) {
  if (queued_.size() == kResultsInBulletin ||
      std::ranges::count(std::views::keys(queued_), view) > 0) {
    issue_now();
  }
  queued_.emplace_back(view, std::move(unpack));
  issue_soon();
}

void ListTopics::encode_queued() {
  const auto queued = std::exchange(queued_, {});
  const Moment moment = state_.moment(env_.now());
  std::vector<std::optional<Duration>> ages(queued.size());
  crew_->for_each(queued.size(), [&](std::size_t task) {
    alignas(std::max_align_t) std::array<char, lists::kArenaBytes> memory;
    google::protobuf::Arena arena(memory.data(), memory.size());
    const wire::Result& result =
        queued[task].second(*google::protobuf::Arena::CreateMessage<wire::PackedResult>(&arena));
    ListTopic* topic = edit(result.view());
    if (topic == nullptr || to_version(result.version()) <= topic->channel->newest()) return;
    const auto channel = std::make_shared<Channel>(*topic->channel);
    // A list view's result states all that its outline needs.
    channel->add(result, moment, topic->outlines->add(result, cluster_.settings));
    topic->channel = channel;
    topic->result_definition = result.definition();
    trace::mark(trace::Point::kListEncoded);
    if (channel->is_current(moment)) ages[task] = *moment.latest - channel->newest();
  });
  for (const std::optional<Duration>& age : ages) {
    if (age) env_.metrics().time("list_close_to_screens", *age);
  }
}

void ListTopics::issue_soon() {
  if (!issuing_) issuing_ = env_.after(0s, [this] { issue_now(); });
}

void ListTopics::issue_now() {
  issuing_.reset();
  encode_queued();
  issue_();
}

}  // namespace comove::publisher
