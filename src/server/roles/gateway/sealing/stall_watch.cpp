#include "roles/gateway/sealing/stall_watch.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {

void StallWatch::poll(const Ledger& committed, Instant now) {
  const auto& gaps = committed.gaps().state();
  // A view gets no result for what was sealed before it was last added.
  const auto is_owed = [&](const std::string& view) {
    const auto removal = std::ranges::find(gaps.removals(), view, &wire::Removal::view);
    return committed.results().last(view) < committed.sealed() &&
           wire::find_view(committed.settings(), view) != nullptr &&
           (removal == gaps.removals().end() || removal->version() < count(committed.sealed()));
  };
  std::erase_if(waits_, [&](const auto& entry) {
    const std::string& view = entry.first;
    return committed.results().last(view) != entry.second.last_result || !is_owed(view);
  });
  for (const std::string& view : gaps.views()) {
    if (is_owed(view)) waits_.try_emplace(view, Wait{committed.results().last(view), now});
  }
  poll_lists(committed.lists(), now);
}

void StallWatch::poll_lists(const ListTable& book, Instant now) {
  if (now < lists_due_at_) return;
  lists_due_at_ = now + 500ms;  // There may be thousands.
  const std::map<std::string, Wait> before = std::exchange(list_waits_, {});
  for (const auto& [view, list] : book.definitions()) {
    if (!book.is_owed(view)) continue;
    const Version last = to_version(book.chain(view).last());
    const auto wait = before.find(view);
    const bool goes_on = wait != before.end() && wait->second.last_result == last;
    list_waits_[view] = {last, goes_on ? wait->second.since : now};
  }
}

void StallWatch::note_producers(bool are_connected, Instant now) {
  fed_since_ = are_connected ? std::optional(fed_since_.value_or(now)) : std::nullopt;
}

void StallWatch::note_seal(const wire::Step& step, Instant now) {
  if (!step.no_quotes()) quiet_at_ = now + wire::step_of(step.settings()) + kPatience;
}

void StallWatch::describe(wire::NodeStatus& status, Instant now) const {
  status.set_is_quiet(now >= quiet_at_);
  status.set_is_fed(fed_since_ && now - *fed_since_ >= kPatience);
  for (const auto& [view, wait] : waits_) {
    if (now - wait.since >= kPatience) status.add_stalled_views(view);
  }
  // Their names are private.
  const auto lists = std::ranges::count_if(
      list_waits_, [&](const auto& entry) { return now - entry.second.since >= kPatience; });
  if (lists > 0) status.add_stalled_views(fmt::format("lists ({})", lists));
}

}  // namespace comove
