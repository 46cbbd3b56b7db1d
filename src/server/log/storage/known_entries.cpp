#include "log/storage/known_entries.hpp"

#include <algorithm>
#include <ranges>

namespace comove::log {
namespace {

/// Each change of leader adds one, and older ones are forgotten.
constexpr int kMaxTermEnds = 1024;

}  // namespace

void KnownEntries::add(Position position) {
  Index& last = last_by_term[position.term];
  last = std::max(last, position.index);
}

bool KnownEntries::has(Position position) const {
  const auto last = last_by_term.find(position.term);
  return last != last_by_term.end() && position.index <= last->second;
}

KnownEntries known_by(const wire::LogCheckpoint& checkpoint) {
  KnownEntries known;
  for (const wire::LogPosition& end : checkpoint.term_ends()) known.add(from_wire(end));
  known.add({checkpoint.term(), checkpoint.index()});
  return known;
}

void record_term_ends(wire::LogCheckpoint& checkpoint, const KnownEntries& committed) {
  for (const auto& [term, last] : committed.last_by_term | std::views::reverse) {
    if (term == 0 || checkpoint.term_ends_size() == kMaxTermEnds) return;
    if (last <= checkpoint.index()) to_wire({term, last}, checkpoint.add_term_ends());
  }
}

}  // namespace comove::log
