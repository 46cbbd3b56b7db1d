#include "roles/judge/steps_ahead.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace comove {
namespace {

constexpr Duration kTapeDelay = 400ms;

}  // namespace

void StepsAhead::restart() {
  if (untaken_) usual_.add(*untaken_);
  give_up_ahead();
  drop_steps();
  handlers_.on_restart();
}

void StepsAhead::clear() {
  drop_steps();
  usual_.forget();
}

void StepsAhead::drop_steps() {
  ahead_.reset();
  committed_ = Tape::with_lead_in();
  untaken_.reset();
  catching_up_.reset();
}

void StepsAhead::take(const wire::Step& step, bool more) {
  catch_up();
  const bool was_given = ahead_ == LogWitness::mark_of(step);
  if (was_given) {
    ahead_.reset();
    if (handlers_.on_committed) handlers_.on_committed();
  } else {
    give_up_ahead();
    handlers_.on_step(step, more);
  }
  if (more) {
    usual_.add(step);
    return committed_.absorb(step);
  }
  untaken_ = step;
  catching_up_ = env_.after(kTapeDelay, [this] { catch_up(); });
}

/// A step with other settings may end views, which could not be taken back.
void StepsAhead::take_ahead(const wire::Step& step) {
  if (ahead_ || step.in_turn()) return;
  catch_up();
  if (step.settings().SerializeAsString() != committed_.settings().SerializeAsString()) return;
  ahead_ = LogWitness::mark_of(step);
  env_.metrics().add("steps_ahead", 1);
  handlers_.on_step(step, false);
}

void StepsAhead::catch_up() {
  catching_up_.reset();
  if (const auto step = std::exchange(untaken_, std::nullopt)) {
    usual_.add(*step);
    committed_.absorb(*step);
  }
}

void StepsAhead::give_up_ahead() {
  if (!ahead_) return;
  const Version lost = to_version(std::exchange(ahead_, std::nullopt)->version);
  spdlog::info("taking back the step of version {}, whose seal is not known to be in the log",
               count(lost));
  env_.metrics().add("steps_taken_back", 1);
  handlers_.on_lost(lost, committed_);
}

}  // namespace comove
