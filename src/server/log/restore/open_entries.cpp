#include "log/restore/open_entries.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "wire/era.hpp"

namespace comove::log {

OpenEntries::OpenEntries(std::span<const StoppedFolder> folders) {
  for (const StoppedFolder& each : folders) {
    for (const auto& [term, last] : known_by(each.checkpoint).last_by_term)
      known_.add({term, last});
    for (const SegmentName& name : each.segments) {
      if (name.last && each.vouches_for(*name.last)) known_.add(*name.last);
    }
    const auto open = std::ranges::find_if(each.segments, [](auto& name) { return !name.last; });
    const bool has_start = open != each.segments.end() && each.vouches_for(open->after);
    add(each.tail, has_start ? open->after : Position{}, false);
    tip_ = std::max(tip_, each.end);
    for (const Entries& file : each.aside) {
      // One of an era that the replica has never been in is of an abandoned history.
      const Position last = position_of(*file.back());
      if (wire::era_of(last.term) > wire::era_of(std::max(each.vote.term, each.end.term))) continue;
      add(file, {}, true);
      tip_ = std::max(tip_, last);
    }
  }
  const auto makes_it_up = [&](const StoppedFolder& each) {
    return each.end == tip_ && (each.tail.empty() || is_loss(*each.tail.back())) &&
           !each.vouches_for(tip_);
  };
  if (std::ranges::none_of(folders, makes_it_up)) known_.add(tip_);
  prove_more();
}

void OpenEntries::add(const Entries& entries, Position after, bool is_aside) {
  std::vector<Run>& runs = chains_.emplace_back(1, Run{after, after.index});
  for (const Entry& entry : entries) {
    copies_.insert({entry->index(), {entry, after, is_aside}});
    if (is_loss(*entry)) continue;
    after = position_of(*entry);
    if (runs.back().first.term != after.term) runs.push_back({after});
    runs.back().last = after.index;
  }
}

void OpenEntries::learn(const Entries& committed) {
  for (const Entry& entry : committed) {
    if (!is_loss(*entry)) known_.add(position_of(*entry));
  }
  prove_more();
}

void OpenEntries::prove_more() {
  // What one disk shows may vouch for another.
  for (KnownEntries before; std::exchange(before, known_) != known_;) {
    for (const std::vector<Run>& runs : chains_) {
      bool leads_to_known = false;
      for (const Run& run : runs | std::views::reverse) {
        if (leads_to_known) known_.add({run.first.term, run.last});
        leads_to_known = leads_to_known || known_.has(run.first);
      }
    }
  }
}

Entries OpenEntries::proven(Index index) const {
  Entries live;
  Entries aside;
  for (auto [it, end] = copies_.equal_range(index); it != end; ++it) {
    const Copy& copy = it->second;
    if (is_loss(*copy.entry) || known_.has(position_of(*copy.entry))) {
      (copy.is_aside ? aside : live).push_back(copy.entry);
    }
  }
  if (aside.empty() || !std::ranges::all_of(live, [](const Entry& it) { return is_loss(*it); })) {
    return live;
  }
  return {aside.front()};
}

Entry OpenEntries::successor(Position last) const {
  Entry found;
  for (auto [it, end] = copies_.equal_range(last.index + 1); it != end; ++it) {
    const auto& [entry, previous, is_aside] = it->second;
    const bool goes_on = !is_loss(*entry) && (entry->term() == last.term || previous == last);
    if (goes_on && (!found || entry->term() > found->term())) found = entry;
  }
  return found;
}

}  // namespace comove::log
