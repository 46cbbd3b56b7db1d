#include "roles/judge/proposals.hpp"

#include <utility>

#include "events/trend.hpp"
#include "groups/naming.hpp"

namespace comove {

void Proposals::add(wire::Result draft, Version previous, const ResultPtr& followed, bool in_turn) {
  if (draft.version() <= committed_->version()) return;
  drafts_.push_back(
      {std::make_shared<wire::Result>(std::move(draft)), previous, followed, env_.now()});
  const bool overflows = !in_turn && drafts_.size() > kMaxDrafts;
  if (overflows) drafts_.pop_front();
  if (overflows || drafts_.size() == 1) propose_first();
}

bool Proposals::note_committed(const ResultPtr& result) {
  committed_ = result;
  bool is_own = false;
  while (!drafts_.empty() && drafts_.front().result->version() <= result->version()) {
    is_own = drafts_.front().result->chosen_at_ns() == result->chosen_at_ns();
    drafts_.pop_front();
  }
  propose_first();
  return is_own;
}

void Proposals::drop_until(Version version) {
  const auto is_void = [&](const Draft& draft) {
    return draft.result->version() <= count(version);
  };
  if (std::erase_if(drafts_, is_void) > 0) propose_first();
}

void Proposals::drop_from(Version version) {
  while (!drafts_.empty() && drafts_.back().result->version() >= count(version)) drafts_.pop_back();
}

void Proposals::propose_first() {
  timer_.reset();
  if (drafts_.empty()) return;
  const Draft& draft = drafts_.front();
  const Duration waited = env_.now() - draft.made_at;
  if (count(draft.previous) > committed_->version() && waited < kSkipDelay) {
    timer_ = env_.after(kSkipDelay - waited, [this] { propose_first(); });
    return;
  }
  if (draft.followed.lock() == committed_) return propose_(*draft.result);
  wire::Result named = *draft.result;
  name_groups(named, *committed_);
  events::link_to_past(named, *committed_);
  propose_(named);
}

}  // namespace comove
