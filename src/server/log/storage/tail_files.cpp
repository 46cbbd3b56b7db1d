#include "log/storage/tail_files.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

/// If an earlier process died after a failed sync, its last batch reads back but is not on disk,
/// and no later sync would put it there.
void rewrite_last_batch(File& file, const std::vector<std::uint64_t>& offsets) {
  const std::uint64_t last_entry = offsets[offsets.size() - 2];
  const std::uint64_t begin = last_entry - std::min(last_entry, TailFiles::kMaxBatchBytes);
  file.write(begin, file.read(begin, offsets.back() - begin));
}

}  // namespace

TailFiles::TailFiles(const Folder& folder, std::uint64_t segment_bytes)
    : folder_(folder), segment_bytes_(segment_bytes) {}

Entries TailFiles::recover(Position after, const std::vector<SegmentName>& names) {
  Entries entries;
  for (const SegmentName& name : names) {
    auto file = folder_.disk().open(name.text());
    Scan scan = scan_segment(folder_, *file, name);
    if (name.after != after) {
      spdlog::warn("log: discarding {}, which does not continue the log", name.text());
      remove_file(folder_.disk(), name.text());
      continue;
    }
    if (const std::uint64_t excess =
            file->size() - (scan.offsets.empty() ? 0 : scan.offsets.back());
        excess > 0) {
      spdlog::warn("log: discarding {} torn or damaged bytes at the end of {}", excess,
                   name.text());
    }
    if (scan.entries.empty()) {
      // Kept, as its name may be the only record of where the log stands. Written anew, as its
      // header may be damaged or may have failed to sync.
      start(after);
      continue;
    }
    rewrite_last_batch(*file, scan.offsets);
    trim(open_.emplace_back(Open{after, std::move(file), std::move(scan.offsets), true}));
    after = position_of(*scan.entries.back());
    entries.insert(entries.end(), scan.entries.begin(), scan.entries.end());
  }
  return entries;
}

void TailFiles::cut(Position keep) {
  while (!open_.empty() && open_.back().after.index > keep.index) {
    remove_file(folder_.disk(), SegmentName{open_.back().after}.text());
    open_.pop_back();
  }
  if (open_.empty()) {
    start(keep);
  }
  Open& last = open_.back();
  if (const std::size_t kept = keep.index - last.after.index + 1; kept < last.offsets.size()) {
    last.offsets.resize(kept);
    last.ragged = true;
  }
  // Synced before anything is written over it: old entries must never reappear after new ones.
  trim(last);
}

void TailFiles::append(Position after, const Entries& entries) {
  std::string blocks;
  std::vector<std::uint64_t> ends;
  for (const Entry& entry : entries) {
    if (open_.back().offsets.back() + blocks.size() >= segment_bytes_) {
      write(std::exchange(blocks, {}), std::exchange(ends, {}));
      roll(after);
    }
    put_block(blocks, *entry);
    ends.push_back(open_.back().offsets.back() + blocks.size());
    after = position_of(*entry);
  }
  write(blocks, ends);
}

void TailFiles::roll(Position last) {
  if (open_.back().after != last) {
    start(last);
  }
}

void TailFiles::reset(Position base) {
  open_.clear();
  // In this order, a crash at any point leaves a log without holes.
  std::vector<SegmentName> names = list_segments(folder_.disk());
  const auto open = std::ranges::stable_partition(
      names, [](const SegmentName& name) { return name.last.has_value(); });
  std::ranges::reverse(open);
  std::ranges::rotate(names, open.begin());
  for (const SegmentName& name : names) {
    folder_.disk().remove(name.text());
    folder_.disk().sync_names();
  }
  start(base);
}

std::optional<SegmentName> TailFiles::release(Index limit) {
  if (open_.size() < 2 || open_[1].after.index > limit) {
    return {};
  }
  const SegmentName name{open_[0].after, open_[1].after};
  open_.pop_front();
  return name;
}

std::uint64_t TailFiles::bytes() const {
  std::uint64_t total = 0;
  for (const Open& open : open_) {
    total += open.offsets.back();
  }
  return total;
}

void TailFiles::start(Position after) {
  auto file = folder_.disk().create(SegmentName{after}.text());
  file->write(0, folder_.header());
  file->sync();
  folder_.disk().sync_names();
  open_.push_back({after, std::move(file), {folder_.header().size()}});
}

void TailFiles::write(const std::string& blocks, const std::vector<std::uint64_t>& ends) {
  if (blocks.empty()) {
    return;
  }
  Open& last = open_.back();
  try {
    last.file->write(last.offsets.back(), blocks);
    last.file->sync();
  } catch (const Error&) {
    // The kernel may go on showing bytes that it has given up writing. Take them away at once, so
    // that a restart does not mistake them for stored entries.
    last.ragged = true;
    trim(last);
    throw;
  }
  last.offsets.insert(last.offsets.end(), ends.begin(), ends.end());
}

void TailFiles::trim(Open& open) {
  if (open.ragged) {
    open.file->truncate(open.offsets.back());
    open.file->sync();
    open.ragged = false;
  }
}

}  // namespace comove::log
