#include "roles/publisher/channel.hpp"

#include <fmt/compile.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "screen/encode.hpp"
#include "wire/result.hpp"
#include "wire/versions.hpp"

namespace comove::publisher {
namespace {

using Cause = events::Gap::Cause;

constexpr std::string_view kSlowReader = "slow reader";
/// A graph usually follows its groups within a tenth of this.
constexpr Duration kUsualGraphWait = 500ms;

std::shared_ptr<const std::string> share(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

/// Replaces what copies may share with a copy that can be changed.
template <typename Shared>
Shared& renew(std::shared_ptr<const Shared>& shared) {
  const auto copy = std::make_shared<Shared>(*shared);
  shared = copy;
  return *copy;
}

}  // namespace

void Channel::add(const wire::Result& result, const Moment& moment,
                  const documents::KnownEvents& events) {
  events::Lineage lineage = events::Lineage::of(result);
  if (lineage.version <= newest_) {
    return;
  }
  newest_ = lineage.version;
  if (!result.graph_pending()) give_up_before(newest_);
  if (const auto silent = std::exchange(silent_, {});
      silent && silent->version == lineage.follows) {
    lineage.absorb(*silent, step_);
  }
  if (result.no_quotes()) {
    early_.decided_at = to_time(result.decided_at_ns());
    early_.arrived = moment.now;
    silent_ = std::move(lineage);
    return;
  }
  const auto entry = std::make_shared<Entry>(Entry{std::move(lineage), moment.now});
  auto listing = std::make_shared<const screen::Listing>(documents::listing_of(result));
  entry->groups = listing->share();
  if (shown_) {
    entry->lean_groups = share(listing->as_edits_of(*shown_));
    entry->base = early_.shown;
  }
  shown_ = std::move(listing);
  const UnixNanos decided_at = to_time(result.decided_at_ns());
  entry->early.number = count_in(Form::kGroupsFirst, newest_, decided_at, moment);
  if (result.definition() != 0) {
    entry->whole = {documents::whole_fields(result, events),
                    count_in(Form::kWhole, newest_, decided_at, moment)};
  } else {
    entry->pending = std::make_shared<const documents::Fields>(result, events);
    entry->early.fields = entry->pending->early();
    if (!result.graph_pending()) settle(*entry, wire::report_of(result), moment);
  }
  entries_.push_back(entry);
  if (entries_.size() > kKeptResults) entries_.erase(entries_.begin());
}

void Channel::extend_back(const Channel& older) {
  if (entries_.empty() || older.newest_ != follows()) return;
  if (older.silent_) renew(entries_.front()).absorb(*older.silent_, step_);
  const auto taken =
      std::min<std::ptrdiff_t>(std::ssize(older.entries_), kKeptResults - entries_.size());
  entries_.insert(entries_.begin(), older.entries_.end() - taken, older.entries_.end());
}

void Channel::add(const wire::GraphReport& report, const Moment& moment) {
  const Version version = to_version(report.version());
  give_up_before(version);
  const auto entry = std::ranges::find(entries_, version, &Entry::version);
  if (entry != entries_.end() && (*entry)->pending) settle(renew(*entry), report, moment);
}

std::uint64_t Channel::count_in(Form form, Version version, UnixNanos decided_at,
                                const Moment& moment) {
  Flow& own = form == Form::kWhole ? whole_ : early_;
  own = {version, decided_at, moment.now, own.timely};
  return own.timely += is_current(moment, form) ? 1 : 0;
}

void Channel::settle(Entry& entry, const wire::GraphReport& report, const Moment& moment) {
  entry.graph = entry.pending->graph(report);
  if (!report.missing()) {
    const UnixNanos whole_at = std::max(entry.pending->decided_at(), to_time(report.whole_at_ns()));
    entry.whole = {entry.pending->whole(report),
                   count_in(Form::kWhole, entry.version, whole_at, moment)};
  } else if (!graphless_.empty() && graphless_.back().until + step_ == entry.version) {
    graphless_.back().until = entry.version;
  } else {
    if (graphless_.size() == kKeptResults) graphless_.erase(graphless_.begin());
    graphless_.push_back({entry.version - step_, entry.version});
  }
  entry.pending.reset();
}

void Channel::give_up_before(Version version) {
  // One that is pending is among the newest, and the others need not be fetched from memory.
  for (auto& entry : std::views::reverse(entries_)) {
    if (entry->version >= version) continue;
    if (!entry->pending) break;
    renew(entry).pending.reset();
  }
}

Term Channel::term(Form form) const {
  const Duration limit = step_ + screen::kStaleMargin;
  const Flow& own = flow(form);
  // A fast feed can push the newest whole result out before it is old.
  const bool is_gone = own.shown != early_.shown && own.shown < entries_.front()->version;
  return own.arrived && !is_gone ? Term{*own.arrived + limit, own.decided_at + limit} : Term{};
}

bool Channel::lacks_graph(const Moment& moment) const {
  const auto next = after(whole_.shown);
  return next != entries_.end() &&
         (!(*next)->pending || moment.now - (*next)->arrived > kUsualGraphWait);
}

void Channel::join(Cursor& cursor) const {
  cursor = {.form = cursor.form,
            .covered = cursor.covered,
            .joined = flow(cursor.form).timely,
            .graphs_covered = cursor.graphs_covered};
  if (cursor.covered) cursor.covered = wire::floor_version(*cursor.covered, step_);
}

std::optional<Outgoing> Channel::next(Cursor& cursor, UnixNanos latest, bool lean) const {
  if (!cursor.covered) {
    cursor.covered = newest_shown(cursor.form) - step_;
  }
  const bool wants_whole = cursor.form == Form::kWhole;
  const auto place = after(*cursor.covered);
  if (place == entries_.end() || (wants_whole && (*place)->pending)) {
    return {};
  }
  if (auto skipped = approach(cursor, place)) return skipped;
  const Entry& entry = **place;
  const bool as_edits = lean && entry.lean_groups && cursor.holds == entry.base;
  if (!cursor.graphs_covered) cursor.graphs_covered = cursor.covered;
  cursor.covered = cursor.holds = entry.version;
  const Duration age = std::max(Duration::zero(), latest - entry.version);
  return Outgoing{
      .head = fmt::format(FMT_COMPILE("{}{}{}"), screen::result_head(entry.version, age),
                          (wants_whole ? *entry.whole : entry.early).fields,
                          documents::groups_key(as_edits ? entry.base : Version{})),
      .body = as_edits ? entry.lean_groups : entry.groups,
      .late = age > screen::kLateAfter,
      .newest = entry.version == newest_shown(cursor.form)};
}

std::optional<Outgoing> Channel::skip_rest(Cursor& cursor) const {
  if (!cursor.covered || *cursor.covered >= newest_) return {};
  if (*cursor.covered >= early_.shown) {
    const Version from = *cursor.covered + step_;
    const events::Gap gap = from < newest_ ? silent_->gap_from(from, step_)
                                           : events::Gap{from, from, events::Gap::Cause::kNoQuotes};
    return skip(cursor, gap.to, documents::skip_reason(gap.cause));
  }
  const auto entry = after(*cursor.covered);
  if (auto skipped = approach(cursor, entry)) return skipped;
  const auto last = std::adjacent_find(entry, entries_.end(), [&](const auto& a, const auto& b) {
    return b->version != a->version + step_;
  });
  return skip(cursor, last == entries_.end() ? early_.shown : (*last)->version,
              documents::skip_reason(events::Gap::Cause::kNotKept));
}

std::optional<Outgoing> Channel::next_graph(Cursor& cursor) const {
  if (cursor.form == Form::kWhole || !cursor.graphs_covered || !cursor.covered) return {};
  const auto place = after(*cursor.graphs_covered);
  if (place == entries_.end()) return {};
  const Entry* const entry = place->get();
  if (auto lost = give_up_graphs(cursor, entry->follows)) return lost;
  if (entry->version > cursor.covered || entry->pending) return {};
  if (entry->graph.empty()) return give_up_graphs(cursor, entry->version);
  cursor.graphs_covered = entry->version;
  return Outgoing{entry->graph};
}

Channel::Entries::const_iterator Channel::after(Version version) const {
  // Nearly every screen is up to date, or one result behind.
  const auto is_covered = [version](const auto& entry) { return entry->version <= version; };
  return std::find_if(entries_.rbegin(), entries_.rend(), is_covered).base();
}

std::optional<Outgoing> Channel::approach(Cursor& cursor,
                                          const Entries::const_iterator& place) const {
  const Entry* const entry = place->get();
  const Version covered = *cursor.covered;
  if (const auto* run = next_graphless(cursor); run != nullptr && run->after <= covered) {
    return skip_to(cursor, run->until, step_, documents::skip_reason(Cause::kNoGraph));
  }
  const Flow& own = flow(cursor.form);
  const bool is_there = cursor.form == Form::kGroupsFirst || entry->whole;
  if (is_there) {
    const Edition& edition = cursor.form == Form::kWhole ? *entry->whole : entry->early;
    if (own.timely - std::max(edition.number, cursor.joined) >= kMaxUnread) {
      cursor.jumps_to = own.shown;
    }
  }
  const bool jumps = entry->version < cursor.jumps_to;
  if (covered + step_ < entry->version) {
    const events::Gap gap = entry->gap_from(covered + step_, step_);
    // Results that we have dropped since are ones that a slow reader left unread.
    if (!jumps || gap.cause != Cause::kNotKept) {
      return skip(cursor, gap.to, documents::skip_reason(gap.cause));
    }
    if (gap.to + step_ < entry->version) {
      return skip(cursor, gap.to, kSlowReader);
    }
  }
  if (jumps) return jump(cursor, place);
  if (!is_there) return skip(cursor, entry->version, documents::skip_reason(Cause::kNotKept));
  return {};
}

Outgoing Channel::jump(Cursor& cursor, const Entries::const_iterator& entry) const {
  const auto last = std::adjacent_find(entry, entries_.end(), [&](const auto& a, const auto& b) {
    return b->version >= cursor.jumps_to || b->version != a->version + step_;
  });
  invariant(last != entries_.end(), "a screen jumps to a result that is kept");
  return skip(cursor, (*last)->version, kSlowReader);
}

Outgoing Channel::skip(Cursor& cursor, Version to, std::string_view reason) const {
  const events::Lineage::Run* run = next_graphless(cursor);
  return skip_to(cursor, run != nullptr ? std::min(to, run->after) : to, step_, reason);
}

const events::Lineage::Run* Channel::next_graphless(const Cursor& cursor) const {
  if (cursor.form != Form::kWhole) return nullptr;
  const auto run =
      std::ranges::upper_bound(graphless_, *cursor.covered, {}, &events::Lineage::Run::until);
  return run == graphless_.end() ? nullptr : &*run;
}

std::optional<Outgoing> give_up_graphs(Channel::Cursor& cursor, Version until) {
  if (cursor.form == Form::kWhole || !cursor.graphs_covered || !cursor.covered) return {};
  until = std::min(until, *cursor.covered);
  if (until <= cursor.graphs_covered) return {};
  cursor.graphs_covered = until;
  return Outgoing{screen::graphs_not_kept_json(until)};
}

Outgoing skip_to(Channel::Cursor& cursor, Version to, std::chrono::seconds step,
                 std::string_view reason) {
  const Version from = *cursor.covered + step;
  if (cursor.graphs_covered == cursor.covered) cursor.graphs_covered = to;
  cursor.covered = to;
  return {.head = screen::skipped_json(from, to, reason), .skip = true};
}

}  // namespace comove::publisher
