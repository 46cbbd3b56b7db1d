#pragma once

#include <optional>
#include <set>

#include "log/storage/store.hpp"

namespace comove::log {

/// The file `retained`. It is empty if that is missing or damaged. These block.
wire::LogHoldings load_start_record(const Folder& folder);
void save_start_record(const Folder& folder, const wire::LogHoldings& record);

/// What the names of a folder's files show.
struct FileExtents {
  /// The segments start after this entry.
  Index base = 0;
  std::optional<Range> history;
  std::optional<Index> first_shelved;
};

/// As Archive::first_owed(), by the record `then`. It is inferred for a folder of 0.6.0 or before,
/// or one that has lost its record.
Index first_owed(const wire::LogHoldings& then, const FileExtents& files, const Membership& members,
                 const Retention& retention);

/// Remembers across restarts why this replica's log and history start where they do. Its files
/// alone cannot tell what its own limits deleted, or what no voter had, from what it has lost.
class StartRecord {
 public:
  /// Tells `store` what was known at the last stop, as far as its files and limits still agree.
  StartRecord(Env& env, const Config& config, Store& store);

  /// Starts to store any news. Cheap when there is none.
  void poll();

  /// Whether a single replica lacks old segments that no limit has dropped. Each drop is recorded
  /// before it is made.
  bool has_lost_start() const;

 private:
  /// Each index is one before which nothing is owed, or 0.
  struct Starts {
    /// As Archive::first_owed().
    Index owed = 0;
    /// This replica's present limits have dropped the segments before it.
    Index whole = 0;
    /// They have deleted the marked entries before it.
    Index marked = 0;
    /// Every voter has denied having marked entries before it.
    Index denied = 0;
    /// As HistoryFiles::gaps().
    std::set<Range> gaps;

    bool operator==(const Starts&) const = default;
  };

  Starts present() const;
  void save();

  Env& env_;
  const Config& config_;
  Store& store_;
  Starts stored_;
  int saving_ = 0;
  Instant retry_at_{};
};

}  // namespace comove::log
