#include "log/storage/segment.hpp"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "log/storage/read_failure.hpp"

namespace comove::log {
namespace {

constexpr std::string_view kPrefix = "segment";
constexpr std::string_view kShelvedPrefix = "earlier";

/// Reads the selected entries of a segment whose table is sound.
class TableReader {
 public:
  TableReader(File& file, const wire::SegmentTable& table, Index first, SegmentRead& read)
      : file_(file), first_(first), offsets_{table.first_offset()}, read_(read) {
    std::inclusive_scan(table.block_bytes().begin(), table.block_bytes().end(),
                        std::back_inserter(offsets_), std::plus<>{}, table.first_offset());
  }

  std::uint64_t bytes(Index first, Index last) const {
    return offsets_[last + 1 - first_] - offsets_[first - first_];
  }

  /// False on meeting damage.
  bool take(Index first, Index last) {
    const std::string content = file_.read(offsets_[first - first_], bytes(first, last));
    std::string_view rest = content;
    for (read_.next = first; read_.next <= last; ++read_.next) {
      wire::LogEntry entry;
      if (!take_block(rest, entry) || entry.index() != read_.next) {
        read_.damaged = true;
        return false;
      }
      read_.entries.push_back(share(std::move(entry)));
    }
    return true;
  }

 private:
  File& file_;
  Index first_;
  std::vector<std::uint64_t> offsets_;
  SegmentRead& read_;
};

bool load_table_of(const SegmentName& name, File& file, wire::SegmentTable& table) {
  return load_table(file, table) &&
         std::cmp_equal(table.block_bytes_size(), name.last->index - name.after.index);
}

void read_range(TableReader& reader, const Selection& selection) {
  Index last = selection.first;
  while (last < selection.last && reader.bytes(selection.first, last) < selection.max_bytes) {
    ++last;
  }
  reader.take(selection.first, last);
}

/// The indexes of the marked entries that `selection` wants, in order.
std::vector<Index> find_marked(const wire::SegmentTable& table, const Selection& selection) {
  const bool any_stream = selection.stream.empty();
  std::vector<Index> found;
  for (const auto& stream : table.streams()) {
    if (!any_stream && stream.name() != selection.stream) continue;
    for (int i = 0; i < stream.indexes_size(); ++i) {
      const Index index = stream.indexes(i);
      if (selection.first <= index && index <= selection.last &&
          (any_stream || selection.has_key(stream.keys(i)))) {
        found.push_back(index);
      }
    }
  }
  std::ranges::sort(found);
  return found;
}

/// False if it stopped before the end of the selection.
bool read_marked(TableReader& reader, const wire::SegmentTable& table, const Selection& selection) {
  std::uint64_t bytes = 0;
  for (const Index index : find_marked(table, selection)) {
    bytes += reader.bytes(index, index);
    if (!reader.take(index, index) || bytes >= selection.max_bytes) {
      return false;
    }
  }
  return true;
}

void read_without_table(const Scan& scan, const Selection& selection, SegmentRead& read) {
  std::size_t bytes = 0;
  for (const Entry& entry : scan.entries) {
    if (entry->index() != read.next || read.next > selection.last || bytes >= selection.max_bytes) {
      continue;
    }
    ++read.next;
    if (selection.wants(*entry)) {
      bytes += weight(*entry);
      read.entries.push_back(entry);
    }
  }
}

/// Leaves the file unsynced.
std::unique_ptr<File> write_draft(const Folder& folder, const std::string& draft,
                                  const Entries& entries) {
  const std::string blocks = encode_segment(folder, entries);
  auto file = folder.disk().create(draft);
  folder.require_room(blocks.size());
  file->write(0, blocks);
  return file;
}

}  // namespace

std::optional<SegmentName> SegmentName::parse(const std::string& text) {
  SegmentName name{};
  Position last{};
  // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion): the name is written back below.
  if (std::sscanf(text.c_str(), "segment-%19" SCNu64 ".%19" SCNu64 "-%19" SCNu64 ".%19" SCNu64,
                  &name.after.index, &name.after.term, &last.index, &last.term) == 4) {
    name.last = last;
  }
  return name.text() == text ? std::optional(name) : std::nullopt;
}

std::string SegmentName::text() const {
  const std::string end = last ? fmt::format("{:016}.{}", last->index, last->term) : "open";
  return fmt::format("{}-{:016}.{}-{}", is_shelved ? kShelvedPrefix : kPrefix, after.index,
                     after.term, end);
}

std::vector<SegmentName> list_segments(Disk& disk) {
  std::vector<SegmentName> names;
  for (const std::string& text : disk.list()) {
    if (const auto name = SegmentName::parse(text)) {
      names.push_back(*name);
    }
  }
  return names;
}

std::vector<SegmentName> list_shelved(Disk& disk) {
  std::vector<SegmentName> names;
  for (std::string& text : disk.list()) {
    if (!text.starts_with(kShelvedPrefix)) continue;
    const auto name = SegmentName::parse(text.replace(0, kShelvedPrefix.size(), kPrefix));
    if (name && name->last) names.push_back({name->after, name->last, true});
  }
  return names;
}

std::string encode_segment(const Folder& folder, const Entries& entries) {
  std::string blocks = folder.header();
  for (const Entry& entry : entries) put_block(blocks, *entry);
  return blocks;
}

void write_open_segment(const Folder& folder, const SegmentName& name, const Entries& entries,
                        const std::string& draft) {
  write_draft(folder, draft, entries)->sync();
  folder.disk().rename(draft, name.text());
  folder.disk().sync_names();
}

void write_sealed_segment(const Folder& folder, const SegmentName& name, const Entries& entries,
                          const std::string& draft, UnixNanos now) {
  TableBuilder(folder, entries).seal(*write_draft(folder, draft, entries), name, now);
  folder.disk().rename(draft, name.text());
  folder.disk().sync_names();
}

TableBuilder::TableBuilder(const Folder& folder, const Entries& entries)
    : end_(folder.header().size()) {
  table_.set_first_offset(end_);
  for (const Entry& entry : entries) add(*entry);
}

void TableBuilder::add(const wire::LogEntry& entry) {
  const std::size_t bytes = block_bytes(entry);
  table_.add_block_bytes(static_cast<std::uint32_t>(bytes));
  end_ += bytes;
  if (!entry.stream().empty()) {
    auto& stream = streams_[entry.stream()];
    stream.add_indexes(entry.index());
    stream.add_keys(entry.key());
  } else if (!entry.barrier()) {
    loose_key_ = std::max(loose_key_, entry.key());
  }
}

SealedSegment TableBuilder::seal(File& file, const SegmentName& name, UnixNanos now) const {
  wire::SegmentTable table = table_;
  wire::SegmentSummary summary;
  summary.set_table_offset(end_);
  summary.set_sealed_ns(count(now));
  summary.set_loose_key(loose_key_);
  for (const auto& [stream_name, stream] : streams_) {
    (*table.add_streams() = stream).set_name(stream_name);
    auto& range = *summary.add_streams();
    range.set_name(stream_name);
    range.set_first_key(std::ranges::min(stream.keys()));
    range.set_last_key(std::ranges::max(stream.keys()));
  }
  const std::string footer = make_footer(table, summary);
  file.truncate(end_);
  file.write(end_, footer);
  file.sync();
  return {.name = name, .bytes = end_ + footer.size(), .summary = std::move(summary)};
}

Scan scan_segment(const Folder& folder, std::string_view content, const SegmentName& name) {
  std::string_view rest = content;
  Scan scan;
  if (!folder.take_header(rest, name.text())) {
    return scan;
  }
  for (Index index = name.after.index + 1;; ++index) {
    scan.offsets.push_back(content.size() - rest.size());
    wire::LogEntry entry;
    // A table would decode as an entry, but as one without a term.
    if (!take_block(rest, entry) || entry.index() != index || entry.term() == 0) {
      return scan;
    }
    scan.entries.push_back(share(std::move(entry)));
  }
}

SealedSegment inspect_segment(const Folder& folder, const SegmentName& name) {
  Inspection found = inspect_file(folder, name.text());
  return {name, found.bytes, std::move(found.summary), found.damaged};
}

SegmentRead read_segment(const Folder& folder, const SegmentName& name,
                         const Selection& selection) {
  SegmentRead read{.next = selection.first};
  try {
    const auto file = folder.disk().open(name.text());
    if (selection.checks_medium && selection.first == name.after.index + 1) file->forget_cache();
    read.damaged = file->read(0, folder.header().size()) != folder.header();
    wire::SegmentTable table;
    if (!load_table_of(name, *file, table)) {
      read.damaged = true;
      read_without_table(scan_segment(folder, file->read(0, file->size()), name), selection, read);
      return read;
    }
    read.has_table = true;
    TableReader reader(*file, table, name.after.index + 1, read);
    if (selection.stream.empty() && selection.kind != Selection::Kind::kMarked) {
      read_range(reader, selection);
    } else if (read_marked(reader, table, selection)) {
      read.next = selection.last + 1;
    }
  } catch (const Error&) {
    read.damaged = read.unreadable = true;
  }
  return read;
}

EntrySet find_lost(const Folder& folder, const SegmentName& name) {
  EntrySet lost(name.entries());
  const auto file = open_if_there(folder.disk(), name.text());
  if (!file || !try_read(folder.disk(), [&] { file->read(0, folder.header().size()); })) {
    return lost;
  }
  wire::SegmentTable table;
  bool has_table = false;
  try_read(folder.disk(), [&] { has_table = load_table_of(name, *file, table); });
  if (!has_table) {
    Scan scan;
    try_read(folder.disk(),
             [&] { scan = scan_segment(folder, file->read(0, file->size()), name); });
    return lost - Stretch(name.after.index, name.after.index + scan.entries.size());
  }
  SegmentRead read;
  TableReader reader(*file, table, name.after.index + 1, read);
  for (Index index = name.after.index + 1; index <= name.last->index; ++index) {
    try_read(folder.disk(), [&] { reader.take(index, index); });
    if (!std::exchange(read.entries, {}).empty()) lost -= Stretch(index - 1, index);
  }
  return lost;
}

}  // namespace comove::log
