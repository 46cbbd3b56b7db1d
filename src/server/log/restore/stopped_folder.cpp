#include "log/restore/stopped_folder.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "log/start_record.hpp"
#include "log/storage/abandoned.hpp"
#include "log/storage/checkpoints.hpp"
#include "log/storage/read_failure.hpp"
#include "log/storage/salvage.hpp"

namespace comove::log {
namespace {

wire::LogCheckpoint load_checkpoint(const Folder& folder) {
  wire::LogCheckpoint latest;
  for (const char* name : {kCheckpointFile, kSpareCheckpointFile}) {
    wire::LogCheckpoint each;
    if (folder.load(name, each) && each.index() > latest.index()) latest = std::move(each);
  }
  return latest;
}

Position find_end(const StoppedFolder& stopped) {
  Position end = stopped.tail.empty() ? kOrigin : position_of(*stopped.tail.back());
  for (const SegmentName& name : stopped.segments)
    end = std::max(end, name.last.value_or(name.after));
  const wire::LogCheckpoint& checkpoint = stopped.checkpoint;
  if (checkpoint.index() <= end.index) return end;
  return {std::max(checkpoint.term(), end.term), checkpoint.index()};
}

FileExtents find_extents(const StoppedFolder& stopped) {
  FileExtents files{.base = kOrigin.index};
  if (!stopped.segments.empty()) files.base = stopped.segments.front().after.index;
  if (!stopped.shelved.empty()) files.first_shelved = stopped.shelved.front().after.index + 1;
  for (const Range range : stopped.history) {
    const Range before = files.history.value_or(range);
    files.history = {std::min(before.first, range.first), std::max(before.last, range.last)};
  }
  return files;
}

}  // namespace

std::optional<std::string> find_cluster_id(Disk& disk) {
  constexpr std::size_t kMaxHeaderBytes = 1024;
  // The small files, which say most about the log, come last.
  const std::vector<std::string> names = disk.list();
  for (const std::string& name : names | std::views::reverse) {
    std::string start;
    if (!is_of_the_log(name)) continue;
    try_read(disk, [&] { start = disk.open(name)->read(0, kMaxHeaderBytes); });
    std::string_view bytes = start;
    if (wire::FileHeader header; take_block(bytes, header)) return header.cluster_id();
  }
  return {};
}

StoppedFolder::StoppedFolder(std::string its_name, Disk& disk, const Config& config)
    : name(std::move(its_name)),
      folder(disk, config.cluster_id),
      vote(load_vote(folder)),
      checkpoint(load_checkpoint(folder)),
      retained(load_start_record(folder)),
      segments(list_segments(disk)),
      shelved(list_shelved(disk)),
      history(list_history(disk)),
      aside(read_set_aside(disk)) {
  Membership members(config, vote.members);
  members.upgrade(checkpoint.losses().empty() ? 0 : checkpoint.index());
  if (members.holds_log()) roster = members.roster();
  std::erase_if(aside, [](const Entries& file) { return file.empty(); });
  for (const SegmentName& segment : segments) {
    if (!segment.last) std::ranges::move(read(segment), std::back_inserter(tail));
  }
  end = find_end(*this);

  const FileExtents files = find_extents(*this);
  owed += Stretch(first_owed(retained, files, members, config.retention) - 1, end.index);
  if (!segments.empty()) owed += Stretch(files.base, end.index);
  for (const SegmentName& segment : shelved) owed += segment.entries();
  if (files.history) {
    owed_history += Stretch(files.history->first - 1, std::max(files.history->last, files.base));
    for (const auto& gap : retained.gaps()) owed_history -= Stretch(gap.first() - 1, gap.last());
  }
}

Entries StoppedFolder::read(const SegmentName& segment) const {
  const auto file = folder.disk().open(segment.text());
  file->forget_cache();
  std::string content;
  if (!try_read(folder.disk(), [&] { content = file->read(0, file->size()); })) {
    content = read_around_bad_sectors(*file);
  }
  std::string_view blocks = content;
  folder.take_header(blocks, segment.text());
  Entries entries = find_entries(blocks, segment.after);
  if (segment.last) {
    std::erase_if(entries, [&](const Entry& it) { return it->index() > segment.last->index; });
  }
  return entries;
}

}  // namespace comove::log
