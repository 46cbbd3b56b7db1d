#include "log/storage/sealed_segments.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

SealedSegments::SealedSegments(Env& env, const Folder& folder,
                               const std::vector<SegmentName>& names)
    : env_(env),
      folder_(folder),
      base_(names.empty() ? kOrigin : names.front().after),
      remover_(env, folder),
      read_lane_(env.make_lane("log-read")),
      upkeep_lane_(env.make_lane("log-upkeep")) {
  for (const SegmentName& name : names) {
    if (!name.last) {
      continue;
    }
    note_missing(name.after);
    if (name.after != last() || name.last->index <= name.after.index) {
      throw Error("data file {} overlaps the segment before it: remove the one that was copied in",
                  name.text());
    }
    add(inspect_segment(folder_, name));
  }
}

void SealedSegments::note_missing(Position end) {
  if (end.index <= last().index) return;
  const SegmentName name{last(), end};
  add({.name = name, .damaged = true, .lost = EntrySet(name.entries())});
}

void SealedSegments::note_lost(const SegmentName& name, std::optional<EntrySet> lost) {
  SealedSegment* segment = find(name);
  if (segment != nullptr && damaged_.contains(segment->last())) segment->lost = std::move(lost);
}

void SealedSegments::note_unrepaired(Index last) {
  if (damaged_.contains(last)) unrepaired_.insert(last);
}

const SealedSegment* SealedSegments::find(Index index) const {
  const auto found = std::ranges::lower_bound(segments_, index, {}, &SealedSegment::last);
  return found != segments_.end() && found->first() <= index ? &*found : nullptr;
}

SealedSegment* SealedSegments::find(const SegmentName& name) {
  const auto found =
      std::ranges::lower_bound(segments_, name.last->index, {}, &SealedSegment::last);
  return found != segments_.end() && found->name == name ? &*found : nullptr;
}

void SealedSegments::read(Selection selection, std::function<void(SegmentRead)> done) {
  const SealedSegment* segment = find(selection.first);
  invariant(segment != nullptr, "a read starts inside the sealed segments");
  selection.last = std::min(selection.last, segment->last());
  auto read = std::make_shared<SegmentRead>();
  read_lane_->post(
      [this, read, name = segment->name, selection = std::move(selection)] {
        *read = read_segment(folder_, name, selection);
      },
      [this, read, name = segment->name, done = std::move(done)] {
        if (read->damaged && find(name) != nullptr && damaged_.insert(name.last->index).second) {
          spdlog::warn("log: {} is damaged", name.text());
        }
        done(std::move(*read));
      });
}

void SealedSegments::seal(const SegmentName& name, Entries entries, UnixNanos now) {
  sealing_ = std::make_shared<Sealing>(Sealing{name, std::move(entries), now});
  try_seal();
}

SealedSegment SealedSegments::write_seal(const Sealing& sealing) const {
  const TableBuilder table(folder_, sealing.entries);
  const SegmentName open{sealing.name.after};
  // It may have been removed or cut short since its last entry was written.
  if (inspect_file(folder_, open.text()).bytes < table.end()) {
    write_open_segment(folder_, open, sealing.entries, "seal.new");
  }
  SealedSegment sealed = table.seal(*folder_.disk().open(open.text()), sealing.name, sealing.time);
  folder_.disk().rename(open.text(), sealing.name.text());
  return sealed;
}

void SealedSegments::try_seal() {
  const auto work = [this, sealing = sealing_] {
    if (!sealing->sealed) sealing->sealed = write_seal(*sealing);
    folder_.disk().sync_names();
  };
  attempt(*upkeep_lane_, work, [this, sealing = sealing_](const std::string& error) {
    if (sealing != sealing_) {
      return;
    }
    if (error.empty()) {
      seal_error_.clear();
      add(*std::exchange(sealing_, nullptr)->sealed);
      return;
    }
    const std::string reason = fmt::format("cannot seal {}: {}", sealing->name.text(), error);
    if (std::exchange(seal_error_, reason) != reason) spdlog::error("log: {}", reason);
    seal_retry_ = env_.after(kRetryDelay, [this] { try_seal(); });
  });
}

std::optional<UnixNanos> SealedSegments::sealed_at(Index index) const {
  const SealedSegment* segment = find(index);
  return segment != nullptr ? segment->sealed_at() : std::nullopt;
}

std::optional<UnixNanos> SealedSegments::oldest_sealed_at(UnixNanos now) const {
  const auto dated = std::ranges::find_if(
      segments_, [now](const SealedSegment& s) { return s.sealed_at().value_or(now) < now; });
  return dated == segments_.end() ? std::nullopt : dated->sealed_at();
}

void SealedSegments::drop_oldest() {
  invariant(!segments_.empty(), "only a sealed segment is dropped");
  const SegmentName name = segments_.front().name;
  dropped_to_ = base_ = *name.last;
  first_owed_ = base_.index + 1;
  discount(segments_.front());
  segments_.pop_front();
  if (on_drop) on_drop();
  remover_.remove(*upkeep_lane_, name.text());
}

void SealedSegments::note_dropped(Index last) {
  first_owed_ = std::max(first_owed(), last + 1);
  if (on_drop) on_drop();
}

void SealedSegments::forget(Position base, Index first_owed, std::function<void()> done) {
  first_owed_ = std::max(this->first_owed(), first_owed);
  base_ = base;
  segments_.clear();
  keys_ = {};
  damaged_.clear();
  unrepaired_.clear();
  seal_error_.clear();
  bytes_ = 0;
  sealing_.reset();
  seal_retry_.reset();
  if (on_drop) on_drop();
  upkeep_lane_->post([] {}, std::move(done));
}

void SealedSegments::repaired(SealedSegment segment) {
  if (SealedSegment* old = find(segment.name)) {
    discount(*old);
    *old = std::move(segment);
    count(*old);
  }
}

void SealedSegments::prepend(SealedSegment segment) {
  if (segment.name.last != base_) return;
  base_ = segment.name.after;
  first_owed_ = first_owed();
  count(segment);
  segments_.push_front(std::move(segment));
}

void SealedSegments::add(SealedSegment segment) {
  if (segment.damaged) {
    spdlog::warn("log: {} is damaged or missing", segment.name.text());
  }
  count(segment);
  bytes_taken_ += segment.bytes;
  segments_.push_back(std::move(segment));
}

void SealedSegments::count(const SealedSegment& segment) {
  bytes_ += segment.bytes;
  keys_.add(segment);
  if (segment.damaged) damaged_.insert(segment.last());
}

void SealedSegments::discount(const SealedSegment& segment) {
  bytes_ -= segment.bytes;
  keys_.remove(segment);
  damaged_.erase(segment.last());
  unrepaired_.erase(segment.last());
}

}  // namespace comove::log
