#include "log/restore/stopped_history.hpp"

#include <algorithm>
#include <utility>

#include "log/storage/read_failure.hpp"

namespace comove::log {
namespace {

/// Where the piece after the one that holds `index` starts. Throws Error during a failure that may
/// pass, so that nothing is called lost for it.
Index skip_piece(const Folder& folder, Range range, Index index) {
  wire::HistoryTable table;
  bool has_table = false;
  try_read(folder.disk(),
           [&] { has_table = load_table(*folder.disk().open(history_name(range)), table); });
  const auto piece = std::ranges::lower_bound(table.pieces(), index, {}, &wire::HistoryPiece::last);
  return (has_table && piece != table.pieces().end() ? piece->last() : range.last) + 1;
}

}  // namespace

StoppedHistory::StoppedHistory(std::span<const StoppedFolder> folders) {
  for (const StoppedFolder& each : folders) {
    for (const Range range : each.history) files_.push_back({&each.folder, range});
  }
}

StoppedHistory::Part StoppedHistory::read(Index first, Index last) const {
  Index next = last + 1;
  for (const File& file : files_) {
    if (file.range.first > first) next = std::min(next, file.range.first);
    if (file.range.first > first || file.range.last < first) continue;
    const Selection wanted = Selection::marked(first, std::min(last, file.range.last));
    SegmentRead read = read_history(*file.folder, file.range, wanted);
    if (read.next > first) return {&file, std::move(read)};
    next = std::min(next, skip_piece(*file.folder, file.range, first));
  }
  return {.read = {.next = next}};
}

EntrySet StoppedHistory::copy(const Folder& into, Index last, UnixNanos now) const {
  EntrySet copied;
  const File* source = nullptr;
  std::vector<Piece> pieces;
  Index first = 0;
  // A new file has what came from one old one, and so its age.
  const auto store = [&] {
    if (pieces.empty()) return;
    const Range range{first, pieces.back().head.last()};
    const auto summary = inspect_file(*source->folder, history_name(source->range)).summary;
    write_history(into, range, std::exchange(pieces, {}),
                  summary ? to_time(summary->sealed_ns()) : now);
    copied += Stretch(range.first - 1, range.last);
  };
  for (Index next = kOrigin.index + 1; next <= last;) {
    const Part part = read(next, last);
    if (part.file != source) {
      store();
      source = part.file;
      first = next;
    }
    next = part.read.next;
    if (source != nullptr) pieces.push_back(pack_piece(part.read.entries, next - 1));
  }
  store();
  return copied;
}

Entry StoppedHistory::find(Index index) {
  if (index < cached_from_ || index >= cached_.next) {
    cached_from_ = index;
    cached_ = read(index, ~Index{0} - 1).read;
  }
  const auto found = std::ranges::lower_bound(cached_.entries, index, {},
                                              [](const Entry& entry) { return entry->index(); });
  return found != cached_.entries.end() && (*found)->index() == index ? *found : nullptr;
}

}  // namespace comove::log
