#include "log/storage/history_file.hpp"

#include <algorithm>
#include <map>
#include <regex>
#include <utility>

#include "base/error.hpp"
#include "log/storage/compression.hpp"

namespace comove::log {
namespace {

constexpr const char* kDraftName = "history.new";
/// Seeds the checksum of a piece's head, so that a scan cannot take the table for one.
constexpr std::string_view kPieceKind = "piece";
/// A file is synced in parts of this size, so that a commit's sync never queues behind much.
constexpr std::size_t kSyncBytes = 1 << 20;

/// Adds the entries of a chunk's block to `entries`. False if it is damaged.
bool take_chunk(std::string_view block, Entries& entries) {
  wire::HistoryChunk chunk;
  wire::LogFetched stored;
  if (!take_block(block, chunk) || !expand(chunk.packed(), stored)) return false;
  for (wire::LogEntry& entry : *stored.mutable_entries()) {
    entries.push_back(share(std::move(entry)));
  }
  return true;
}

std::uint64_t chunk_bytes(const wire::HistoryPiece& head) {
  std::uint64_t bytes = 0;
  for (const auto& chunk : head.chunks()) bytes += chunk.block_bytes();
  return bytes;
}

/// The pieces of a file, up to the first whose head is damaged. Their chunks are not checked.
std::vector<Piece> scan_pieces(const Folder& folder, File& file) {
  const std::string content = file.read(folder.header().size(), file.size());
  std::string_view rest = content;
  std::vector<Piece> pieces;
  for (wire::HistoryPiece head; take_block(rest, head, kPieceKind);) {
    const Piece& piece = pieces.emplace_back(Piece{head, std::string(rest, 0, chunk_bytes(head))});
    rest.remove_prefix(piece.chunks.size());
  }
  return pieces;
}

/// Adds what the selection may want of the piece at `offset`, in order. False on meeting damage.
bool read_piece(File& file, std::uint64_t offset, const wire::HistoryPiece& head,
                const Selection& selection, Entries& entries) {
  offset += block_bytes(head);
  for (const auto& chunk : head.chunks()) {
    const bool is_wanted = selection.stream.empty() || (chunk.stream() == selection.stream &&
                                                        chunk.last_key() >= selection.first_key &&
                                                        chunk.first_key() <= selection.last_key);
    if (is_wanted && !take_chunk(file.read(offset, chunk.block_bytes()), entries)) return false;
    offset += chunk.block_bytes();
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) { return entry->index(); });
  return true;
}

/// Whether the copy of the head at `offset` is sound. Only a scan depends on it.
bool has_head(File& file, std::uint64_t offset, const wire::HistoryPiece& head) {
  std::string expected;
  put_block(expected, head, kPieceKind);
  return file.read(offset, expected.size()) == expected;
}

void read_pieces(File& file, std::uint64_t offset, const wire::HistoryTable& table,
                 const Selection& selection, SegmentRead& read) {
  std::size_t bytes = 0;
  for (const wire::HistoryPiece& head : table.pieces()) {
    const std::uint64_t start = offset;
    offset += block_bytes(head) + chunk_bytes(head);
    if (head.last() < read.next) continue;
    if (selection.stream.empty() && !has_head(file, start, head)) read.damaged = true;
    Entries entries;
    if (!read_piece(file, start, head, selection, entries)) {
      read.damaged = true;
      return;
    }
    for (Entry& entry : entries) {
      const Index index = entry->index();
      if (index < read.next || index > selection.last || !selection.wants(*entry)) continue;
      read.next = index + 1;
      bytes += weight(*read.entries.emplace_back(std::move(entry)));
      if (bytes >= selection.max_bytes) return;
    }
    read.next = std::min(head.last(), selection.last) + 1;
    if (read.next > selection.last) return;
  }
}

wire::SegmentSummary summarize(const std::vector<Piece>& pieces) {
  wire::SegmentSummary summary;
  std::map<std::string, wire::SegmentSummary::Stream*> streams;
  for (const Piece& piece : pieces) {
    for (const auto& chunk : piece.head.chunks()) {
      wire::SegmentSummary::Stream*& stream = streams[chunk.stream()];
      if (stream == nullptr) {
        stream = summary.add_streams();
        stream->set_name(chunk.stream());
        stream->set_first_key(chunk.first_key());
      }
      stream->set_last_key(chunk.last_key());
    }
  }
  return summary;
}

}  // namespace

