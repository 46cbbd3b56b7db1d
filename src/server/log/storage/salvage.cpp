#include "log/storage/salvage.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "log/storage/segment.hpp"
#include "wire/era.hpp"

namespace comove::log {
namespace {

constexpr std::size_t kSectorBytes = 512;
/// A failing read is slow, so most of a file is taken in long ones.
constexpr std::size_t kStretchBytes = 256 << 10;
/// Each change of leader adds one, and older ones are forgotten.
constexpr int kMaxTermEnds = 1024;

/// False if the system would not read that part.
bool read_into(std::string& content, File& file, std::uint64_t offset, std::size_t bytes) {
  try {
    const std::string part = file.read(offset, bytes);
    content.replace(offset, part.size(), part);
    return true;
  } catch (const Error&) {
    return false;
  }
}

/// Whether the block at the front of `bytes` begins as an entry from `first` to `last` does. This
/// spares nearly every checksum, each of which could cover the rest of the file.
bool looks_like_entry(std::string_view bytes, Index first, Index last) {
  constexpr std::uint32_t kIndexTag = wire::LogEntry::kIndexFieldNumber << 3;
  constexpr std::uint32_t kTermTag = wire::LogEntry::kTermFieldNumber << 3;
  if (bytes.size() <= kPrefixBytes || bytes[kPrefixBytes] != char{kIndexTag}) return false;
  const std::string_view head = bytes.substr(kPrefixBytes + 1, 16);
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(head.data()),
                                               static_cast<int>(head.size()));
  std::uint64_t index = 0;
  return input.ReadVarint64(&index) && first <= index && index <= last &&
         input.ReadTag() == kTermTag;
}

}  // namespace

std::vector<Entries> read_set_aside(Disk& disk) {
  std::vector<Entries> files;
  for (const std::string& name : disk.list()) {
    if (!name.starts_with("aside-") || !name.ends_with("-open")) continue;
    try {
      files.push_back(find_entries(read_around_bad_sectors(*disk.open(name))));
    } catch (const Error& error) {
      spdlog::warn("log: cannot read {}: {}", name, error.what());
    }
  }
  return files;
}

std::set<Position> find_ends(const std::vector<Entries>& files) {
  std::set<Position> ends;
  for (const Entries& file : files) {
    const auto last =
        std::find_if(file.rbegin(), file.rend(), [](const Entry& it) { return !it->barrier(); });
    if (last != file.rend()) ends.insert(position_of(**last));
  }
  return ends;
}

void cut_segments(const Folder& folder, Index end) {
  Disk& disk = folder.disk();
  const std::vector<SegmentName> names = list_segments(disk);
  // In this order, a crash at any point leaves a log without new holes.
  for (const SegmentName& name : names | std::views::reverse) {
    if (name.after.index > end) {
      set_aside(disk, name.text());
    } else if (name.last && name.last->index > end) {
      const SegmentName open{name.after};
      const std::string content = read_around_bad_sectors(*disk.open(name.text()));
      Entries kept = scan_segment(folder, content, name).entries;
      std::erase_if(kept, [&](const Entry& entry) { return entry->index() > end; });
      write_open_segment(folder, open, kept, "tail.new");
      // Under that name, what is sound beyond any earlier damage is found again.
      move_aside(disk, name.text(), open.text());
    }
  }
}

std::string read_around_bad_sectors(File& file) {
  std::string content(file.size(), '\0');
  for (std::uint64_t at = 0; at < content.size(); at += kStretchBytes) {
    if (read_into(content, file, at, kStretchBytes)) continue;
    for (std::uint64_t sector = at; sector < at + kStretchBytes && sector < content.size();
         sector += kSectorBytes) {
      read_into(content, file, sector, kSectorBytes);
    }
  }
  return content;
}

Entries find_entries(std::string_view bytes, std::optional<Position> after) {
  Entries found;
  for (std::size_t skipped = 0; !bytes.empty();) {
    const Index first = after.value_or(kOrigin).index + 1;
    wire::LogEntry entry;
    if (looks_like_entry(bytes, first, after ? first + skipped / kPrefixBytes : ~Index{0}) &&
        take_block(bytes, entry)) {
      after = position_of(entry);
      found.push_back(share(std::move(entry)));
      skipped = 0;
    } else {
      bytes.remove_prefix(1);
      ++skipped;
    }
  }
  return found;
}

void KnownEntries::add(Position position) {
  Index& last = last_by_term[position.term];
  last = std::max(last, position.index);
}

bool KnownEntries::has(const wire::LogEntry& entry) const {
  const auto last = last_by_term.find(entry.term());
  return last != last_by_term.end() && entry.index() <= last->second;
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

Entries find_stranded(std::vector<Entries> files, Position after, Position end, Term term,
                      KnownEntries known) {
  known.add(end);
  std::map<Index, Entry> kept;
  const auto keep_from = [&](const Entries& file) {
    Position previous;
    for (const Entry& entry : file) {
      const bool goes_on = entry->term() == end.term || previous == end;
      previous = position_of(*entry);
      if (goes_on && previous > end) known.add(end = previous);
    }
    const auto is_known = [&](const Entry& entry) { return known.has(*entry); };
    for (auto it = std::find_if(file.rbegin(), file.rend(), is_known); it != file.rend(); ++it) {
      known.add(position_of(**it));
      kept.emplace((*it)->index(), *it);
    }
  };
  // What one file shows may vouch for another.
  for (std::size_t before = ~std::size_t{0}; std::exchange(before, kept.size()) != kept.size();) {
    std::ranges::for_each(files, keep_from);
  }
  Entries entries;
  for (auto it = kept.upper_bound(after.index); it != kept.end(); ++it) {
    entries.push_back(it->second);
  }
  const wire::Era era = wire::era_of(std::max(term, end.term));
  Entries further;
  for (Entries& file : files) {
    // One that directly followed `end` would pass for going on from it.
    std::erase_if(file, [&](const Entry& entry) {
      return entry->index() <= end.index + 1 || entry->term() < end.term ||
             wire::era_of(entry->term()) > era;
    });
    if (file.empty()) continue;
    if (further.empty() || position_of(*file.back()) > position_of(*further.back())) further = file;
  }
  entries.insert(entries.end(), further.begin(), further.end());
  return entries;
}

void add_losses(Entries& entries, Position after, Position last, Index checkpoint) {
  if (last.index <= after.index) return;
  spdlog::error("log: entries {} to {} are lost; those that follow are kept", after.index + 1,
                last.index);
  for (Index index = after.index + 1; index <= last.index; ++index) {
    entries.push_back(make_loss({index == last.index ? last.term : after.term, index}, checkpoint));
  }
}

}  // namespace comove::log
