#include "roles/publisher/list_topics.hpp"

#include <algorithm>
#include <array>
#include <exception>
#include <mutex>
#include <utility>

#include "base/error.hpp"
#include "base/trace.hpp"
#include "wire/settings.hpp"

namespace comove::publisher {

struct ListTopics::Findings {
  std::mutex mutex;
  /// Of the current results, when they were heard.
  std::vector<Duration> ages;
  std::exception_ptr error;
};

ListTopics::ListTopics(Env& env, const Cluster& cluster, std::string name, Bulletin& state,
                       std::function<void()> issue)
    : env_(env),
      cluster_(cluster),
      name_(std::move(name)),
      state_(state),
      issue_(std::move(issue)),
      homes_(cluster, name_),
      findings_(std::make_shared<Findings>()) {}

void ListTopics::connect() {
  catalog_.emplace(env_, cluster_, name_, std::vector{lists::kViewPrefix},
                   [this](const std::vector<std::string>& keys) { redefine(keys); });
  follower_.emplace(
      env_, cluster_, name_,
      ListFollower::Handlers{.on_result =
                                 [this](const wire::Result& result) {
                                   hear(
                                       result.view(), [result](auto&) -> auto& { return result; });
                                 },
                             .on_rewind = [this] { forget_results(); },
                             .judges_age = false,
                             .on_packed = std::bind_front(&ListTopics::hear, this)},
      kRecentResults);
}

void ListTopics::take_watches() {
  if (!state_.settings) return;
  step_ = wire::step_of(*state_.settings);
  if (!follower_ && state_.harvest->is_wanted()) connect();
  for (const WatchPtr& watch : state_.watchlist->take_new()) {
    if (!follower_) connect();
    watches_[watch->view] = watch.get();
    empty(watch->view);
    catalog_->has_copy() ? define(watch->view) : undefined_.push_back(watch->view);
    if (Unpack last = state_.harvest->last(watch->view)) {
      queue(watch->view, std::move(last));
    } else {
      follower_->unfollow(watch->view);
      follower_->follow(watch->view);
    }
  }
}

void ListTopics::tick() {
  take_watches();
  const Instant now = env_.now();
  if (now >= tended_at_ + (now < heard_at_ + kLull ? 2 : 1) * kTendPeriod) tend();
  read_pasts();
  std::unique_lock lock{findings_->mutex};
  if (findings_->error) std::rethrow_exception(findings_->error);
  const std::vector<Duration> ages = std::exchange(findings_->ages, {});
  lock.unlock();
  for (const Duration age : ages) env_.metrics().time("list_close_to_screens", age);
}

void ListTopics::tend() {
  tended_at_ = env_.now();
  for (const WatchPtr& watch : state_.watchlist->take_idle(env_.now())) {
    watches_.erase(watch->view);
    endings_.erase(watch->view);
    reads_.erase(watch->view);
    if (!at_home_.contains(watch->view)) follower_->unfollow(watch->view);
  }
  for (const auto& [view, watch] : watches_) {
    if (watch->topic.has_queued()) watch->topic.read();
  }
}

void ListTopics::rewind() {
  forget_results();
  if (follower_) follower_->start_afresh();
}

void ListTopics::forget_results() {
  reads_.clear();
  state_.harvest->rewind();
  for (const auto& [view, watch] : watches_) empty(view);
}

void ListTopics::change(const std::string& view, LiveTopic::Change made) {
  const auto found = watches_.find(view);
  if (found == watches_.end()) return;
  found->second->topic.queue(std::move(made));
  state_.list_changes = state_.change_log->add(found->second->slot);
  if (!issuing_) issuing_ = env_.after(0s, [this] { issue_now(); });
}

void ListTopics::empty(const std::string& view) {
  change(view, [serial = ++topics_made_, rewinds = state_.rewinds, step = step_](ListTopic& topic) {
    topic.serial = serial;
    topic.rewinds = rewinds;
    topic.result_definition = 0;
    topic.past_after = Version::max();
    topic.channel = std::make_shared<Channel>(step);
    topic.outlines = std::make_shared<Outlines>(kKeptOutlines);
  });
}

void ListTopics::define(const std::string& view) {
  if (!watches_.contains(view)) return;
  const lists::Definition list = lists::find_view(catalog_->copy(), view);
  change(view, [list, revision = catalog_->copy().revision()](ListTopic& topic) {
    topic.definition = list;
    topic.revision = revision;
    topic.ending.reset();
  });
  endings_.erase(view);
  if (!list) read_ending(view);
}

void ListTopics::read_ending(const std::string& view) {
  const auto ending = std::make_shared<events::Lineage>();
  const auto take = [ending](const wire::Result& found) { *ending = events::Lineage::of(found); };
  const auto done = [=, this](const std::optional<Error>& error) {
    if (error) return read_ending(view);
    change(view, [ending](ListTopic& topic) { topic.ending = *ending; });
  };
  endings_[view] = follower_->archive().ending(view, take, done);
}

void ListTopics::redefine(const std::vector<std::string>& keys) {
  for (const std::string& view : std::exchange(undefined_, {})) define(view);
  for (const std::string& key : keys) {
    if (!key.starts_with(lists::kViewPrefix)) continue;
    const std::string view = key.substr(lists::kViewPrefix.size());
    define(view);
    house(view);
  }
}

void ListTopics::house(const std::string& view) {
  if (state_.harvest->is_wanted() && homes_.is_home(view) &&
      lists::find_view(catalog_->copy(), view)) {
    at_home_.insert(view);
    follower_->follow(view);
  } else if (at_home_.erase(view) > 0) {
    state_.harvest->end(view);
    if (!watches_.contains(view)) follower_->unfollow(view);
  }
}

void ListTopics::hear(const std::string& view, Unpack unpack) {
  if (at_home_.contains(view)) {
    unpack = [shared = std::make_shared<Unpack>(std::move(unpack))](auto& room) -> auto& {
      return (*shared)(room);
    };
    // A list's result does not say that a view of the whole market had its name before it.
    const bool was_of_market = state_.find(view) != nullptr || state_.find_removed(view) != nullptr;
    was_of_market ? state_.harvest->end(view) : state_.harvest->add(view, unpack);
  }
  if (watches_.contains(view)) queue(view, std::move(unpack));
}

void ListTopics::read_pasts() {
  while (reads_.size() < kReadsAtOnce) {
    const auto wanted = state_.watchlist->take_wanted();
    if (!wanted) return;
    const auto& [view, after] = *wanted;
    // A screen that a read under way leaves short asks again.
    if (!watches_.contains(view) || reads_.contains(view)) continue;
    const ListTopicPtr topic = watches_.at(view)->topic.read();
    const Version last = topic->channel->follows();
    if (after < std::min(last, topic->past_after)) read_past(view, after, last);
  }
}

void ListTopics::read_past(const std::string& view, Version after, Version last) {
  const Version from = std::max(after + 1s, last - (kRecentResults - 1) * step_);
  if (!archive_) archive_.emplace(env_, cluster_, name_).do_without_absent_gateways();
  const auto older = std::make_shared<Channel>(step_);
  const auto take = [=, this](const wire::Result& result) {
    // Without the time, none counts as one that a screen could have read in time.
    older->add(result, {env_.now()}, Outlines{1}.add(result, cluster_.settings));
  };
  const auto done = [=, this, asked = env_.now()](const std::optional<Error>& error) {
    change(view, [older, after = from == after + 1s ? after : Version{}](ListTopic& topic) {
      topic.own_channel().extend_back(*older);
      topic.past_after = after;
    });
    // If no gateway answers, those that wait for their turn would fare no better.
    while (error && env_.now() >= asked + Archive::kPatience) {
      const auto wanted = state_.watchlist->take_wanted();
      if (!wanted) break;
      change(wanted->first, [after = wanted->second](ListTopic& topic) {
        topic.past_after = std::min(topic.past_after, after);
      });
    }
    reads_.erase(view);
    read_pasts();
  };
  reads_[view] = archive_->results(view, from, last, take, done);
}

void ListTopics::queue(const std::string& view, Unpack unpack) {
  heard_at_ = env_.now();
  change(view, [unpack = std::move(unpack), moment = state_.moment(heard_at_),
                &settings = cluster_.settings, findings = findings_](ListTopic& topic) {
    try {
      alignas(std::max_align_t) std::array<char, lists::kArenaBytes> memory;
      google::protobuf::Arena arena(memory.data(), memory.size());
      const wire::Result& result =
          unpack(*google::protobuf::Arena::CreateMessage<wire::PackedResult>(&arena));
      if (to_version(result.version()) <= topic.channel->newest()) return;
      Channel& channel = topic.own_channel();
      // A list view's result states all that its outline needs.
      channel.add(result, moment, topic.outlines->add(result, settings));
      topic.result_definition = result.definition();
      trace::mark(trace::Point::kListEncoded);
      if (!channel.is_current(moment)) return;
      const std::scoped_lock lock{findings->mutex};
      findings->ages.push_back(*moment.latest - channel.newest());
    } catch (const Error&) {
      const std::scoped_lock lock{findings->mutex};
      findings->error = std::current_exception();
    }
  });
  if (state_.list_changes >= issued_changes_ + kChangesInBulletin) issue_now();
}

void ListTopics::issue_now() {
  issuing_.reset();
  issued_changes_ = state_.list_changes;
  issue_();
}

}  // namespace comove::publisher
