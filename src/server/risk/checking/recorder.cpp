#include "risk/checking/recorder.hpp"

#include <algorithm>
#include <utility>

#include "risk/checking/findings.hpp"
#include "risk/delivery/sender.hpp"

namespace comove::risk {
namespace {

/// Each count goes over all the alerts.
constexpr Duration kCountPeriod = 1s;

}  // namespace

void Recorder::record(std::vector<wire::Alert> alerts, UnixNanos now, bool is_whole,
                      std::size_t most, wire::Alerting& head, wire::CatalogChange& change) {
  Outages::Draft outages;
  outages_.fold(alerts, now, outages);
  outages_.review(alerts, now, is_whole, most, outages);
  for (const auto& [owner, outage] : outages) {
    add_write(change, kOutagePrefix + owner, outage ? &*outage : nullptr);
  }
  const std::uint64_t now_us = now.time_since_epoch() / 1us;
  for (wire::Alert& alert : alerts) {
    head.set_last_id(std::max(head.last_id() + 1, now_us));
    alert.set_id(head.last_id());
  }
  log_.append(std::move(alerts), change);
}

bool Recorder::has_duties() const {
  return !catalog_.starting_with(kOutagePrefix).empty() || found_bytes(catalog_) > 0;
}

void Recorder::make_room(std::uint64_t recorded_id, UnixNanos now, wire::Alerting& head,
                         wire::CatalogChange& change) {
  const bool is_outdated = recorded_id > counted_id_ && now >= counted_at_ + kCountPeriod;
  // A log that has lost its end has fewer alerts than were counted.
  if (!is_owners_newest_ || is_outdated || recorded_id < counted_id_) {
    is_owners_newest_ = log_.owners_newest(recorded_id);
    counted_at_ = now;
    counted_id_ = recorded_id;
  }
  if (!is_owners_newest_) return;
  const auto is_needed = [&](const wire::Alert& alert) {
    return (*is_owners_newest_)(alert) || is_owed(alert, head) ||
           (!alert.to().empty() && still_holds(alert, catalog_));
  };
  head.set_dropped_through(std::max(head.dropped_through(), log_.make_room(is_needed, change)));
}

}  // namespace comove::risk
