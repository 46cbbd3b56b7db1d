#include "log/retainer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace comove::log {
namespace {

constexpr Duration kRetryDelay = 1s;
/// Finding that a segment is kept may take a walk through the open one.
constexpr Duration kLookPeriod = 100ms;
/// A segment that the system will not read may be sound, so it is given this long to recover.
constexpr Duration kUnreadablePatience = 10min;
/// After this many damaged entries in a row, the rest of their segment is given up.
constexpr int kMaxSkips = 16;

}  // namespace

template <typename Oldest>
bool Retainer::is_past(const Retention::Bound& bound, std::uint64_t bytes, Oldest oldest) const {
  if (bound.max_bytes > 0 && bytes > bound.max_bytes) return true;
  const auto now = bound.max_age > Duration{} ? store_.clock().earliest() : std::nullopt;
  return now && oldest(*now).value_or(*now) + bound.max_age < *now;
}

void Retainer::poll() {
  const SealedSegments& sealed = store_.sealed_segments();
  if (draft_ || store_.is_shelving() || store_.is_retention_paused() || sealed.is_removing() ||
      store_.history().is_busy() || store_.shelf().is_removing()) {
    return;
  }
  if (store_.archived()) return delete_released();
  if (clear_shelf() || store_.is_resetting()) return;
  // Thinning comes first, as it may make room without deleting any history.
  if (is_past(retention_.unmarked, store_.disk_bytes() - store_.history().bytes(),
              [&](UnixNanos now) { return sealed.oldest_sealed_at(now); }) &&
      env_.now() >= retry_at_ && can_spare_oldest_segment()) {
    return thin_oldest();
  }
  delete_oldest();
}

void Retainer::delete_released() {
  if (!store_.joins_archive()) return;
  const Index released = store_.archived()->released();
  const Shelf::Stock& shelved = store_.shelf().segments();
  if (!shelved.empty() && shelved.front().last() <= released) {
    return store_.shelf().drop(shelved.front().last());
  }
  if (store_.is_resetting()) return;
  const HistoryFiles& history = store_.history();
  if (!history.empty() && history.extent().last <= released) return drop_oldest_history();
  const SealedSegment* oldest = store_.sealed_segments().find(store_.base().index + 1);
  if (oldest != nullptr && oldest->last() <= released && can_spare_oldest_segment()) {
    drop_oldest_segment();
  }
}

void Retainer::drop_oldest_history() {
  const Range oldest = store_.history().oldest();
  if (listener_.has_carried(oldest.first, oldest.last)) store_.history().drop_oldest();
}

bool Retainer::drop_oldest_segment() {
  const SealedSegment& oldest = *store_.sealed_segments().find(store_.base().index + 1);
  if (!listener_.has_carried(oldest.first(), oldest.last())) return false;
  store_.sealed_segments().drop_oldest();
  return true;
}

bool Retainer::clear_shelf() {
  Shelf& shelf = store_.shelf();
  if (shelf.segments().empty()) return false;
  const SealedSegments& sealed = store_.sealed_segments();
  if (const SealedSegment& newest = shelf.segments().back(); sealed.base().index < newest.first() &&
                                                             newest.last() <= sealed.last().index &&
                                                             sealed.damaged().empty()) {
    shelf.drop(newest.last());
    return true;
  }
  // The HistoryRepairer takes its marked entries, so that thinning it is only dropping it.
  const SealedSegment& oldest = shelf.segments().front();
  const HistoryFiles& history = store_.history();
  const auto age = [&](UnixNanos now) {
    return oldest.sealed_at().value_or(now) < now ? oldest.sealed_at()
                                                  : sealed.oldest_sealed_at(now);
  };
  const bool comes_first = history.empty() || oldest.first() <= history.oldest().last;
  const bool is_deleted = comes_first && is_past(retention_.all, store_.disk_bytes(), age);
  if (!is_deleted &&
      !(is_past(retention_.unmarked, store_.disk_bytes() - history.bytes(), age) &&
        history.holds({std::max(oldest.first(), history.dropped() + 1), oldest.last()}))) {
    return false;
  }
  if (is_deleted && history.empty()) store_.history().note_dropped(oldest.last());
  store_.sealed_segments().note_dropped(oldest.last());
  shelf.drop(oldest.last());
  return true;
}

bool Retainer::can_spare_oldest_segment() {
  const SealedSegment* oldest = store_.sealed_segments().find(store_.base().index + 1);
  if (oldest == nullptr || oldest->last() > store_.twice_covered() || env_.now() < next_look_) {
    return false;
  }
  const bool is_kept = std::ranges::any_of(kept_marks(*store_.checkpoints().latest()),
                                           [&](const Mark& mark) { return keeps(mark, *oldest); });
  if (is_kept) next_look_ = env_.now() + kLookPeriod;
  return !is_kept;
}

