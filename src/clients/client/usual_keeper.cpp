#include "client/usual_keeper.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace comove {
namespace {

/// The window comes first, and a node that has just started is still reading that.
constexpr Duration kFirstPause = 200ms;
constexpr Duration kLongestPause = 5s;
constexpr int kPausesPerQuery = 9;

}  // namespace

UsualKeeper::UsualKeeper(Env& env, const Cluster& cluster, std::string name,
                         std::function<void()> on_recalled)
    : env_(env), cluster_(cluster), name_(std::move(name)), on_recalled_(std::move(on_recalled)) {}

usual::PastPtr UsualKeeper::add(const wire::Step& step) {
  memory_.add(step);
  if (!is_recalling_ && memory_.lack()) {
    is_recalling_ = true;
    recall_after(kFirstPause);
  }
  note_past();
  return memory_.past();
}

void UsualKeeper::note_past() {
  const bool had_past = std::exchange(has_past_, memory_.past() != nullptr);
  if (has_past_ && !had_past) spdlog::info("{} has read the earlier days", name_);
}

void UsualKeeper::forget() {
  pending_ = {};
  archive_.reset();
  is_recalling_ = false;
  memory_ = usual::Memory();
}

void UsualKeeper::recall_after(Duration pause) {
  pending_ = env_.after(pause, [this] { recall(); });
}

void UsualKeeper::recall() {
  const std::optional<usual::Memory::Lack> lack = memory_.lack();
  if (!lack) {
    archive_.reset();
    is_recalling_ = false;
    return;
  }
  if (!archive_) archive_.emplace(env_, cluster_, name_);
  const auto done = [this, lack = *lack, start = env_.now(),
                     before = memory_.past()](const std::optional<Error>& error) {
    if (error) return recall_after(kLongestPause);
    memory_.finish(lack);
    note_past();
    recall_after(std::min<Duration>(kLongestPause, kPausesPerQuery * (env_.now() - start)));
    if (on_recalled_ && memory_.past() != before) on_recalled_();
  };
  pending_ = archive_->steps(
      lack->from, lack->to, [this](wire::Step& step) { memory_.recall(step); }, done);
}

}  // namespace comove
