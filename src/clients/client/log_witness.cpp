#include "client/log_witness.hpp"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr std::int64_t kAnyTime = -1;

LogWitness::Mark result_mark(const wire::Result& result) {
  return {result.version(), result.decided_at_ns()};
}

/// Whether the log still has `seen`, given its first record from that version on, and the version
/// that this record follows. One that follows `seen` or later shows that retention has dropped it.
bool confirms(LogWitness::Mark seen, LogWitness::Mark first, std::int64_t follows) {
  if (seen.stamped_ns == kAnyTime) first.stamped_ns = kAnyTime;
  return first == seen || follows >= seen.version;
}

/// Whether `later` has the settings of `seen`, or newer ones.
bool continues(const wire::Head& seen, const wire::Head& later) {
  if (later.settings_serial() != seen.settings_serial()) {
    return later.settings_serial() > seen.settings_serial();
  }
  return later.settings().SerializeAsString() == seen.settings().SerializeAsString();
}

/// Whether `greeting` tells of the view's result `seen`, or without a view of that step.
bool tells_of(const LogWitness::Greeting& greeting, const std::string& view,
              LogWitness::Mark seen) {
  return std::ranges::any_of(greeting, [&](const wire::ArchiveMessage& told) {
    if (!view.empty()) return told.result().view() == view && result_mark(told.result()) == seen;
    return LogWitness::mark_of(told.step()) == seen ||
           LogWitness::Mark{told.head().version(), kAnyTime} == seen;
  });
}

}  // namespace

/// Asks for one record after another, and crosses each off its own copy of the witness.
struct LogWitness::Check {
  LogWitness left;
  const Greeting* greeting = nullptr;
  Done done;
  bool doubts_settings = false;
  bool confirmed = false;
  Handle query;

  /// `done` may destroy this check.
  void finish(Verdict verdict) { std::exchange(done, {})(verdict); }

  void conclude(const std::optional<Error>& error) {
    if (error || !confirmed) return finish(error ? Verdict::kUnknown : Verdict::kLost);
    next();
  }

  /// A restored checkpoint can stand for records that are lost. The log goes on from those.
  Archive::Done conclude_on(Mark seen, const std::string& view = {}) {
    return [=, this](const std::optional<Error>& error) {
      confirmed = confirmed || tells_of(*greeting, view, seen);
      conclude(error);
    };
  }

  void next() {
    confirmed = false;
    if (std::exchange(doubts_settings, false)) {
      const auto each = [this](const wire::Summary& summary) {
        confirmed = continues(left.head_, summary.head());
      };
      query = left.archive_->summary(each, std::bind_front(&Check::conclude, this));
    } else if (const Mark seen = std::exchange(left.step_, {}); seen.version != 0) {
      const auto each = [=, this](const wire::Step& step) {
        confirmed = confirmed || confirms(seen, mark_of(step), step.previous());
      };
      query = left.archive_->first_step(to_version(seen.version), each, conclude_on(seen));
    } else if (!left.results_.empty()) {
      const auto entry = left.results_.extract(left.results_.begin());
      const auto each = [this, seen = entry.mapped()](const wire::Result& result) {
        confirmed = confirmed || confirms(seen, result_mark(result), result.follows());
      };
      query = left.archive_->first_result(entry.key(), to_version(entry.mapped().version), each,
                                          conclude_on(entry.mapped(), entry.key()));
    } else {
      finish(Verdict::kIntact);
    }
  }
};

Handle LogWitness::verify(const Greeting& greeting, Done done) const {
  // A gateway with older settings may only be behind, which the leader's summary will show.
  const auto check = std::make_shared<Check>(
      Check{*this, &greeting, std::move(done), !continues(head_, greeting.front().head())});
  check->next();
  return check;
}

void LogWitness::note(const wire::Head& head) {
  // A head vouches for a step, though it does not say when that was sealed.
  if (head.version() > step_.version) step_ = {head.version(), kAnyTime};
  if (head.settings_serial() <= head_.settings_serial()) return;
  head_ = head;
  std::erase_if(results_, [&](const auto& entry) {
    return wire::find_view(head_.settings(), entry.first) == nullptr;
  });
}

void LogWitness::note(const wire::Step& step) {
  if (step.version() >= step_.version) step_ = mark_of(step);
}

void LogWitness::note(const wire::Result& result) {
  if (wire::find_view(head_.settings(), result.view()) == nullptr) return;
  Mark& mark = results_[result.view()];
  if (result.version() > mark.version) mark = result_mark(result);
}

}  // namespace comove
