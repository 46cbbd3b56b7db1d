#include "log/storage/archive.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

Archive::Archive(Env& env, const Folder& folder, const std::vector<SegmentName>& names)
    : env_(env),
      folder_(folder),
      base_(names.empty() ? kOrigin : names.front().after),
      read_lane_(env.make_lane("log-read")),
      upkeep_lane_(env.make_lane("log-upkeep")) {
  for (const SegmentName& name : names) {
    if (!name.last) {
      continue;
    }
    if (name.after.index > last().index) {
      add({.name = {last(), name.after}, .damaged = true});
    }
    if (name.after != last() || name.last->index <= name.after.index) {
      throw Error("data file {} overlaps the segment before it: remove the one that was copied in",
                  name.text());
    }
    add(inspect_segment(folder_, name));
  }
}

const SealedSegment* Archive::find(Index index) const {
  const auto found = std::ranges::lower_bound(segments_, index, {}, &SealedSegment::last);
  return found != segments_.end() && found->first() <= index ? &*found : nullptr;
}

SealedSegment* Archive::find(const SegmentName& name) {
  const auto found =
      std::ranges::lower_bound(segments_, name.last->index, {}, &SealedSegment::last);
  return found != segments_.end() && found->name == name ? &*found : nullptr;
}

void Archive::read(Selection selection, std::function<void(SegmentRead)> done) {
  const SealedSegment* segment = find(selection.first);
  invariant(segment != nullptr, "a read starts inside the archive");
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

void Archive::seal(const SegmentName& name, Entries entries) {
  sealing_ = std::make_shared<Sealing>(Sealing{name, std::move(entries)});
  try_seal();
}

void Archive::try_seal() {
  const auto work = [this, sealing = sealing_, now = env_.wall_clock()] {
    if (!sealing->sealed) {
      TableBuilder table(folder_);
      for (const Entry& entry : sealing->entries) {
        table.add(*entry);
      }
      const std::string open_name = SegmentName{sealing->name.after}.text();
      SealedSegment sealed = table.seal(*folder_.disk().open(open_name), sealing->name, now);
      folder_.disk().rename(open_name, sealing->name.text());
      sealing->sealed = std::move(sealed);
    }
    folder_.disk().sync_names();
  };
  attempt(*upkeep_lane_, work, [this, sealing = sealing_](const std::string& error) {
    if (sealing != sealing_) {
      return;
    }
    if (error.empty()) {
      add(*std::exchange(sealing_, nullptr)->sealed);
      return;
    }
    spdlog::warn("log: cannot seal {} yet: {}", sealing->name.text(), error);
    seal_retry_ = env_.after(kRetryDelay, [this] { try_seal(); });
  });
}

std::optional<UnixNanos> Archive::sealed_at(Index index) const {
  const SealedSegment* segment = find(index);
  if (segment == nullptr || !segment->summary) return {};
  return to_time(segment->summary->sealed_ns());
}

std::optional<UnixNanos> Archive::oldest_sealed_at() const {
  const auto dated = std::ranges::find_if(segments_, [](const auto& s) { return !!s.summary; });
  return dated == segments_.end() ? std::nullopt : sealed_at(dated->last());
}

void Archive::drop_oldest() {
  invariant(!segments_.empty() && !removing_, "segments are removed one at a time");
  const SegmentName name = segments_.front().name;
  base_ = *name.last;
  discount(segments_.front());
  segments_.pop_front();
  removing_ = true;
  try_remove(name);
}

void Archive::try_remove(const SegmentName& name) {
  attempt(
      *upkeep_lane_, [this, name] { remove_file(folder_.disk(), name.text()); },
      [this, name](const std::string& error) {
        removing_ = !error.empty();
        if (removing_) {
          spdlog::warn("log: cannot remove {} yet: {}", name.text(), error);
          remove_retry_ = env_.after(kRetryDelay, [this, name] { try_remove(name); });
        }
      });
}

void Archive::forget(Position base, std::function<void()> done) {
  base_ = base;
  segments_.clear();
  keys_ = {};
  damaged_.clear();
  bytes_ = 0;
  sealing_.reset();
  seal_retry_.reset();
  upkeep_lane_->post([] {}, std::move(done));
}

void Archive::repaired(SealedSegment segment) {
  if (SealedSegment* old = find(segment.name)) {
    discount(*old);
    *old = std::move(segment);
    count(*old);
  }
}

void Archive::prepend(SealedSegment segment) {
  if (segment.name.last != base_) return;
  base_ = segment.name.after;
  count(segment);
  segments_.push_front(std::move(segment));
}

void Archive::add(SealedSegment segment) {
  if (segment.damaged) {
    spdlog::warn("log: {} is damaged or missing", segment.name.text());
  }
  count(segment);
  segments_.push_back(std::move(segment));
}

void Archive::count(const SealedSegment& segment) {
  bytes_ += segment.bytes;
  keys_.add(segment);
  if (segment.damaged) damaged_.insert(segment.last());
}

void Archive::discount(const SealedSegment& segment) {
  bytes_ -= segment.bytes;
  keys_.remove(segment);
  damaged_.erase(segment.last());
}

}  // namespace comove::log
