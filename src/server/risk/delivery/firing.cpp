#include "risk/delivery/firing.hpp"

#include "risk/checking/outages.hpp"

namespace comove::risk {

Firing::Round Firing::due(const Catalog& catalog, UnixNanos now, std::size_t most) const {
  Round round;
  if (now < due_at_) return round;
  for (auto next = alerts_.upper_bound(repeated_through_);
       next != alerts_.end() && round.notices.size() < most; ++next) {
    const auto& [id, sent] = *next;
    std::optional<UnixNanos> end = sent.ended_at;
    if (!end && now >= sent.until && !still_holds(sent.alert, catalog)) end = now - kBackdating;
    round.notices.push_back({&sent.alert, end.value_or(now + kLease)});
    if (end) round.ended.emplace_back(id, *end);
    round.through = id;
  }
  return round;
}

void Firing::pass(const Round& round, UnixNanos now) {
  if (round.through == 0) return;
  for (const auto& [id, end] : round.ended) {
    alerts_.at(id).ended_at = end;
    if (now >= end + kResolvingTime) alerts_.erase(id);
  }
  repeated_through_ = round.through;
  if (alerts_.upper_bound(repeated_through_) != alerts_.end()) return;
  repeated_through_ = 0;
  due_at_ = now + kRepeatPeriod;
}

}  // namespace comove::risk
