#include "roles/judge/front.hpp"

#include <utility>

#include "farm/schedule.hpp"
#include "wire/members.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// After a choice that took no longer, the next is made on the node's own thread, which saves
/// waking two threads.
constexpr Duration kQuickChoice = 10ms;
/// The graph's work on a crash goes on for this many steps after its large group has gone.
constexpr int kAftermathSteps = 3;
/// Preparing on ordinary threads leaves the publishers this long to write the last result.
constexpr Duration kWritingTime = 20ms;

}  // namespace

Front::Front(const Services& services, std::function<void()> on_idle)
    : services_(services),
      env_(services.env),
      on_idle_(std::move(on_idle)),
      urgent_lane_(env_.make_lane("front")),
      background_lane_(services.background.make_lane()) {}

EarlyRound& Front::round() {
  if (!memory_->round) {
    memory_->round.emplace(env_.entropy(), memory_->drafter, services_.crew, services_.limits);
  }
  return *memory_->round;
}

void Front::prepare(Basis basis, Instant next_step_at) {
  const Duration time_left = next_step_at - kStoppingTime - env_.now();
  if (time_left <= 0s) return;
  const Work work = early_work(services_.tuning, basis.window->instruments());
  const Window& last = *basis.window;
  if (has_large_group(*basis.previous))
    calm_from_ = last.version() + kAftermathSteps * wire::step_of(last.settings());
  const bool is_urgent = last.version() < calm_from_;
  begin_preparation(
      [&early = round(), basis = std::move(basis), work](const std::stop_token& stop) {
        early.prepare(basis.window, basis.previous, basis.leads, work, stop);
      });
  if (is_urgent) {
    start_timer_ = env_.after(kWritingTime, [this] { post_preparation(*urgent_lane_); });
  } else {
    post_preparation(*background_lane_);
  }
  stop_timer_ = env_.after(time_left, [this] { stop_preparing(); });
}

bool Front::has_large_group(const wire::Result& result) const {
  return !result.groups().empty() &&
         std::cmp_greater_equal(wire::size_of(result.groups(0)), services_.limits.large);
}

void Front::stand_by(Basis basis) {
  begin_preparation(
      [&memory = *memory_, basis = std::move(basis)](const std::stop_token& /*stop*/) {
        memory.round.reset();
        memory.drafter.prepare(basis.window, basis.previous);
      });
  post_preparation(*background_lane_);
}

void Front::begin_preparation(std::function<void(const std::stop_token&)> work) {
  state_ = State::kPreparing;
  preparation_ = std::make_shared<Preparation>();
  preparation_->work = std::move(work);
}

void Front::post_preparation(Lane& lane) {
  preparation_->may_starve = &lane == background_lane_.get();
  lane.post(
      [job = preparation_, memory = memory_] {
        if (!job->is_claimed.exchange(true)) job->work(job->stop.get_token());
      },
      [this, job = preparation_, &lane] {
        if (&lane == abandoned_lane_.get()) abandoned_lane_.reset();
        if (job != preparation_) return;
        is_prepared_ = is_prepared_ || (memory_->round && !job->stop.stop_requested());
        become_idle();
        on_idle_();
      });
}

void Front::stop_preparing() {
  if (preparation_) preparation_->stop.request_stop();
}

bool Front::make_way() {
  if (state_ != State::kPreparing) return is_idle();
  stop_preparing();
  if (!preparation_->is_claimed.exchange(true)) {
    become_idle();
  } else if (preparation_->may_starve && !patience_timer_) {
    patience_timer_ = env_.after(kStoppingTime, [this] { give_up_preparation(); });
  }
  return is_idle();
}

void Front::give_up_preparation() {
  // One at a time bounds the memory. By now the Background has ordinary threads.
  if (abandoned_lane_) return;
  env_.metrics().add("preparations_given_up", 1);
  abandoned_lane_ = std::exchange(background_lane_, services_.background.make_lane());
  memory_ = std::make_shared<Memory>();
  is_prepared_ = false;
  become_idle();
  on_idle_();
}

void Front::choose(Basis basis, Urgency urgency, std::function<void(wire::Result)> take_draft) {
  const Work work = early_work(services_.tuning, basis.window->instruments());
  // Shared, because a lane's jobs may be copied.
  const auto draft = std::make_shared<wire::Result>();
  auto decide = [&early = round(), basis = std::move(basis), work, draft]() mutable {
    *draft = early.decide(basis.window, basis.previous, std::move(basis.leads), work);
  };
  const auto finish = [this, draft, start = env_.now(), take_draft = std::move(take_draft)] {
    const Duration took = env_.now() - start;
    was_quick_ = took <= kQuickChoice;
    take_draft(std::move(*draft));
    env_.metrics().time("choose", took);
    env_.metrics().set("arena_slots", round().searched());
    become_idle();
  };
  state_ = State::kChoosing;
  if (std::exchange(is_prepared_, false) && was_quick_ && urgency == Urgency::kFirstAndOnly) {
    decide();
    return finish();
  }
  Lane& lane = urgency == Urgency::kSpare ? *background_lane_ : *urgent_lane_;
  lane.post(std::move(decide), [this, finish] {
    finish();
    on_idle_();
  });
}

void Front::become_idle() {
  state_ = State::kIdle;
  preparation_.reset();
  start_timer_.reset();
  stop_timer_.reset();
  patience_timer_.reset();
}

}  // namespace comove