bool Retainer::keeps(const Mark& mark, const SealedSegment& segment) const {
  if (mark.key == std::numeric_limits<std::int64_t>::max()) return false;
  if (!mark.stream.empty() && mark.stream == carried_stream_ && listener_.can_carry()) return false;
  if (mark.stream.empty()) {
    const std::int64_t key = segment.summary ? segment.summary->loose_key() : 0;
    return key != 0 && key >= mark.key;
  }
  // What leads up to a marked entry goes with it, so only a later one can show that all is older.
  const SealedSegments& sealed = store_.sealed_segments();
  if (sealed.keys().seek({.first = segment.last() + 1,
                          .stream = mark.stream,
                          .first_key = std::numeric_limits<std::int64_t>::min(),
                          .last_key = mark.key})) {
    return false;
  }
  for (Index index = sealed.last().index + 1; index <= store_.committed(); ++index) {
    const Entry& entry = store_.entry(index);
    if (entry->stream() == mark.stream) return entry->key() > mark.key;
  }
  return true;
}

void Retainer::delete_oldest() {
  HistoryFiles& history = store_.history();
  const SealedSegments& sealed = store_.sealed_segments();
  const auto oldest = [&](UnixNanos now) {
    const std::optional<UnixNanos> thinned = history.oldest_sealed_at(now);
    return thinned ? thinned : sealed.oldest_sealed_at(now);
  };
  if (!is_past(retention_.all, store_.disk_bytes(), oldest)) return;
  if (!history.empty()) return drop_oldest_history();
  if (can_spare_oldest_segment() && drop_oldest_segment())
    history.note_dropped(sealed.base().index);
}

void Retainer::thin_oldest() {
  const HistoryFiles& history = store_.history();
  segment_ = *store_.sealed_segments().find(store_.base().index + 1);
  const Index done = std::max({segment_.name.after.index, skipped_, history.dropped(),
                               history.empty() ? 0 : history.extent().last});
  if (done < segment_.last()) {
    draft_ = std::make_shared<HistoryFiles::Draft>(done + 1);
    return read_more();
  }
  store_.sealed_segments().drop_oldest();
  env_.metrics().add("log_segments_thinned", 1);
}

void Retainer::read_more() {
  if (store_.base() != segment_.name.after) {
    draft_.reset();  // The log has been reset.
    return;
  }
  store_.sealed_segments().read(Selection::marked(draft_->range.last + 1, segment_.last()),
                                [this](SegmentRead read) { take(std::move(read)); });
}

void Retainer::take(SegmentRead read) {
  if (read.next == draft_->range.last + 1) {
    return draft_->pieces.empty() ? skip_damage(read) : store_draft();
  }
  skips_ = 0;
  unreadable_since_.reset();
  const UnixNanos sealed =
      store_.sealed_segments().sealed_at(segment_.last()).value_or(store_.clock().stamp());
  store_.history().add(draft_, std::move(read), sealed, [this] {
    draft_->range.last < segment_.last() ? read_more() : store_draft();
  });
}

/// Waiting for a repair could fill the disk, as there may be no peer with a whole copy. So a
/// damaged entry becomes a hole in the history, which any peer that has the entry can fill.
void Retainer::skip_damage(const SegmentRead& read) {
  draft_.reset();
  if (store_.base() != segment_.name.after) return;
  const bool is_missing = segment_.bytes == 0 && segment_.lost == EntrySet(segment_.name.entries());
  if (read.unreadable && !is_missing) {
    if (!unreadable_since_) {
      spdlog::warn("log: cannot read {}, so it is not thinned yet", segment_.name.text());
      unreadable_since_ = env_.now();
    }
    if (env_.now() < *unreadable_since_ + kUnreadablePatience) {
      retry_at_ = env_.now() + kRetryDelay;
      return;
    }
  }
  skipped_ = ++skips_ < kMaxSkips && !is_missing ? read.next : segment_.last();
  spdlog::warn("log: entries {} to {} are damaged, and are left out of the history", read.next,
               skipped_);
  if (skipped_ == segment_.last()) {
    skips_ = 0;
    unreadable_since_.reset();
  }
}

void Retainer::store_draft() {
  // This may use the disk's reserve, since it is what makes room.
  store_.history().store(draft_, 0, [this](const std::string& error) {
    draft_.reset();
    if (error.empty()) return poll();
    spdlog::warn("log: cannot thin {} yet: {}", segment_.name.text(), error);
    retry_at_ = env_.now() + kRetryDelay;
  });
}

}  // namespace comove::log
