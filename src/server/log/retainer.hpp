#pragma once

#include <memory>
#include <optional>

#include "log/storage/store.hpp"

namespace comove::log {

/// Keeps a replica's disk within its Retention, from the oldest end. With an archive it only
/// deletes what the log has released.
///
/// A segment is thinned in three steps: its marked entries are read, they are stored as history,
/// and only then is it removed. After a crash between the last two, the history simply overlaps the
/// archive, and the segment is removed without being read again.
class Retainer {
 public:
  Retainer(Env& env, const Config& config, Store& store, Listener& listener)
      : env_(env),
        retention_(config.retention),
        carried_stream_(config.carried_stream),
        store_(store),
        listener_(listener) {}

  /// Starts whatever is due. Cheap when nothing is.
  void poll();

 private:
  /// Whether the oldest segment can go without harm to a restart or to what the checkpoint keeps.
  bool can_spare_oldest_segment();
  bool keeps(const Mark& mark, const SealedSegment& segment) const;
  /// `oldest` gives the age of the oldest file that is from before the time that it is passed.
  template <typename Oldest>
  bool is_past(const Retention::Bound& bound, std::uint64_t bytes, Oldest oldest) const;
  /// Drops a shelved segment that is no longer needed, if there is one.
  bool clear_shelf();
  /// These two do nothing until the listener has what it needs of that file.
  void drop_oldest_history();
  bool drop_oldest_segment();
  void delete_released();
  void delete_oldest();
  void thin_oldest();
  void read_more();
  void take(SegmentRead read);
  void skip_damage(const SegmentRead& read);
  void store_draft();

  Env& env_;
  const Retention& retention_;
  const std::string& carried_stream_;
  Store& store_;
  Listener& listener_;
  /// While a segment is being thinned: that segment, and what has been read of it.
  SealedSegment segment_;
  std::shared_ptr<HistoryFiles::Draft> draft_;
  /// The last entry that was given up as damaged, and how many in a row have been.
  Index skipped_ = 0;
  int skips_ = 0;
  std::optional<Instant> unreadable_since_;
  Instant retry_at_{};
  Instant next_look_{};
};

}  // namespace comove::log