std::string history_name(Range range) {
  return fmt::format("history-{:016}-{:016}", range.first, range.last);
}

std::vector<Range> list_history(Disk& disk) {
  static const std::regex pattern(R"(history-(\d{1,19})-(\d{1,19}))");
  std::vector<Range> ranges;
  for (const std::string& name : disk.list()) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const Range range{std::stoull(match[1]), std::stoull(match[2])};
      if (history_name(range) == name && range.first <= range.last) ranges.push_back(range);
    }
  }
  return ranges;
}

Piece pack_piece(const Entries& entries, Index last) {
  std::map<std::string, wire::LogFetched> streams;
  for (const Entry& entry : entries) *streams[entry->stream()].add_entries() = *entry;
  Piece piece;
  piece.head.set_last(last);
  for (const auto& [name, stream] : streams) {
    wire::HistoryChunk chunk;
    chunk.set_packed(compress(stream));
    put_block(piece.chunks, chunk);
    auto& listed = *piece.head.add_chunks();
    listed.set_stream(name);
    listed.set_first_key(stream.entries().begin()->key());
    listed.set_last_key(stream.entries().rbegin()->key());
    listed.set_block_bytes(static_cast<std::uint32_t>(block_bytes(chunk)));
  }
  return piece;
}

std::optional<std::vector<Piece>> load_pieces(const Folder& folder, Range range) {
  std::vector<Piece> pieces = scan_pieces(folder, *folder.disk().open(history_name(range)));
  if (pieces.empty() || pieces.back().head.last() != range.last) return {};
  wire::HistoryChunk chunk;
  for (const Piece& piece : pieces) {
    std::string_view rest = piece.chunks;
    for (int i = 0; i < piece.head.chunks_size(); ++i) {
      if (!take_block(rest, chunk)) return {};
    }
  }
  return pieces;
}

Inspection write_history(const Folder& folder, Range range, const std::vector<Piece>& pieces,
                         UnixNanos sealed) {
  std::string content = folder.header();
  wire::HistoryTable table;
  for (const Piece& piece : pieces) {
    put_block(content, piece.head, kPieceKind);
    content += piece.chunks;
    *table.add_pieces() = piece.head;
  }
  wire::SegmentSummary summary = summarize(pieces);
  summary.set_table_offset(content.size());
  summary.set_sealed_ns(count(sealed));
  content += make_footer(table, summary);

  const auto file = folder.disk().create(kDraftName);
  for (std::size_t offset = 0; offset < content.size(); offset += kSyncBytes) {
    file->write(offset, std::string_view(content).substr(offset, kSyncBytes));
    file->sync();
  }
  folder.disk().rename(kDraftName, history_name(range));
  folder.disk().sync_names();
  return {.bytes = content.size(), .summary = std::move(summary)};
}

SegmentRead read_history(const Folder& folder, Range range, const Selection& selection) {
  SegmentRead read{.next = selection.first};
  try {
    const auto file = folder.disk().open(history_name(range));
    if (selection.checks_medium && selection.first == range.first) file->forget_cache();
    read.damaged = file->read(0, folder.header().size()) != folder.header();
    wire::HistoryTable table;
    if (!load_table(*file, table) || table.pieces().empty() ||
        table.pieces().rbegin()->last() != range.last) {
      read.damaged = true;
      table.Clear();
      for (Piece& piece : scan_pieces(folder, *file)) *table.add_pieces() = std::move(piece.head);
    }
    read_pieces(*file, folder.header().size(), table, selection, read);
  } catch (const Error&) {
    read.damaged = read.unreadable = true;
  }
  return read;
}

}  // namespace comove::log
