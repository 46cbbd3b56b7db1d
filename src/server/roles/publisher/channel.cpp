#include "roles/publisher/channel.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/error.hpp"
#include "screen/encode.hpp"
#include "wire/versions.hpp"

namespace comove::publisher {
namespace {

constexpr std::string_view kSlowReader = "slow reader";

}  // namespace

void Channel::add(const wire::Result& result, const Moment& moment,
                  const documents::KnownEvents& events) {
  events::Lineage lineage = events::Lineage::of(result);
  if (lineage.version <= newest_) {
    return;
  }
  newest_ = lineage.version;
  decided_at_ = to_time(result.decided_at_ns());
  arrived_ = moment.now;
  if (const auto silent = std::exchange(silent_, {});
      silent && silent->version == lineage.follows) {
    lineage.absorb(*silent, step_);
  }
  if (result.no_quotes()) {
    silent_ = std::move(lineage);
    return;
  }
  timely_ += is_current(moment) ? 1 : 0;
  Entry entry{std::move(lineage), timely_,
              std::make_shared<const std::string>(documents::result_body(result, events))};
  if (!entries_.empty()) {
    entry.lean_body =
        std::make_shared<const std::string>(documents::lean_body(result, shown_, events));
    entry.base = newest_shown();
  }
  entries_.push_back(std::move(entry));
  shown_ = result;
  if (entries_.size() > kKeptResults) {
    entries_.pop_front();
  }
}

bool Channel::is_flowing(const Moment& moment) const {
  const Duration limit = step_ + screen::kStaleMargin;
  return newest_ != Version{} && moment.latest && moment.now - arrived_ <= limit &&
         *moment.latest - decided_at_ <= limit;
}

Channel::Cursor Channel::join(std::optional<Version> after) const {
  if (after) {
    after = wire::floor_version(*after, step_);
  }
  return {.covered = after, .joined = timely_};
}

std::optional<Outgoing> Channel::next(Cursor& cursor, UnixNanos latest, bool lean) const {
  if (!cursor.covered) {
    cursor.covered = newest() - step_;
  }
  const Version covered = *cursor.covered;
  const auto entry = std::ranges::upper_bound(entries_, covered, {}, &Entry::version);
  if (entry == entries_.end()) {
    return {};
  }
  if (timely_ - std::max(entry->number, cursor.joined) >= kMaxUnread) {
    cursor.jumps_to = newest();
  }
  const bool jumps = entry->version < cursor.jumps_to;
  if (covered + step_ < entry->version) {
    const events::Gap gap = entry->gap_from(covered + step_, step_);
    // Results that we have dropped since are ones that a slow reader left unread.
    if (!jumps || gap.cause != events::Gap::Cause::kNotKept) {
      return skip(cursor, gap.to, documents::skip_reason(gap.cause));
    }
    if (gap.to + step_ < entry->version) {
      return skip(cursor, gap.to, kSlowReader);
    }
  }
  if (jumps) {
    return jump(cursor, entry);
  }
  const bool as_edits = lean && entry->lean_body && cursor.holds == entry->base;
  cursor.covered = cursor.holds = entry->version;
  const Duration age = std::max(Duration::zero(), latest - entry->version);
  return Outgoing{screen::result_head(entry->version, age),
                  as_edits ? entry->lean_body : entry->body, age > screen::kLateAfter};
}

Outgoing Channel::jump(Cursor& cursor, const std::deque<Entry>::const_iterator& entry) const {
  const auto last = std::adjacent_find(entry, entries_.end(), [&](const Entry& a, const Entry& b) {
    return b.version >= cursor.jumps_to || b.version != a.version + step_;
  });
  invariant(last != entries_.end(), "a screen jumps to a result that is kept");
  return skip(cursor, last->version, kSlowReader);
}

Outgoing Channel::skip(Cursor& cursor, Version to, std::string_view reason) const {
  const Version from = *cursor.covered + step_;
  cursor.covered = to;
  return {.head = screen::skipped_json(from, to, reason), .skip = true};
}

}  // namespace comove::publisher
