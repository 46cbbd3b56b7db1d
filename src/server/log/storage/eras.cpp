#include "log/storage/eras.hpp"

#include <algorithm>
#include <limits>

namespace comove::log {
namespace {

/// Each start of all gateways adds one, and older ones are forgotten.
constexpr int kMaxEras = 1024;

}  // namespace

wire::Era era_at(const Eras& eras, Index index) {
  const auto next = std::ranges::upper_bound(eras, index, {}, &wire::LogPlace::index);
  return next == eras.begin() ? 0 : std::prev(next)->era();
}

void note_era(Eras& eras, Index first, wire::Era era) {
  while (!eras.empty() && eras.rbegin()->index() >= first) eras.RemoveLast();
  if (era_at(eras, first) == era) return;
  if (eras.size() >= kMaxEras) eras.erase(eras.begin());
  wire::LogPlace& start = *eras.Add();
  start.set_era(era);
  start.set_index(first);
}

void note_era(Eras& eras, const wire::LogEntry& entry) {
  note_era(eras, entry.index(), is_loss(entry) ? 0 : wire::era_of(entry.term()));
}

bool differ_at(const Eras& ours, const Eras& theirs, Index index) {
  const wire::Era a = era_at(ours, index);
  const wire::Era b = era_at(theirs, index);
  return a != 0 && b != 0 && a != b;
}

Eras eras_of(const wire::LogCheckpoint& checkpoint) {
  Eras eras = checkpoint.eras();
  if (eras.empty() && wire::era_of(checkpoint.term()) == wire::era_of(kOrigin.term)) {
    note_era(eras, kOrigin.index, wire::era_of(kOrigin.term));
  }
  return eras;
}

Eras join(Eras earlier, Index last, const Eras& later) {
  note_era(earlier, last + 1, era_at(later, last + 1));
  for (const wire::LogPlace& start : later) {
    if (start.index() > last + 1) note_era(earlier, start.index(), start.era());
  }
  return earlier;
}

Eras read_eras(const Folder& folder, const SealedSegments& sealed_segments, Index first) {
  Eras eras;
  note_era(eras, sealed_segments.base().index, wire::era_of(sealed_segments.base().term));
  for (const SealedSegment* segment = sealed_segments.find(sealed_segments.base().index + 1);
       segment != nullptr; segment = sealed_segments.find(segment->last() + 1)) {
    const wire::Era era = wire::era_of(segment->name.last->term);
    if (era == wire::era_of(segment->name.after.term)) continue;
    SegmentRead read{.next = segment->first()};
    if (segment->last() >= first) {
      constexpr std::size_t kAll = std::numeric_limits<std::size_t>::max();
      read = read_segment(folder, segment->name, {segment->first(), segment->last(), kAll});
    }
    for (const Entry& entry : read.entries) note_era(eras, *entry);
    const Index unread = read.entries.empty() ? segment->first() : read.entries.back()->index() + 1;
    if (unread > segment->last()) continue;
    note_era(eras, unread, 0);
    note_era(eras, segment->last(), era);
  }
  return eras;
}

}  // namespace comove::log
