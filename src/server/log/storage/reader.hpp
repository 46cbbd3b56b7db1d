#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "log/storage/store.hpp"

namespace comove::log {

struct Found {
  Entries entries;
  /// The selection goes on after the last of `entries`, of which there is at least one.
  bool more = false;
  /// If not empty, there are no entries.
  std::string error;
  /// As in ReadResult.
  Index damage_ends = 0;
};

/// Answers selections of committed entries, from the segments and from memory alike. Only a
/// selection of one stream also draws on the history, and only one that reports losses on the
/// shelf, so nothing that is shipped or applied comes from either.
class Reader {
 public:
  /// Beyond this many reads of the disk, another is answered with an error.
  static constexpr std::size_t kMaxWaiting = 1024;
  /// A larger Selection::max_bytes is cut down to this.
  static constexpr std::size_t kMaxBytes = 16 << 20;

  Reader(Env& env, Store& store) : env_(env), store_(store) {}

  /// Skips entries that are no longer retained. Dropping the handle cancels the callback.
  [[nodiscard]] Handle select(Selection selection, std::function<void(Found)> callback);

  /// Takes what it can of `selection`, which names no stream, from memory, where it must start.
  Found select_cached(Selection selection) const;

  std::optional<std::int64_t> first_key(std::string_view stream) const;
  std::optional<std::int64_t> first_key_after_base(std::string_view stream) const;

  /// The marked entries from `first` on that lie together in one file or in memory, at most to
  /// `last`. Skips nothing: if that entry is not here, or is damaged, the read does not advance.
  void read_marked_part(Index first, Index last, std::function<void(SegmentRead)> done);
  /// After such a read has failed at `index`, the next entry where one may work, or 0.
  Index next_marked(Index index) const;
  /// Where the first shelved segment starts that starts after `index`, if there is one.
  std::optional<Index> next_shelved(Index index) const;
  /// When the entry was sealed, or the present time if that is not known.
  UnixNanos sealed_at(Index index) const;

 private:
  struct Query;
  /// The indexes of each stream's committed entries after `after`, up to `last`.
  struct CachedStreams {
    Index after = 0;
    Position last;
    absl::flat_hash_map<std::string, std::vector<Index>> indexes;
  };

  /// Brings `cached_` up to date. Only reads do, so a replica that has none pays nothing.
  void index_cached();
  /// As select_cached(), for a stream's committed entries.
  Found select_cached_stream(const Selection& selection);

  /// Whether the entry, if it is marked, can be had from the shelf and from nowhere else here.
  bool is_only_shelved(Index index) const;
  void advance(const std::shared_ptr<Query>& query);
  /// The first index up to the log's base that may be one of the selection's.
  std::optional<Index> seek_history(const Selection& selection) const;
  /// Goes on from the shelf, or crosses a gap in it.
  void read_shelf(const std::shared_ptr<Query>& query);
  void read_file(const std::shared_ptr<Query>& query);
  /// Where a read of segments may work again, after this one has made no headway.
  Index end_of_damage(const SegmentRead& read) const;

  Env& env_;
  Store& store_;
  std::size_t waiting_ = 0;
  CachedStreams cached_;
};

}  // namespace comove::log
