#include "history/scene_builder.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "documents/documents.hpp"
#include "history/extent.hpp"
#include "wire/versions.hpp"

namespace comove::history {

/// What a job's lane works on.
struct SceneBuilder::Work {
  std::shared_ptr<Tape> tape = std::make_shared<Tape>();
  /// A copy of the tape as it was at the job's run_up().
  TapePtr earlier;
  std::shared_ptr<Scene> scene;
  std::optional<Error> failure;

  /// Does nothing after a failure.
  void attempt(const std::function<void()>& action) {
    try {
      if (!failure) action();
    } catch (const Error& error) {
      failure = error;
    }
  }
};

SceneBuilder::SceneBuilder(Env& env, Archive& archive)
    : archive_(archive), advancing_lane_(env.make_lane("advance")) {
  for (auto& lane : rebuild_lanes_) lane = env.make_lane("rebuild");
}

void SceneBuilder::build(wire::Result result, lists::Definition list, std::chrono::seconds step,
                         Asker asker) {
  const auto place = std::ranges::find_if(
      jobs_, [&](const Job& job) { return asker.is_urgent && !job.asker.is_urgent; });
  jobs_.insert(place, {std::move(result), std::move(list), step, std::move(asker)});
  start_waiting_jobs();
}

void SceneBuilder::drop_unwanted() {
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    const auto job = next++;
    if (job->state == State::kWaiting && !job->asker.is_waiting()) finish(job, {}, unwanted());
  }
}

void SceneBuilder::forget() {
  tapes_.clear();
  for (Job& job : jobs_) job.forgotten = true;
}

void SceneBuilder::start_waiting_jobs() {
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    if (job->state != State::kWaiting) continue;
    const Version near = job->version() - kNearSteps * job->step;
    const TapePtr base = tapes_.use_newest(near, job->version());
    if (is_coming(base ? base->version() + 1s : near, job->version(), !base)) continue;
    job->lane = base ? advancing_lane_.get() : free_rebuild_lane();
    if (base) {
      job->state = State::kAdvancing;
      read_steps(job, base, base->version() + 1s);
    } else if (job->lane != nullptr) {
      job->state = State::kRebuilding;
      rebuild(job);
    }
  }
}

bool SceneBuilder::is_coming(Version from, Version to, bool with_rebuilds) const {
  const auto fits = [&](Version version) { return from <= version && version <= to; };
  return std::ranges::any_of(jobs_, [&](const Job& job) {
    if (job.state == State::kAdvancing) return fits(job.version());
    return with_rebuilds && job.state == State::kRebuilding &&
           (fits(job.version()) || fits(job.run_up()));
  });
}

Lane* SceneBuilder::free_rebuild_lane() const {
  for (const auto& lane : rebuild_lanes_) {
    if (std::ranges::count(jobs_, lane.get(), &Job::lane) == 0) return lane.get();
  }
  return nullptr;
}

void SceneBuilder::rebuild(JobRef job) {
  // How far the window reaches depends on the settings of that time, which its step holds.
  const auto start = std::make_shared<Version>(job->version());
  const auto read = [=, this] {
    const TapePtr base = tapes_.use_newest(*start, job->version());
    read_steps(job, base, base ? base->version() + 1s : *start - Tapes::kStretchSteps * job->step);
  };
  job->reading = archive_.steps(
      *start, *start, [=](wire::Step& step) { *start = wire::oldest_needed(step); },
      then(job, read), false);
}

void SceneBuilder::read_steps(JobRef job, const TapePtr& base, Version from) {
  const auto work = std::make_shared<Work>();
  const bool rebuilds = job->state == State::kRebuilding;
  if (base) {
    job->lane->post(
        [=] {
          *work->tape = *base;
          if (rebuilds) work->tape->close_views();
        },
        {});
  }
  if (from > job->version()) return make_scene(job, work);

  const auto take = [=, this, first = true](wire::Step& step) mutable {
    if (std::exchange(first, false) && base && to_version(step.previous()) != base->version()) {
      // Retention has deleted the steps in between.
      tapes_.drop(base);
      *job = {std::move(job->result), std::move(job->list), job->step, std::move(job->asker)};
      return start_waiting_jobs();
    }
    const bool passes_run_up = rebuilds && to_version(step.previous()) <= job->run_up() &&
                               job->run_up() < to_version(step.version());
    job->lane->post(
        [=, step = std::move(step)] {
          if (passes_run_up && work->tape->is_whole()) {
            work->earlier = std::make_shared<Tape>(*work->tape);
          }
          work->attempt([&] { work->tape->absorb(step); });
        },
        {});
  };
  job->reading = archive_.steps(from, job->version(), take,
                                then(job, [=, this] { make_scene(job, work); }), !base);
}

void SceneBuilder::make_scene(JobRef job, const std::shared_ptr<Work>& work) {
  const auto make = [work, version = job->version(), result = job->result,
                     list = job->list]() mutable {
    work->attempt([&] {
      if (work->tape->version() != version || !work->tape->is_whole()) return;
      work->scene = std::make_shared<Scene>(*work->tape, std::move(result), list.get());
      work->scene->keep(work->tape);
    });
  };
  job->lane->post(make, [=, this] {
    if (work->failure) return finish(job, {}, {Answer::Status::kNotFound, work->failure->what()});
    if (!work->scene) {
      return finish(job, {},
                    {Answer::Status::kNotFound,
                     fmt::format("the log no longer holds the window of version {}: retention has "
                                 "deleted some of its steps",
                                 job->result.version()),
                     std::string{documents::history_cause(events::Gap::Cause::kNotKept)}});
    }
    const std::size_t room = room_for(work->scene->window(), work->scene->market_size());
    for (const TapePtr& tape : {work->earlier, TapePtr{work->tape}}) {
      if (tape && !job->forgotten) tapes_.keep(tape, job->step, room);
    }
    finish(job, work->scene, {});
  });
}

Archive::Done SceneBuilder::then(JobRef job, std::function<void()> next) {
  return [this, job, next = std::move(next)](const std::optional<Error>& error) {
    error ? finish(job, {}, {Answer::Status::kUnavailable, error->what()}) : next();
  };
}

void SceneBuilder::finish(JobRef job, std::shared_ptr<Scene> scene, const Answer& failure) {
  const auto done = std::move(job->asker.done);
  jobs_.erase(job);
  start_waiting_jobs();
  done(std::move(scene), failure);
}

}  // namespace comove::history
