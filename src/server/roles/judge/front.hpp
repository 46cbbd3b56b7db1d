#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "cluster/cluster.hpp"
#include "round/early_round.hpp"
#include "runtime/env.hpp"

namespace comove {

/// The part of a judge that chooses one view's groups from its window alone, and the threads that
/// this is done on. It does one job at a time.
///
/// It prepares in the Background, which may get no core just when a window closes. So it stops
/// shortly before, and if it has failed to, it gives up what it has prepared rather than wait. In
/// a crash the graph's work fills the Background's cores, so it prepares on ordinary threads.
class Front {
 public:
  /// Preparing is stopped this long before the next step is expected, and given up this long after
  /// the step has come.
  static constexpr Duration kStoppingTime = 50ms;

  /// All of it is borrowed.
  struct Services {
    Env& env;
    const Tuning& tuning;
    const ArenaLimits& limits;
    Crew& crew;
    Background& background;
  };

  /// What a job starts from.
  struct Basis {
    WindowPtr window;
    /// The result that the next is to follow.
    ResultPtr previous;
    Groups leads;
  };

  enum class Urgency {
    /// Another judge should be first.
    kSpare,
    kFirst,
    /// And the node's thread has no other view to see to, so it may do a short job itself.
    kFirstAndOnly,
  };

  /// `on_idle` is called after each job, but never from inside the call that began it.
  Front(const Services& services, std::function<void()> on_idle);
  ~Front() { stop_preparing(); }

  bool is_idle() const { return state_ == State::kIdle; }

  /// Ends any preparing as soon as it can. Returns is_idle().
  bool make_way();

  /// These four are for an idle front. This one gets ready for the step after the basis's window.
  void prepare(Basis basis, Instant next_step_at);
  /// Only keeps the drafter up to date, and frees what was prepared.
  void stand_by(Basis basis);
  /// May call `take_draft` before it returns.
  void choose(Basis basis, Urgency urgency, std::function<void(wire::Result)> take_draft);
  /// For whoever else drafts one of the view's results.
  Drafter& drafter() { return memory_->drafter; }

 private:
  enum class State { kIdle, kPreparing, kChoosing };

  /// What goes from one job to the next.
  struct Memory {
    Drafter drafter;
    std::optional<EarlyRound> round;
  };

  struct Preparation {
    std::function<void(const std::stop_token&)> work;
    bool may_starve = false;
    /// By the thread that begins it, or by the node's to call it off.
    std::atomic<bool> is_claimed = false;
    std::stop_source stop;
  };

  EarlyRound& round();
  bool has_large_group(const wire::Result& result) const;
  void begin_preparation(std::function<void(const std::stop_token&)> work);
  void post_preparation(Lane& lane);
  void stop_preparing();
  void give_up_preparation();
  void become_idle();

  Services services_;
  Env& env_;
  std::function<void()> on_idle_;
  State state_ = State::kIdle;
  std::shared_ptr<Memory> memory_ = std::make_shared<Memory>();
  /// Set while kPreparing.
  std::shared_ptr<Preparation> preparation_;
  Handle start_timer_;
  Handle stop_timer_;
  Handle patience_timer_;
  /// Whether a preparation has run to its end since the last choice, and that choice was short.
  bool is_prepared_ = false;
  bool was_quick_ = false;
  /// The first version after the last crash and its aftermath.
  Version calm_from_;

  std::unique_ptr<Lane> urgent_lane_;
  std::unique_ptr<Lane> background_lane_;
  /// The lane of a preparation that was given up, until that ends.
  std::unique_ptr<Lane> abandoned_lane_;
};

}  // namespace comove
