#include "client/step_chain.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove {
namespace {

/// Beyond this many undelivered steps the oldest is dropped, and fetched again if it is needed.
constexpr std::size_t kMaxWaitingSteps = 256;
constexpr Duration kRefetchPause = 100ms;
/// A backlog that no gateway had whole is asked for again after this.
constexpr Duration kHolePause = 2s;

}  // namespace

void StepChain::note_newest(const auto& head_or_step) {
  if (to_version(head_or_step.version()) <= newest_) return;
  newest_ = to_version(head_or_step.version());
  newest_reaches_from_ = wire::oldest_needed(head_or_step);
  const wire::Settings& settings = head_or_step.settings();
  place_ = settings.trading_time() ? 0s : wire::step_of(settings);
}

void StepChain::add(const wire::Head& head) {
  if (head.history_from() != 0 && to_version(head.version()) > delivered()) {
    history_from_ = to_version(head.history_from());
  }
  note_newest(head);
  advance_after(0s);
}

void StepChain::add(wire::Step step) {
  const Version version = to_version(step.version());
  if (version <= delivered()) return;
  note_newest(step);
  waiting_.emplace(version, std::move(step));
  if (waiting_.size() > kMaxWaitingSteps) waiting_.erase(waiting_.begin());
  // Input that is already waiting comes first, so that `more` knows of the steps in it.
  advance_after(0s);
}

void StepChain::repeat_from(Version start) {
  pending_.reset();
  delivered_ = {};
  history_from_ = start;
  advance();
}

void StepChain::advance_after(Duration delay) {
  if (pending_) return;
  pending_ = env_.after(delay, [this] {
    invariant(state_ != State::kFetching, "nothing else is pending during a fetch");
    pending_.reset();
    state_ = State::kFollowing;
    advance();
  });
}

void StepChain::advance() {
  while (!waiting_.empty() && to_version(waiting_.begin()->second.previous()) <= delivered()) {
    const auto next = waiting_.extract(waiting_.begin());
    if (next.key() > delivered()) deliver(next.mapped());
  }
  if (delivered() < newest_) {
    const Version start = std::min(newest_reaches_from_, history_from_);
    const bool restarts = delivered() == Version{} || delivered() < start;
    if (!restarts) return fetch(delivered(), false);
    go_back(start, std::exchange(lacks_lead_in_, false) ? 0 : handlers_.lead_in, start);
  } else if (!is_whole()) {
    // The newest settings have a shorter window than the newest step has, or the backlog was cut.
    fetch(needed_from_, true);
  }
}

/// Restarts so many places before `from`.
void StepChain::go_back(Version from, std::int64_t places, Version start) {
  if (places <= 0) return fetch(from, true, start);
  if (place_ > 0s) return fetch(from - places * place_, true, start);
  // Only the steps can tell which took a place, and each leads back by its reach.
  const auto found = std::make_shared<std::pair<Version, std::int64_t>>(from, 0);
  const auto each = [=](const wire::Step& step) {
    const Version earlier = wire::oldest_needed(step);
    if (earlier < from) *found = {earlier, places - (wire::reach(step.settings()) - 1)};
  };
  state_ = State::kFetching;
  pending_ = archive_.first_step(from, each, [=, this](const std::optional<Error>& /*error*/) {
    go_back(found->first, found->second, start);
  });
}

/// The steps before `start` are the lead-in.
/// Unless it `restarts`, it starts with the last step delivered, to see that it is still the log's.
void StepChain::fetch(Version from, bool restarts, Version start) {
  if (restarts) delivered_ = {};
  const auto each = [this, start](wire::Step& step) {
    if (LogWitness::mark_of(step) == delivered_) return;
    if (to_version(step.previous()) > delivered() && to_version(step.previous()) < start) {
      delivered_ = {};  // Only the lead-in is cut short.
    }
    if (to_version(step.version()) <= delivered() ||
        (delivered() != Version{} && to_version(step.previous()) != delivered())) {
      // No result can come from the steps before a hole, but any after it may be owed.
      if (to_version(step.version()) > delivered()) history_from_ = to_version(step.version());
      delivered_ = {};
      throw Error("the log no longer has the steps before {}", step.version());
    }
    if (to_version(step.version()) < start) step.clear_in_turn();
    deliver(step);
  };
  const auto done = [this, from, start, to = newest_](const std::optional<Error>& error) {
    if (error) spdlog::warn("fetching steps: {}", error->what());
    pending_.reset();
    lacks_lead_in_ = from < start && delivered() < start;
    const bool has_hole = from < filled_from_ && !is_whole();
    lacks_window_ = !error && (has_hole || delivered() < to);
    if (has_hole) {
      spdlog::warn("no gateway has the steps before {}: waiting for a whole window",
                   count(filled_from_));
    }
    state_ = has_hole ? State::kResting : State::kFollowing;
    advance_after(has_hole ? kHolePause : delivered() < to ? kRefetchPause : 0s);
  };
  state_ = State::kFetching;
  pending_ = archive_.steps(from, newest_, each, done, restarts);
}

void StepChain::deliver(const wire::Step& step) {
  if (delivered() == Version{}) {
    needed_from_ = Version::min();
    filled_from_ = step.previous() == 0 ? Version::min() : to_version(step.previous()) + 1s;
    if (handlers_.on_restart) handlers_.on_restart();
  }
  invariant(to_version(step.version()) > delivered(), "steps are delivered in rising order");
  delivered_ = LogWitness::mark_of(step);
  if (delivered() >= newest_) history_from_ = Version::max();
  // A window that grows does not take in again what an earlier one had let go.
  needed_from_ = std::max(needed_from_, wire::oldest_needed(step));
  handlers_.on_step(step, delivered() < newest_ || !is_whole());
}

}  // namespace comove
