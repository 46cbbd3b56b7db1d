#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "comove/log.pb.h"
#include "log/replicated_log.hpp"

namespace comove::log {

using Term = std::uint64_t;

/// The end of a log. Of two logs, the one with the greater position is the more up to date.
struct Position {
  Term term = 0;
  Index index = 0;
  auto operator<=>(const Position&) const = default;
};

/// The position of an empty log.
inline constexpr Position kOrigin{.term = 1, .index = 1};

/// Entries never change, so the node's thread and its lanes share them.
using Entry = std::shared_ptr<const wire::LogEntry>;
using Entries = std::vector<Entry>;

inline Entry share(wire::LogEntry&& entry) {
  return std::make_shared<const wire::LogEntry>(std::move(entry));
}

inline Position position_of(const wire::LogEntry& entry) { return {entry.term(), entry.index()}; }
inline Position from_wire(const wire::LogPosition& from) { return {from.term(), from.index()}; }

inline void to_wire(Position from, wire::LogPosition* to) {
  to->set_term(from.term);
  to->set_index(from.index);
}

/// A barrier in the place of a lost entry, instead of which the checkpoint at that index is needed.
inline Entry make_loss(Position at, Index checkpoint) {
  wire::LogEntry barrier;
  barrier.set_index(at.index);
  barrier.set_term(at.term);
  barrier.set_barrier(true);
  barrier.set_key(static_cast<std::int64_t>(checkpoint));
  return share(std::move(barrier));
}

inline bool is_loss(const wire::LogEntry& entry) { return entry.barrier() && entry.key() != 0; }

/// Whether screens may be waiting for it. Only their senders wait for quotes and the catalog.
inline bool is_urgent(const wire::LogEntry& entry, const Config& config) {
  return entry.barrier() || (!entry.stream().empty() && entry.stream() != config.carried_stream);
}

/// What an entry counts for against a byte bound: roughly its size in memory.
inline std::size_t weight(const wire::LogEntry& entry) { return entry.payload().size() + 160; }

/// The entries in [first, last] and, if `stream` is given, only its keys in [first_key, last_key].
/// A read stops once the entries that it has found weigh `max_bytes`.
struct Selection {
  Index first = 0;
  Index last = 0;
  std::size_t max_bytes = 0;
  std::string stream;
  std::int64_t first_key = 0;
  std::int64_t last_key = 0;
  /// Which entries are wanted if no stream is given.
  enum class Kind {
    kAll,
    kPayloads,  ///< No barriers.
    /// Of the barriers, only those that replace lost entries. This also draws on the Shelf, with
    /// one such barrier for each gap.
    kPayloadsAndLosses,
    kMarked,
  } kind = Kind::kAll;
  /// A read from a file's start first drops the file from the system's cache, which hides damage.
  bool checks_medium = false;
  /// A read of one stream may begin after a gap in the history.
  bool crosses_gaps = true;

  /// For a check of every entry.
  static Selection scrub(Index first, Index last, std::size_t max_bytes) {
    return {.first = first, .last = last, .max_bytes = max_bytes, .checks_medium = true};
  }

  /// The marked entries of every stream, as many as make one piece of a history file.
  static Selection marked(Index first, Index last) {
    return {.first = first, .last = last, .max_bytes = 512 << 10, .kind = Kind::kMarked};
  }

  bool has_key(std::int64_t key) const { return first_key <= key && key <= last_key; }
  bool wants(const wire::LogEntry& entry) const {
    if (!stream.empty()) return entry.stream() == stream && has_key(entry.key());
    if (kind == Kind::kMarked) return !entry.stream().empty();
    return kind == Kind::kAll || !entry.barrier() ||
           (kind == Kind::kPayloadsAndLosses && is_loss(entry));
  }
};

}  // namespace comove::log
