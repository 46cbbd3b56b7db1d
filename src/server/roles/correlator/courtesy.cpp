#include "roles/correlator/courtesy.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {

void Courtesy::note_step(const wire::Step& step) {
  sealed_ = to_version(step.version());
  std::erase_if(early_, [&](const auto& entry) {
    return wire::find_view(step.settings(), entry.first) == nullptr;
  });
  if (stage_ != Stage::kClear || early_.empty()) {
    stage_ = Stage::kClear;
    return timer_.reset();
  }
  enter(Stage::kAwaitingResults, kMaxHold);
  check_results();
}

void Courtesy::note_result(const wire::Result& result) {
  // If results are unaided, the graph is what they lack most.
  if (result.graph_pending() && !result.unaided()) {
    early_[result.view()] = to_version(result.version());
  } else {
    early_.erase(result.view());
  }
  check_results();
}

void Courtesy::check_results() {
  const auto is_due = [&](const auto& entry) { return entry.second < sealed_; };
  if (stage_ != Stage::kAwaitingResults || std::ranges::any_of(early_, is_due)) return;
  enter(Stage::kPublishing,
        std::min(kPublishingTime + list_views_ * kListViewTime, kMaxPublishingTime));
}

void Courtesy::enter(Stage stage, Duration longest) {
  stage_ = stage;
  timer_ = env_.after(longest, [this] {
    stage_ = Stage::kClear;
    on_clear_();
  });
}

}  // namespace comove
