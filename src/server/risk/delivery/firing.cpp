#include "risk/delivery/firing.hpp"

#include "risk/checking/outages.hpp"

namespace comove::risk {

Firing::Round Firing::due(const Catalog& catalog, UnixNanos now, std::size_t most) const {
  Round round;
  if (now < due_at_) return round;
  for (auto next = alerts_.upper_bound(repeated_through_);
       next != alerts_.end() && round.notices.size() < most; ++next) {
    const auto& [alert, until] = next->second;
    const bool has_ended = now >= until && !still_holds(alert, catalog);
    round.notices.push_back({&alert, has_ended ? now : now + kLease});
    if (has_ended) round.ended.push_back(alert.id());
    round.through = alert.id();
  }
  return round;
}

void Firing::pass(const Round& round, UnixNanos now) {
  if (round.through == 0) return;
  for (const std::uint64_t id : round.ended) alerts_.erase(id);
  repeated_through_ = round.through;
  if (alerts_.upper_bound(repeated_through_) != alerts_.end()) return;
  repeated_through_ = 0;
  due_at_ = now + kRepeatPeriod;
}

}  // namespace comove::risk
