#include "log/storage/shelf.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {

void Shelf::Leftover::mark_losses(const Folder& folder) {
  for (; !beyond_repair.empty(); beyond_repair.pop_back()) {
    const std::string name = beyond_repair.back().text();
    if (!std::ranges::binary_search(folder.disk().list(), name)) folder.disk().create(name)->sync();
  }
}

void Shelf::Leftover::store(const Folder& folder) {
  if (!committed.empty()) {
    const SegmentName name{after, position_of(*committed.back()), true};
    write_sealed_segment(folder, name, committed, "shelf.new", now);
    after = *name.last;
    committed.clear();
  }
  if (std::ranges::any_of(doubtful, [](const Entry& entry) { return !entry->barrier(); })) {
    set_aside(folder.disk(), SegmentName{after}.text(), encode_segment(folder, doubtful));
    doubtful.clear();
  }
}

Shelf::Shelf(Env& env, const Folder& folder, Lane& upkeep_lane)
    : env_(env), folder_(folder), upkeep_lane_(upkeep_lane), remover_(env, folder) {
  restock(take_stock(folder));
}

void Shelf::take_sealed(const Folder& folder) {
  for (const SegmentName& name : list_segments(folder.disk())) {
    if (!name.last) continue;
    folder.disk().rename(name.text(), SegmentName{name.after, name.last, true}.text());
    folder.disk().sync_names();
  }
}

Shelf::Stock Shelf::take_stock(const Folder& folder) {
  std::vector<SegmentName> names = list_shelved(folder.disk());
  // Of two that start together, the longer comes first.
  std::ranges::sort(names, {}, [](const SegmentName& name) {
    return std::pair(name.after.index, ~name.last->index);
  });
  Stock stock;
  for (const SegmentName& name : names) {
    if (name.last->index > std::max(name.after.index, stock.empty() ? 0 : stock.back().last())) {
      stock.push_back(inspect_segment(folder, name));
    }
  }
  return stock;
}

void Shelf::restock(Stock stock) {
  segments_ = std::move(stock);
  bytes_ = 0;
  damaged_.clear();
  entries_.clear();
  for (const SealedSegment& segment : segments_) count(segment);
}

void Shelf::count(const SealedSegment& segment) {
  bytes_ += segment.bytes;
  entries_ += segment.name.entries();
  if (segment.damaged) damaged_.insert(segment.last());
  if (!lane_) lane_ = env_.make_lane("log-shelf");
}

void Shelf::add(SealedSegment segment) {
  invariant(!intersects(entries_, segment.name.entries()), "a copy fills a gap in the shelf");
  count(segment);
  const auto next = std::ranges::lower_bound(segments_, segment.last(), {}, &SealedSegment::last);
  segments_.insert(next, std::move(segment));
}

void Shelf::note_lost(const SegmentName& name, std::optional<EntrySet> lost) {
  const Index last = name.last->index;
  if (!has(name) || !damaged_.contains(last)) return;
  std::ranges::lower_bound(segments_, last, {}, &SealedSegment::last)->lost = std::move(lost);
}

const SealedSegment* Shelf::seek(Index index) const {
  const auto found = std::ranges::lower_bound(segments_, index, {}, &SealedSegment::last);
  return found != segments_.end() ? &*found : nullptr;
}

const SealedSegment* Shelf::find(Index index) const {
  const SealedSegment* next = seek(index);
  return next != nullptr && next->first() <= index ? next : nullptr;
}

void Shelf::read(Selection selection, std::function<void(SegmentRead)> done) {
  const SealedSegment* segment = find(selection.first);
  invariant(segment != nullptr, "a read starts on the shelf");
  selection.last = std::min(selection.last, segment->last());
  auto read = std::make_shared<SegmentRead>();
  lane_->post(
      [this, read, name = segment->name, selection = std::move(selection)] {
        *read = read_segment(folder_, name, selection);
      },
      [this, read, name = segment->name, done = std::move(done)] {
        if (read->damaged && has(name) && damaged_.insert(name.last->index).second) {
          spdlog::warn("log: {} is damaged", name.text());
        }
        done(std::move(*read));
      });
}

bool Shelf::has(const SegmentName& name) const {
  const SealedSegment* segment = seek(name.last->index);
  return segment != nullptr && segment->name == name;
}

void Shelf::repaired(SealedSegment segment) {
  if (!has(segment.name)) return;
  SealedSegment& old =
      *std::ranges::lower_bound(segments_, segment.last(), {}, &SealedSegment::last);
  damaged_.erase(segment.last());
  bytes_ += segment.bytes - old.bytes;
  old = std::move(segment);
}

void Shelf::drop(Index index) {
  const auto segment = std::ranges::lower_bound(segments_, index, {}, &SealedSegment::last);
  invariant(segment != segments_.end(), "only a segment on the shelf is dropped");
  remover_.remove(upkeep_lane_, segment->name.text());
  bytes_ -= segment->bytes;
  damaged_.erase(segment->last());
  entries_ -= segment->name.entries();
  const auto next = segments_.erase(segment);
  if (next != segments_.end()) entries_ += next->name.entries();
  if (next != segments_.begin()) entries_ += std::prev(next)->name.entries();
}

}  // namespace comove::log
