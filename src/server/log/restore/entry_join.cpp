#include "log/restore/entry_join.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {

void refuse_two_histories(Index index) {
  throw Error(
      "the files differ at entry {}, so they are of two histories, as when an older copy has run "
      "on; give only the folders of the one that is wanted",
      index);
}

EntryJoin::EntryJoin(std::span<const StoppedFolder> folders) : open_(folders) {
  for (const StoppedFolder& each : folders) {
    for (const auto* names : {&each.segments, &each.shelved}) {
      for (const SegmentName& name : *names) {
        if (name.last) unread_.push_back({&each, name});
      }
    }
  }
  std::ranges::stable_sort(unread_, {}, [](const Segment& it) { return it.name.after.index; });
}

Entry EntryJoin::take(Index index) {
  std::erase_if(reading_, [&](const Segment& it) { return it.name.last->index < index; });
  for (; !unread_.empty() && unread_.front().name.after.index < index; unread_.pop_front()) {
    Segment& next = reading_.emplace_back(std::move(unread_.front()));
    const Entries entries = next.owner->read(next.name);
    open_.learn(entries);
    next.entries.assign(entries.begin(), entries.end());
  }
  Entries copies = open_.proven(index);
  for (Segment& each : reading_) {
    while (!each.entries.empty() && each.entries.front()->index() < index) each.entries.pop_front();
    if (!each.entries.empty() && each.entries.front()->index() == index) {
      copies.push_back(each.entries.front());
    }
  }
  Entry found;
  for (const Entry& copy : copies) {
    if (!found || is_loss(*found)) {
      found = copy;
    } else if (!is_loss(*copy) &&
               (copy->term() != found->term() || copy->payload() != found->payload())) {
      refuse_two_histories(index);
    }
  }
  return found;
}

const EntryJoin::Segment* EntryJoin::segment() const {
  const auto foremost = std::ranges::min_element(reading_, {}, &Segment::owner);
  return foremost == reading_.end() ? nullptr : &*foremost;
}

bool EntryJoin::is_border(Index index) const {
  if (const Segment* around = segment()) return around->name.last->index == index;
  return !unread_.empty() && unread_.front().name.after.index == index;
}

}  // namespace comove::log
