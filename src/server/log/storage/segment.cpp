#include "log/storage/segment.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <numeric>
#include <regex>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

/// A sealed segment ends with the offset of its summary.
constexpr std::size_t kTrailerBytes = 8;
/// These bound what a damaged length can make us read.
constexpr std::size_t kMaxHeaderBytes = 1024;
constexpr std::size_t kMaxSummaryBytes = 1 << 20;

bool load_block(File& file, std::uint64_t begin, std::uint64_t end, Stored& message) {
  const std::string content = file.read(begin, end - begin);
  std::string_view bytes = content;
  return take_block(bytes, message) && bytes.empty();
}

/// Returns the offset of the summary, or nothing if it is damaged.
std::optional<std::uint64_t> load_summary(File& file, wire::SegmentSummary& summary) {
  const std::uint64_t size = file.size();
  const std::uint64_t end = size - std::min(size, kTrailerBytes);
  const std::string trailer = file.read(end, kTrailerBytes);
  if (trailer.size() != kTrailerBytes) {
    return {};
  }
  const std::uint64_t begin =
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(trailer.data()));
  if (begin > end || end - begin > kMaxSummaryBytes || !load_block(file, begin, end, summary)) {
    return {};
  }
  return begin;
}

bool load_table(File& file, const SegmentName& name, wire::SegmentTable& table) {
  wire::SegmentSummary summary;
  const auto end = load_summary(file, summary);
  return end && load_block(file, summary.table_offset(), *end, table) &&
         std::cmp_equal(table.block_bytes_size(), name.last->index - name.after.index);
}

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

void read_range(TableReader& reader, const Selection& selection) {
  Index last = selection.first;
  while (last < selection.last && reader.bytes(selection.first, last) < selection.max_bytes) {
    ++last;
  }
  reader.take(selection.first, last);
}

/// False if it stopped before the end of the selection.
bool read_marked(TableReader& reader, const wire::SegmentTable::Stream& stream,
                 const Selection& selection) {
  std::uint64_t bytes = 0;
  for (int i = 0; i < stream.indexes_size(); ++i) {
    const Index index = stream.indexes(i);
    if (index < selection.first || index > selection.last || !selection.has_key(stream.keys(i))) {
      continue;
    }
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

}  // namespace

std::optional<SegmentName> SegmentName::parse(const std::string& text) {
  static const std::regex pattern(
      R"(segment-(\d{1,19})\.(\d{1,19})-(open|(\d{1,19})\.(\d{1,19})))");
  std::smatch match;
  if (!std::regex_match(text, match, pattern)) {
    return {};
  }
  SegmentName name{.after = {.term = std::stoull(match[2]), .index = std::stoull(match[1])}};
  if (match[4].matched) {
    name.last = Position{.term = std::stoull(match[5]), .index = std::stoull(match[4])};
  }
  return name.text() == text ? std::optional(name) : std::nullopt;
}

std::string SegmentName::text() const {
  const std::string end = last ? fmt::format("{:016}.{}", last->index, last->term) : "open";
  return fmt::format("segment-{:016}.{}-{}", after.index, after.term, end);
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

void remove_segment(Disk& disk, const SegmentName& name) {
  try {
    disk.remove(name.text());
  } catch (const Error&) {
    // Only now, as a long log is slow to list.
    if (std::ranges::binary_search(disk.list(), name.text())) throw;
  }
  disk.sync_names();
}

TableBuilder::TableBuilder(const Folder& folder) : end_(folder.header().size()) {
  table_.set_first_offset(end_);
}

void TableBuilder::add(const wire::LogEntry& entry) {
  const std::size_t bytes = block_bytes(entry);
  table_.add_block_bytes(static_cast<std::uint32_t>(bytes));
  end_ += bytes;
  if (!entry.stream().empty()) {
    auto& stream = streams_[entry.stream()];
    stream.add_indexes(entry.index());
    stream.add_keys(entry.key());
  }
}

SealedSegment TableBuilder::seal(File& file, const SegmentName& name, UnixNanos now) const {
  wire::SegmentTable table = table_;
  wire::SegmentSummary summary;
  summary.set_table_offset(end_);
  summary.set_sealed_ns(count(now));
  for (const auto& [stream_name, stream] : streams_) {
    (*table.add_streams() = stream).set_name(stream_name);
    auto& range = *summary.add_streams();
    range.set_name(stream_name);
    range.set_first_key(std::ranges::min(stream.keys()));
    range.set_last_key(std::ranges::max(stream.keys()));
  }
  std::string footer;
  put_block(footer, table);
  const std::uint64_t summary_offset = end_ + footer.size();
  put_block(footer, summary);
  footer.append(kTrailerBytes, '\0');
  boost::endian::store_little_u64(
      reinterpret_cast<unsigned char*>(footer.data() + footer.size() - kTrailerBytes),
      summary_offset);
  file.truncate(end_);
  file.write(end_, footer);
  file.sync();
  return {.name = name, .bytes = end_ + footer.size(), .summary = std::move(summary)};
}

Scan scan_segment(const Folder& folder, File& file, const SegmentName& name) {
  const std::string content = file.read(0, file.size());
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
  SealedSegment segment{.name = name};
  std::string start;
  try {
    const auto file = folder.disk().open(name.text());
    segment.bytes = file->size();
    start = file->read(0, kMaxHeaderBytes);
    if (wire::SegmentSummary summary; load_summary(*file, summary)) {
      segment.summary = std::move(summary);
    }
  } catch (const Error&) {
    segment.summary.reset();
  }
  std::string_view header = start;
  segment.damaged = !folder.take_header(header, name.text()) || !segment.summary;
  return segment;
}

SegmentRead read_segment(const Folder& folder, const SegmentName& name,
                         const Selection& selection) {
  SegmentRead read{.next = selection.first};
  try {
    const auto file = folder.disk().open(name.text());
    read.damaged = file->read(0, folder.header().size()) != folder.header();
    wire::SegmentTable table;
    if (!load_table(*file, name, table)) {
      read.damaged = true;
      read_without_table(scan_segment(folder, *file, name), selection, read);
      return read;
    }
    TableReader reader(*file, table, name.after.index + 1, read);
    if (selection.stream.empty()) {
      read_range(reader, selection);
      return read;
    }
    const auto stream =
        std::ranges::find(table.streams(), selection.stream, &wire::SegmentTable::Stream::name);
    if (stream == table.streams().end() || read_marked(reader, *stream, selection)) {
      read.next = selection.last + 1;
    }
  } catch (const Error&) {
    read.damaged = true;
  }
  return read;
}

}  // namespace comove::log
