// The part of History that rebuilds the window of a past version from the log's steps.
#include <utility>

#include "history/history.hpp"
#include "view/tape.hpp"

namespace comove::history {
namespace {

Answer window_deleted(Version version) {
  return {Answer::Status::kNotFound,
          fmt::format("the log no longer holds the window of version {}: retention has deleted "
                      "some of its steps",
                      count(version)),
          events::Gap::Cause::kNotKept};
}

/// Builds a window on the lane, a step at a time.
struct WindowJob {
  Tape tape;
  std::optional<Error> failure;

  void push(const wire::Step& step) {
    try {
      tape.push(step);
    } catch (const Error& error) {
      failure = error;
    }
  }
};

}  // namespace

void History::read_window(QueryRef query, Version version, const std::function<void()>& next) {
  query->tape = tapes_.newest(version, version);
  if (query->tape) {
    return next();
  }
  // How far the window reaches depends on the settings of that time, which its step holds.
  const auto start = std::make_shared<Version>(version);
  query->reading = archive_.steps(
      version, version, [=](wire::Step& step) { *start = oldest_needed(step); },
      then(query, [=, this] { read_steps(query, *start, version, next); }), false);
}

void History::read_steps(QueryRef query, Version start, Version version,
                         const std::function<void()>& next) {
  const std::shared_ptr<const Tape> base = tapes_.newest(start, version - 1s);
  const Version from = base ? version_of(*base) + 1s : start;
  const auto job = std::make_shared<WindowJob>(WindowJob{base ? *base : Tape{}});
  const auto push = [=, this, first = true](wire::Step& step) mutable {
    if (std::exchange(first, false) && to_version(step.previous()) >= from) {
      return finish(query, window_deleted(version));
    }
    lane_->post([job, step = std::move(step)] { job->push(step); }, [] {});
  };
  const auto keep = [=, this] {
    if (job->failure) return finish(query, {Answer::Status::kNotFound, job->failure->what()});
    if (version_of(job->tape) != version) return finish(query, window_deleted(version));
    query->tape = std::make_shared<const Tape>(std::move(job->tape));
    if (query->rewinds == publisher_.rewinds()) tapes_.keep(query->tape);
    next();
  };
  query->reading = archive_.steps(from, version, push,
                                  then(query, [=, this] { lane_->post([] {}, keep); }), !base);
}

}  // namespace comove::history
