#include "log/storage/tail_files.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "log/storage/read_failure.hpp"
#include "log/storage/salvage.hpp"

namespace comove::log {
namespace {

/// If an earlier process died after a failed sync, its last batch reads back but is not on disk,
/// and no later sync would put it there.
void rewrite_last_batch(File& file, std::string_view content,
                        const std::vector<std::uint64_t>& offsets) {
  const std::uint64_t last_entry = offsets[offsets.size() - 2];
  const std::uint64_t begin = last_entry - std::min(last_entry, TailFiles::kMaxBatchBytes);
  file.write(begin, content.substr(begin, offsets.back() - begin));
}

}  // namespace

TailFiles::TailFiles(const Folder& folder, std::uint64_t segment_bytes)
    : folder_(folder), segment_bytes_(segment_bytes) {}

Entries TailFiles::recover(Position after, const std::vector<SegmentName>& names,
                           bool is_only_copy) {
  Entries entries;
  for (const SegmentName& name : names) {
    if (name.after != after) {
      inspect_file(folder_, name.text());  // Refuses another cluster's.
      spdlog::warn("log: {} does not continue the log", name.text());
      set_aside(folder_.disk(), name.text());
      was_damaged_ = true;
      continue;
    }
    const Entries more = recover_file(after, is_only_copy);
    if (!more.empty()) after = position_of(*more.back());
    entries.insert(entries.end(), more.begin(), more.end());
  }
  return entries;
}

Entries TailFiles::recover_file(Position after, bool is_only_copy) {
  const SegmentName name{after};
  auto file = folder_.disk().open(name.text());
  std::string content;
  const auto read = [&] { content = file->read(0, file->size()); };
  // Even a bad sector may read again, so the only copy is not given up for one.
  if (is_only_copy) read();
  const bool has_bad_sector = !is_only_copy && !try_read(folder_.disk(), read);
  if (has_bad_sector) content = read_around_bad_sectors(*file);
  Scan scan = scan_segment(folder_, content, name);
  const std::string_view rest =
      std::string_view(content).substr(scan.offsets.empty() ? 0 : scan.offsets.back());
  if (!rest.empty())
    spdlog::warn("log: the last {} bytes of {} are torn or damaged", rest.size(), name.text());
  const Entries found =
      find_entries(rest, scan.entries.empty() ? after : position_of(*scan.entries.back()));
  if (!found.empty()) stranded_ = found;
  const bool is_damaged = has_bad_sector || !found.empty();
  was_damaged_ = was_damaged_ || is_damaged;
  if (has_bad_sector) {
    remains_.emplace_back(name.text(), std::nullopt);
  } else if (is_damaged && !rest.empty()) {
    remains_.emplace_back(name.text(), rest);
  }

  const bool has_bad_header = scan.offsets.empty() && !content.empty();
  if (scan.offsets.empty()) scan.offsets = {folder_.header().size()};
  Open& open = open_.emplace_back(Open{after, std::move(file), std::move(scan.offsets), true});
  if (is_damaged || has_bad_header) {
    open.unsound = true;
  } else if (scan.entries.empty()) {
    // Kept, as its name may be the only record of where the log stands. Its header is written
    // anew, as it may have failed to sync.
    try {
      open.file->write(0, folder_.header());
      trim(open);
    } catch (const Error&) {
      open.unsound = true;
    }
  }
  if (!scan.entries.empty()) {
    rewrite_last_batch(*open.file, content, open.offsets);
    is_damaged ? open.file->sync() : trim(open);
  }
  return std::move(scan.entries);
}

std::optional<Position> TailFiles::mends_after() const {
  if (std::ranges::none_of(open_, &Open::unsound)) return {};
  return open_.front().after;
}

void TailFiles::cut(Position keep, const Entries& held) {
  set_remains_aside();
  while (!open_.empty() && open_.back().after.index > keep.index) {
    remove_file(folder_.disk(), SegmentName{open_.back().after}.text());
    open_.pop_back();
  }
  if (open_.empty()) {
    start(keep);
  }
  for (std::size_t i = 0; i < open_.size(); ++i) {
    if (!open_[i].unsound) continue;
    const auto at = [&](Position p) { return held.begin() + (p.index - open_[0].after.index); };
    mend(open_[i], {at(open_[i].after), at(i + 1 < open_.size() ? open_[i + 1].after : keep)});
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
  check();  // A write would hide that a file has been cut short.
  std::string blocks;
  // Growing it would copy every entry once more.
  std::size_t bytes = 0;
  for (const Entry& entry : entries) bytes += weight(*entry);
  blocks.reserve(bytes);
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
  check();
}

void TailFiles::roll(Position last) {
  if (open_.back().after != last) {
    start(last);
  }
}

void TailFiles::reset(Position base) {
  set_remains_aside();
  open_.clear();
  // In this order, a crash at any point leaves a log without holes.
  const std::vector<SegmentName> names = list_segments(folder_.disk());
  for (auto name = names.rbegin(); name != names.rend(); ++name) {
    if (name->last) continue;
    folder_.disk().remove(name->text());
    folder_.disk().sync_names();
  }
  start(base);
}

std::optional<SegmentName> TailFiles::release(Index limit) {
  if (open_.size() < 2 || open_[1].after.index > limit || open_[0].unsound) {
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

void TailFiles::set_remains_aside() {
  for (; !remains_.empty(); remains_.pop_back()) {
    const auto& [name, part] = remains_.back();
    if (part) {
      set_aside(folder_.disk(), name, *part);
    } else if (open_if_there(folder_.disk(), name)) {
      set_aside(folder_.disk(), name);
    }
  }
}

void TailFiles::mend(Open& open, const Entries& entries) {
  const SegmentName name{open.after};
  write_open_segment(folder_, name, entries, "tail.new");
  open = {open.after, folder_.disk().open(name.text()), {folder_.header().size()}};
  for (const Entry& entry : entries) {
    open.offsets.push_back(open.offsets.back() + block_bytes(*entry));
  }
}

void TailFiles::check() {
  for (Open& open : open_) {
    if (open.file->is_in_place() && open.file->size() >= open.offsets.back()) continue;
    open.unsound = true;
    throw Error("{} has been removed, replaced or cut short", SegmentName{open.after}.text());
  }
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
