#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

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
  /// It is the newest result, so nothing urgent follows.
  bool newest = false;

  std::string text() const { return body ? head + *body : head; }
};

/// A publisher's idea of the present, taken anew for every message.
struct Moment {
  Instant now;
  /// An upper bound on cluster time. Empty until the gateways have been heard.
  std::optional<UnixNanos> latest;
};

/// Until when results are flowing, by each of the two clocks.
struct Term {
  Instant now = Instant::min();
  UnixNanos latest;

  bool covers(const Moment& moment) const {
    return moment.latest && moment.now <= now && *moment.latest <= latest;
  }
};

/// What a screen asks of its stream.
enum class Form {
  /// Each result once its graph is known.
  kWhole,
  /// Each result as soon as its groups are, and then a `graph` message.
  kGroupsFirst,
};

/// The newest results of one view, whose groups are each encoded once in full and once lean.
/// Screens share it, and each keeps only a Cursor, so a slow screen costs no memory. A copy shares
/// the results too, so it is cheap, and one thread may read it while another changes the original.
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
    Form form = Form::kWhole;
    /// The last version that it has been told of. Empty if it is to begin at the newest.
    std::optional<Version> covered;
    /// The count of timely results when it joined, or was last excused. It is not blamed for those.
    std::uint64_t joined = 0;
    /// It was too slow, and gets no result before this one.
    Version jumps_to;
    /// The last result that it was given by this channel, or 0.
    Version holds;
    /// With groups first: it has had the `graph` messages up to this version. Empty means
    /// `covered`.
    std::optional<Version> graphs_covered;
  };

  explicit Channel(std::chrono::seconds step) : step_(step) {}

  /// Ignores a result that is not the newest. That of a list view can be read only whole.
  void add(const wire::Result& result, const Moment& moment,
           const documents::KnownEvents& events = {});

  /// The version of the result before the oldest that is kept, or 0.
  Version follows() const { return entries_.empty() ? Version{} : entries_.front()->follows; }

  /// Takes the results of a channel that ends at follows(), as far as there is room.
  void extend_back(const Channel& older);

  /// Gives a result that was added as `graph_pending` its final form. Reports come in order.
  void add(const wire::GraphReport& report, const Moment& moment);

  /// The newest result, and the newest that may be shown in that form. 0 if there is none.
  Version newest() const { return newest_; }
  Version newest_shown(Form form = Form::kWhole) const { return flow(form).shown; }

  /// Whether the newest result of that form both reached us, and was decided, within a step and a
  /// margin. The first test needs no wall clock; the second sees through a pause and a start from
  /// the log.
  bool is_flowing(const Moment& moment, Form form) const { return term(form).covers(moment); }
  Term term(Form form) const;

  /// Whether results are flowing and the feed has quotes.
  bool is_current(const Moment& moment, Form form = Form::kWhole) const {
    return is_flowing(moment, form) && !silent_;
  }

  /// Whether a graph since the newest whole result is missing, or has been awaited for unusually
  /// long.
  bool lacks_graph(const Moment& moment) const;

  /// Starts the cursor on this channel: after what it has covered, rounded down to a version, or
  /// else at the newest result.
  void join(Cursor& cursor) const;

  /// The next result or skip for a screen, if it is not up to date. Needs is_current().
  /// With `lean`, a result is given as edits whenever the screen holds the one before it.
  std::optional<Outgoing> next(Cursor& cursor, UnixNanos latest, bool lean = false) const;

  /// The next `graph` message that a screen is owed, if that is known.
  std::optional<Outgoing> next_graph(Cursor& cursor) const;

  /// The results so far are not ones that the screen has left unread.
  void excuse(Cursor& cursor) const { cursor.joined = flow(cursor.form).timely; }

  /// For a channel that will not be current again: the next skip over what it has been given.
  std::optional<Outgoing> skip_rest(Cursor& cursor) const;

 private:
  /// How the results of one form have been coming.
  struct Flow {
    Version shown;
    UnixNanos decided_at;
    std::optional<Instant> arrived;
    /// Results that were current when they came. A screen could not have read the others in time.
    std::uint64_t timely = 0;
  };

  /// A result in one form, up to its groups.
  struct Edition {
    std::string fields;
    /// The flow's count of timely results when this one had been added.
    std::uint64_t number = 0;
  };

  struct Entry : events::Lineage {
    Instant arrived;
    Edition early;
    /// Empty unless the graph is known.
    std::optional<Edition> whole;
    std::shared_ptr<const std::string> groups;
    /// The groups for a screen that holds `base`, which is the entry before. Null for the first.
    std::shared_ptr<const std::string> lean_groups;
    Version base;
    /// Kept for as long as the graph is pending. Then there is a `graph` message.
    std::shared_ptr<const documents::Fields> pending;
    std::string graph;
  };
  using Entries = std::vector<std::shared_ptr<const Entry>>;

  const Flow& flow(Form form) const { return form == Form::kWhole ? whole_ : early_; }
  /// Notes a result of that form, and returns its number.
  std::uint64_t count_in(Form form, Version version, UnixNanos decided_at, const Moment& moment);
  void settle(Entry& entry, const wire::GraphReport& report, const Moment& moment);
  /// Stops waiting for earlier graphs. The follower leaves one out only if it could not read it.
  void give_up_before(Version version);

  /// The first entry of a later version.
  Entries::const_iterator after(Version version) const;
  /// The skip that a screen needs before it can be given the entry at `place`, if any.
  std::optional<Outgoing> approach(Cursor& cursor, const Entries::const_iterator& place) const;
  /// Skips `entry` and the results that follow it with no gap, as far as the cursor jumps.
  Outgoing jump(Cursor& cursor, const Entries::const_iterator& entry) const;
  /// Skips up to `to`, or for a stream of whole results, up to the next that lacks its graph.
  Outgoing skip(Cursor& cursor, Version to, std::string_view reason) const;
  /// The first run of versions without graphs that the cursor has yet to pass. Null for none.
  const events::Lineage::Run* next_graphless(const Cursor& cursor) const;

  std::chrono::seconds step_;
  Entries entries_;
  /// The groups of the newest entry.
  std::shared_ptr<const screen::Listing> shown_;
  Version newest_;
  Flow early_;
  Flow whole_;
  /// The newest runs of results whose graphs are missing. A run outlasts its entries, so that even
  /// a long one is skipped for its true reason.
  std::vector<events::Lineage::Run> graphless_;
  /// The newest result's, if it had no quotes.
  std::optional<events::Lineage> silent_;
};

/// If the screen may await graphs up to `until`, tells it that they will not come.
std::optional<Outgoing> give_up_graphs(Channel::Cursor& cursor, Version until);

/// Moves the cursor on to `to`, and tells the screen why.
Outgoing skip_to(Channel::Cursor& cursor, Version to, std::chrono::seconds step,
                 std::string_view reason);

}  // namespace comove::publisher
