#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "comove/log_files.pb.h"
#include "log/entry.hpp"
#include "log/storage/footer.hpp"
#include "wire/entry_set.hpp"

// A segment is a file of consecutive entries. An open one may still grow or be cut back. A sealed
// one holds only committed entries, ends in a table of them, and never changes. Functions that take
// a File or a Folder block.
namespace comove::log {

using wire::EntrySet;
using wire::Stretch;

/// A segment's name tells its place in the log, so that no damage inside it can hide that.
struct SegmentName {
  Position after;
  /// Empty while the segment is open.
  std::optional<Position> last;
  /// It is on the Shelf, and so no part of the log that Raft keeps.
  bool is_shelved = false;

  /// Knows no shelved segment.
  static std::optional<SegmentName> parse(const std::string& text);
  std::string text() const;
  /// Only of one that has an end.
  Stretch entries() const { return {after.index, last->index}; }
  bool operator==(const SegmentName&) const = default;
};

/// The segments in `disk`, in log order.
std::vector<SegmentName> list_segments(Disk& disk);
/// The same for those on the Shelf.
std::vector<SegmentName> list_shelved(Disk& disk);

/// The content of an open segment.
std::string encode_segment(const Folder& folder, const Entries& entries);
/// Atomically and durably makes the open segment `name` from `entries`, in place of any that there
/// is. No other lane may use the name `draft`.
void write_open_segment(const Folder& folder, const SegmentName& name, const Entries& entries,
                        const std::string& draft);
/// The same for a segment that has an end.
void write_sealed_segment(const Folder& folder, const SegmentName& name, const Entries& entries,
                          const std::string& draft, UnixNanos now);

struct SealedSegment {
  SegmentName name;
  std::uint64_t bytes = 0;
  /// Empty if it could not be read.
  std::optional<wire::SegmentSummary> summary;
  /// As found at start-up.
  bool damaged = false;
  /// What find_lost() last gave. Unset for a sound segment, and while that is not known.
  std::optional<EntrySet> lost;

  Index first() const { return name.after.index + 1; }
  Index last() const { return name.last->index; }
  std::optional<UnixNanos> sealed_at() const {
    return summary ? std::optional(to_time(summary->sealed_ns())) : std::nullopt;
  }
};

/// Collects the table of a segment, entry by entry.
class TableBuilder {
 public:
  explicit TableBuilder(const Folder& folder, const Entries& entries = {});

  void add(const wire::LogEntry& entry);

  /// Where the next entry goes.
  std::uint64_t end() const { return end_; }

  /// Writes the table and summary after the entries, and syncs.
  SealedSegment seal(File& file, const SegmentName& name, UnixNanos now) const;

 private:
  wire::SegmentTable table_;
  std::map<std::string, wire::SegmentTable::Stream> streams_;
  std::int64_t loose_key_ = 0;
  std::uint64_t end_;
};

/// The sound entries at the start of a segment, and where each begins and the last ends. Both are
/// empty if the header is damaged. Throws as Folder::take_header() does.
struct Scan {
  Entries entries;
  std::vector<std::uint64_t> offsets;
};
Scan scan_segment(const Folder& folder, std::string_view content, const SegmentName& name);

/// Reads only the header and the summary. Throws as Folder::take_header() does.
SealedSegment inspect_segment(const Folder& folder, const SegmentName& name);

struct SegmentRead {
  Entries entries;
  /// Every selected entry before this is in `entries`.
  Index next = 0;
  /// The file needs repair. What was read is sound all the same.
  bool damaged = false;
  /// The damage is that the system would not read the file, which may pass.
  bool unreadable = false;
  /// The entries after a damaged one can still be found.
  bool has_table = false;
};

/// `selection` must lie within the sealed segment `name`. Never throws.
SegmentRead read_segment(const Folder& folder, const SegmentName& name, const Selection& selection);

/// The entries of the sealed segment `name` that no read can give. Throws Error during a failure
/// that may pass.
EntrySet find_lost(const Folder& folder, const SegmentName& name);

}  // namespace comove::log
