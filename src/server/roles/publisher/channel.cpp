#include "roles/publisher/channel.hpp"

#include <algorithm>

#include "screen/encode.hpp"

namespace comove::publisher {

void Channel::add(const wire::Result& result, const Moment& moment) {
  const Version version = to_version(result.version());
  if (version <= newest()) {
    return;
  }
  entries_.push_back({.version = version,
                      .follows = to_version(result.follows()),
                      .empty_after = to_version(result.empty_after()),
                      .empty_until = to_version(result.empty_until()),
                      .decided_at = to_time(result.decided_at_ns()),
                      .arrived = moment.now,
                      .body = std::make_shared<const std::string>(screen::result_body(result))});
  timely_ += is_current(moment) ? 1 : 0;
  entries_.back().number = timely_;
  if (entries_.size() > kKeptResults) {
    entries_.pop_front();
  }
}

bool Channel::is_current(const Moment& moment) const {
  if (entries_.empty() || !moment.latest) {
    return false;
  }
  const Entry& entry = entries_.back();
  const Duration limit = step_ + screen::kStaleMargin;
  return moment.now - entry.arrived <= limit && *moment.latest - entry.decided_at <= limit;
}

Channel::Cursor Channel::join(std::optional<Version> after) const {
  if (after) {
    *after -= after->time_since_epoch() % step_;
  }
  return {.covered = after, .joined = timely_};
}

std::optional<Outgoing> Channel::next(Cursor& cursor, UnixNanos latest) const {
  const Version covered = cursor.covered.value_or(newest() - step_);
  const auto entry = std::ranges::upper_bound(entries_, covered, {}, &Entry::version);
  if (entry == entries_.end()) {
    return {};
  }
  if (timely_ - std::max(entry->number, cursor.joined) >= kMaxUnread) {
    return skip(cursor, newest() - step_, "slow reader");
  }
  const Version before = entry->version - step_;
  if (covered < before) {
    if (covered < entry->follows) {
      return skip(cursor, std::min(entry->follows, before), "not kept");
    }
    if (covered < entry->empty_after) {
      return skip(cursor, std::min(entry->empty_after, before), "pipeline behind");
    }
    if (covered < entry->empty_until) {
      return skip(cursor, std::min(entry->empty_until, before), "no quotes");
    }
    return skip(cursor, before, "pipeline behind");
  }
  cursor.covered = entry->version;
  const Duration age = std::max(Duration::zero(), latest - entry->version);
  return Outgoing{screen::result_head(entry->version, age), entry->body, age > screen::kLateAfter};
}

Outgoing Channel::skip(Cursor& cursor, Version to, std::string_view reason) const {
  const Version from = *cursor.covered + step_;
  cursor.covered = to;
  return {.head = screen::skipped_json(from, to, reason), .skip = true};
}

}  // namespace comove::publisher
