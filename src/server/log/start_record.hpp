#pragma once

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

 private:
  /// Each is an index before which nothing is owed, or 0.
  struct Starts {
    /// This replica's limits have dropped the segments before it. A lone replica without limits
    /// has had those from it on.
    Index whole = 0;
    /// They have deleted the marked entries before it.
    Index marked = 0;
    /// Every voter has denied having marked entries before it.
    Index denied = 0;

    bool operator==(const Starts&) const = default;
  };

  Starts present() const;
  /// Whether the oldest segment has no other copy, and can only go by being lost.
  bool keeps_only_copy() const;
  Index first_whole() const;

  Env& env_;
  const Config& config_;
  Store& store_;
  Starts stored_;
  bool is_saving_ = false;
  Instant retry_at_{};
};

}  // namespace comove::log
