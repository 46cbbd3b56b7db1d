#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "comove/result.pb.h"
#include "documents/documents.hpp"
#include "events/lineage.hpp"

namespace comove::publisher {

/// One message for one screen: `head`, then `body` if there is one.
struct Outgoing {
  std::string head;
  std::shared_ptr<const std::string> body;
  bool late = false;
  bool skip = false;

  std::string text() const { return body ? head + *body : head; }
};

/// A publisher's idea of the present, taken anew for every message.
struct Moment {
  Instant now;
  /// An upper bound on cluster time. Empty until the gateways have been heard.
  std::optional<UnixNanos> latest;
};

/// The newest results of one view, each encoded once whole and once lean. Screens share it, and
/// each keeps only a Cursor, so a slow screen costs no memory.
///
/// A result that says `no_quotes` is never shown. It makes the channel stale, and becomes part of
/// the gap before the next result that is shown.
class Channel {
 public:
  /// The results kept for screens that resume. Older ones are announced as skipped.
  static constexpr std::size_t kKeptResults = 64;
  /// A screen that has left this many newer results unread jumps to the newest.
  static constexpr std::uint64_t kMaxUnread = 16;

  /// One screen's place in the stream.
  struct Cursor {
    /// The last version that it has been told of. Empty if it is to begin at the newest.
    std::optional<Version> covered;
    /// The count of timely results when it joined. It is not blamed for those.
    std::uint64_t joined = 0;
    /// It was too slow, and gets no result before this one.
    Version jumps_to;
    /// The last result that it was given by this channel, or 0.
    Version holds;
  };

  explicit Channel(std::chrono::seconds step) : step_(step) {}

  /// Ignores a result that is not the newest.
  void add(const wire::Result& result, const Moment& moment,
           const documents::KnownEvents& events = {});

  /// The newest result, and the newest that may be shown. 0 if there is none.
  Version newest() const { return newest_; }
  Version newest_shown() const { return entries_.empty() ? Version{} : entries_.back().version; }

  /// Whether the newest result both reached us, and was decided, within a step and a margin. The
  /// first test needs no wall clock; the second sees through a pause and a start from the log.
  bool is_flowing(const Moment& moment) const;

  /// Whether results are flowing and the feed has quotes.
  bool is_current(const Moment& moment) const { return is_flowing(moment) && !silent_; }

  /// Starts after `after`, rounded down to a version, or else at the newest result.
  Cursor join(std::optional<Version> after) const;

  /// The next result or skip for a screen, if it is not up to date. Needs is_current().
  /// With `lean`, a result is given as edits whenever the screen holds the one before it.
  std::optional<Outgoing> next(Cursor& cursor, UnixNanos latest, bool lean = false) const;

 private:
  struct Entry : events::Lineage {
    /// The count of timely results when this one had been added.
    std::uint64_t number = 0;
    std::shared_ptr<const std::string> body;
    /// The body for a screen that holds `base`, which is the entry before. Null for the first.
    std::shared_ptr<const std::string> lean_body;
    Version base;
  };

  /// Skips `entry` and the results that follow it with no gap, as far as the cursor jumps.
  Outgoing jump(Cursor& cursor, const std::deque<Entry>::const_iterator& entry) const;
  Outgoing skip(Cursor& cursor, Version to, std::string_view reason) const;

  std::chrono::seconds step_;
  std::deque<Entry> entries_;
  /// The result of the newest entry.
  wire::Result shown_;
  Version newest_;
  UnixNanos decided_at_;
  Instant arrived_;
  /// The newest result's, if it had no quotes.
  std::optional<events::Lineage> silent_;
  /// Results that were current when they came. A screen could not have read the others in time.
  std::uint64_t timely_ = 0;
};

}  // namespace comove::publisher
