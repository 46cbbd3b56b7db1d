#include "roles/publisher/list_topics.hpp"

#include <algorithm>
#include <utility>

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
      ListFollower::Handlers{.on_result = [this](const wire::Result& result) { publish(result); },
                             .on_rewind = rewound,
                             .judges_age = false},
      kRecentResults);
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
    slots_[watch->view] = watch->slot;
    catalog_->has_copy() ? define(watch->view) : undefined_.push_back(watch->view);
    follower_->follow(watch->view);
  }
}

void ListTopics::drop_idle() {
  for (const WatchPtr& watch : state_.watchlist->take_idle(env_.now())) {
    state_.lists[watch->slot].reset();
    slots_.erase(watch->view);
    endings_.erase(watch->view);
    follower_->unfollow(watch->view);
  }
}

void ListTopics::rewind() {
  forget_results();
  if (follower_) follower_->start_afresh();
}

void ListTopics::forget_results() {
  for (const auto& [view, slot] : slots_) empty(*edit(view));
}

ListTopic* ListTopics::edit(const std::string& view) {
  const auto found = slots_.find(view);
  if (found == slots_.end()) return nullptr;
  const auto copy = std::make_shared<ListTopic>(*state_.lists[found->second]);
  state_.lists[found->second] = copy;
  return copy.get();
}

void ListTopics::empty(ListTopic& topic) {
  topic.serial = ++topics_made_;
  topic.result_definition = 0;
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

void ListTopics::publish(const wire::Result& result) {
  ListTopic* topic = edit(result.view());
  if (topic == nullptr || to_version(result.version()) <= topic->channel->newest()) return;
  const Moment moment = state_.moment(env_.now());
  const auto channel = std::make_shared<Channel>(*topic->channel);
  // A list view's result states all that its outline needs.
  channel->add(result, moment, topic->outlines->add(result, cluster_.settings));
  topic->channel = channel;
  topic->result_definition = result.definition();
  if (!channel->is_current(moment)) return issue_soon();
  env_.metrics().time("list_close_to_screens", *moment.latest - to_version(result.version()));
  ++unissued_ < kResultsInBulletin ? issue_soon() : issue_now();
}

void ListTopics::issue_soon() {
  if (!issuing_) issuing_ = env_.after(0s, [this] { issue_now(); });
}

void ListTopics::issue_now() {
  issuing_.reset();
  unissued_ = 0;
  issue_();
}

}  // namespace comove::publisher
