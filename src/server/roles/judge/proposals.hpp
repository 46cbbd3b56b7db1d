#pragma once

#include <cstddef>
#include <deque>
#include <functional>

#include "round/result.hpp"
#include "runtime/env.hpp"

namespace comove {

/// One view's results on their way into the log.
///
/// The log takes only a result that follows the last one it took, so drafts wait in line, and the
/// first is named and proposed anew whenever any judge's result is committed.
class Proposals {
 public:
  /// Drafts that can wait for a log without a leader. Beyond this the oldest is dropped.
  static constexpr std::size_t kMaxDrafts = 8;
  /// A draft that would skip a version waits this long, in case another judge has that version.
  static constexpr Duration kSkipDelay = 100ms;

  Proposals(Env& env, std::function<void(const wire::Result&)> propose)
      : env_(env), propose_(std::move(propose)) {}

  /// `draft` is later than newest(). `previous` is the version of the step before it, or 0. Its
  /// groups have been named after `followed`, and are named again unless that is still committed.
  /// One that is `in_turn` pushes none out, so the caller must bound those.
  void add(wire::Result draft, Version previous, const ResultPtr& followed = nullptr,
           bool in_turn = false);

  /// Returns whether it was one of these drafts.
  bool note_committed(const ResultPtr& result);

  /// Drops the drafts up to `version`, which the log will never take.
  void drop_until(Version version);

  /// Drops the drafts from `version` on, whose step is lost.
  void drop_from(Version version);

  /// How many drafts have yet to be committed.
  std::size_t size() const { return drafts_.size(); }

  /// The last draft, or else the last committed result, or else an empty one. It never changes, so
  /// any thread may read it.
  const ResultPtr& newest() const { return drafts_.empty() ? committed_ : drafts_.back().result; }

  Version committed() const { return to_version(committed_->version()); }

 private:
  struct Draft {
    ResultPtr result;
    Version previous;
    std::weak_ptr<const wire::Result> followed;
    Instant made_at;
  };

  void propose_first();

  Env& env_;
  std::function<void(const wire::Result&)> propose_;
  ResultPtr committed_ = std::make_shared<wire::Result>();
  std::deque<Draft> drafts_;
  Handle timer_;
};

}  // namespace comove
