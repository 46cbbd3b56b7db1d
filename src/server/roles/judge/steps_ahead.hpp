#pragma once

#include <functional>
#include <optional>

#include "client/log_witness.hpp"
#include "client/usual_keeper.hpp"
#include "runtime/env.hpp"
#include "view/tape.hpp"

namespace comove {

/// Stands between a LogFollower and a judge, and gives it the newest step before that is committed.
///
/// The log takes a result only behind the seal that it names, so work on a step that is lost is
/// only wasted. For that case this keeps a tape of the committed steps, from which the judge goes
/// on without reading the log.
class StepsAhead {
 public:
  struct Handlers {
    /// These two are as LogFollower's. No step follows one that is ahead until that is settled.
    std::function<void()> on_restart;
    std::function<void(const wire::Step& step, bool more)> on_step;
    /// The last step, of that version, may never be committed: drop it, and all that was made from
    /// it. `before` has been given the steps before it, and is whole.
    std::function<void(Version lost, const Tape& before)> on_lost;
    /// The last step has been committed since it was given. May be empty.
    std::function<void()> on_committed;
  };

  StepsAhead(Env& env, const Cluster& cluster, const std::string& name, Handlers handlers)
      : env_(env), handlers_(std::move(handlers)), usual_(env, cluster, name) {}

  /// These three are for the LogFollower's handlers.
  void restart();
  void take(const wire::Step& step, bool more);
  void take_ahead(const wire::Step& step);

  /// Forgets all steps, and calls no handler.
  void clear();

  /// For on_step: the market days before that step's.
  usual::PastPtr past_of(const wire::Step& step) { return usual_.past_of(step); }

  /// Whether the step of that version was given ahead, and is not settled yet.
  bool is_ahead(Version version) const { return ahead_ && ahead_->version == count(version); }

 private:
  void drop_steps();
  void catch_up();
  void give_up_ahead();

  Env& env_;
  Handlers handlers_;
  std::optional<LogWitness::Mark> ahead_;
  Tape committed_ = Tape::with_lead_in();
  /// The newest committed step, until the tape takes it. It waits while results are being made.
  std::optional<wire::Step> untaken_;
  Handle catching_up_;
  UsualKeeper usual_;
};

}  // namespace comove
