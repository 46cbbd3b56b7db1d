#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <functional>
#include <list>
#include <memory>

#include "client/archive.hpp"
#include "history/answer.hpp"
#include "history/scene.hpp"
#include "history/tapes.hpp"
#include "runtime/env.hpp"

namespace comove::history {

/// Builds scenes from the log's steps, with as little reading as the kept tapes allow.
///
/// A job starts as kWaiting. If a kept tape is near its version, it becomes kAdvancing and only
/// adds the steps since. Otherwise it becomes kRebuilding, which takes a whole window of steps and
/// so has lanes of its own. It goes on waiting while those are taken, or while another job is about
/// to leave a nearer tape.
class SceneBuilder {
 public:
  /// A tape is near a version if it ends at most this many steps before it.
  static constexpr int kNearSteps = 2 * Tapes::kStretchSteps;
  static constexpr std::size_t kMaxRebuilds = 2;

  struct Asker {
    /// Gets the scene, or else null and the reason. It is not called from inside build().
    std::function<void(std::shared_ptr<Scene>, const Answer& failure)> done;
    std::function<bool()> is_waiting;
    /// Its job starts before those of the others.
    bool is_urgent = false;
  };

  SceneBuilder(Env& env, Archive& archive);

  /// The caller bounds how many are under way. `list` is as for a Scene.
  void build(wire::Result result, lists::Definition list, std::chrono::seconds step, Asker asker);

  /// Fails the jobs that have not started, and that nobody waits for.
  void drop_unwanted();

  /// Drops the kept tapes, and those that the jobs under way will leave.
  void forget();

 private:
  enum class State { kWaiting, kAdvancing, kRebuilding };
  struct Work;

  struct Job {
    wire::Result result;
    lists::Definition list;
    std::chrono::seconds step;
    Asker asker;
    State state = State::kWaiting;
    Lane* lane = nullptr;
    bool forgotten = false;
    Handle reading;

    Version version() const { return to_version(result.version()); }
    /// A rebuild leaves a tape here too, so that stepping back needs no other.
    Version run_up() const { return version() - Tapes::kStretchSteps * step; }
  };
  using JobRef = std::list<Job>::iterator;

  void start_waiting_jobs();
  /// Whether another job will leave a tape from `from` to `to`.
  bool is_coming(Version from, Version to, bool with_rebuilds) const;
  Lane* free_rebuild_lane() const;
  void rebuild(JobRef job);
  /// Adds the steps from `from` on to a copy of `base`, or to an empty tape.
  void read_steps(JobRef job, const TapePtr& base, Version from);
  void make_scene(JobRef job, const std::shared_ptr<Work>& work);
  Archive::Done then(JobRef job, std::function<void()> next);
  void finish(JobRef job, std::shared_ptr<Scene> scene, const Answer& failure);

  Archive& archive_;
  Tapes tapes_;
  std::list<Job> jobs_;
  std::unique_ptr<Lane> advancing_lane_;
  std::array<std::unique_ptr<Lane>, kMaxRebuilds> rebuild_lanes_;
};

}  // namespace comove::history
