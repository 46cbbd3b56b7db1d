#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "log/storage/segment.hpp"

// A history file holds the marked entries of a run of the log, compressed, and nothing of its other
// entries. It never changes. Functions that take a Disk or a Folder block.
namespace comove::log {

/// The entries from `first` to `last`.
struct Range {
  Index first = 0;
  Index last = 0;
  auto operator<=>(const Range&) const = default;
};

/// As with a segment, the name tells the file's place in the log.
std::string history_name(Range range);

/// The history files in `disk`, in no order.
std::vector<Range> list_history(Disk& disk);

/// Part of a history file. Each stream is compressed apart, so that a reader of one need not touch
/// the others.
struct Piece {
  wire::HistoryPiece head;
  /// The blocks that the head lists.
  std::string chunks;
};

/// `entries` are all the marked ones after the previous piece, up to `last`.
Piece pack_piece(const Entries& entries, Index last);

/// Every piece of a file, or nothing if any part of it is damaged. Throws Error if it cannot read.
std::optional<std::vector<Piece>> load_pieces(const Folder& folder, Range range);

/// Atomically and durably creates or replaces the file for `range`, which `pieces` cover.
Inspection write_history(const Folder& folder, Range range, const std::vector<Piece>& pieces,
                         UnixNanos sealed);

/// `selection` must lie within the file for `range`. Never throws.
SegmentRead read_history(const Folder& folder, Range range, const Selection& selection);

}  // namespace comove::log
