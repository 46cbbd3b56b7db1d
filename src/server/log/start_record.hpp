#pragma once

#include <set>

#include "log/storage/store.hpp"

namespace comove::log {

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
    /// As History::gaps().
    std::set<Range> gaps;

    bool operator==(const Starts&) const = default;
  };

  Starts present() const;
  void save();
  Index infer_first_owed(const wire::LogHoldings& then) const;

  Env& env_;
  const Config& config_;
  Store& store_;
  Starts stored_;
  int saving_ = 0;
  Instant retry_at_{};
};

}  // namespace comove::log
