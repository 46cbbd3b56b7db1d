#pragma once

#include <functional>
#include <map>
#include <utility>

#include "base/time.hpp"
#include "client/archive.hpp"
#include "client/log_witness.hpp"
#include "comove/step.pb.h"
#include "runtime/env.hpp"

namespace comove {

/// Puts the steps that gateways send in order, and fetches those that were left out.
///
///     kFollowing --a step is missing--> kFetching --done--> kFollowing
///                                       kFetching --no gateway has the whole window--> kResting
///     kResting --after a pause--> kFollowing
///
/// It delivers only a chain: each step names the last as `previous`, unless on_restart came
/// between.
class StepChain {
 public:
  enum class State { kFollowing, kFetching, kResting };

  /// These keep the promises that LogFollower::Handlers makes for the same names.
  struct Handlers {
    std::function<void()> on_restart;
    std::function<void(const wire::Step& step, bool more)> on_step;
    std::int64_t lead_in = 0;
  };

  StepChain(Env& env, Archive& archive, Handlers handlers)
      : env_(env), archive_(archive), handlers_(std::move(handlers)) {}

  /// Takes word of how far a gateway's log has come. Call it before the first add().
  void add(const wire::Head& head);

  /// Takes steps in any order, and repeats too.
  void add(wire::Step step);

  /// Restarts, with the steps from that version on and their lead-in.
  void repeat_from(Version start);

  /// The newest version known to be sealed, or 0.
  Version newest() const { return newest_; }

  /// Whether the gateways have answered that none has the steps of the newest window.
  bool lacks_window() const { return lacks_window_; }

  /// That of the last step delivered, or 0 before a restart.
  Version delivered() const { return to_version(delivered_.version); }

  /// Whether the step follows the last one delivered, which is the newest and has a whole window.
  bool is_next(const wire::Step& step) const {
    return delivered() != Version{} && delivered() == newest_ && is_whole() &&
           to_version(step.previous()) == delivered();
  }

 private:
  void note_newest(const auto& head_or_step);
  void advance_after(Duration delay);
  void advance();
  void go_back(Version from, std::int64_t places, Version start);
  void fetch(Version from, bool restarts, Version start = {});
  void deliver(const wire::Step& step);
  bool is_whole() const { return needed_from_ >= filled_from_; }

  Env& env_;
  Archive& archive_;
  Handlers handlers_;
  State state_ = State::kFollowing;
  Version newest_;
  /// The oldest version that the windows of `newest_` depend on.
  Version newest_reaches_from_;
  /// The time that each place stands for, or 0 in trading time.
  std::chrono::seconds place_{};
  /// The last fetch failed within its lead-in, which the present must not wait for.
  bool lacks_lead_in_ = false;
  bool lacks_window_ = false;
  /// While it catches up with history: what the steps that may still await results depend on.
  Version history_from_ = Version::max();
  /// The last step delivered. Its version is 0 before a restart.
  LogWitness::Mark delivered_;
  Version filled_from_;  ///< Every step from this version on has been delivered.
  Version needed_from_;  ///< The oldest version that the last step's windows depend on.
  std::map<Version, wire::Step> waiting_;
  /// The query while fetching, and otherwise the timer of the next advance(), if one is due.
  Handle pending_;
};

}  // namespace comove
