#include "risk/delivery/sender.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "risk/checking/outages.hpp"

namespace comove::risk {
namespace {

bool is_owed_to(const wire::Alert& alert, const wire::Alerting::Delivery& delivery) {
  return alert.id() > delivery.through() &&
         std::ranges::count(alert.to(), delivery.destination()) > 0;
}

}  // namespace

wire::Alerting::Delivery delivery_in(const wire::Alerting& alerting,
                                     const wire::CatalogEntry& destination) {
  using Delivery = wire::Alerting::Delivery;
  const std::string name = destination.key().substr(kDestinationPrefix.size());
  const auto found = std::ranges::find(alerting.deliveries(), name, &Delivery::destination);
  Delivery delivery = found != alerting.deliveries().end() ? *found : Delivery{};
  delivery.set_destination(name);
  delivery.set_through(
      std::max(delivery.through(), value_in<wire::Destination>(&destination).after()));
  return delivery;
}

std::optional<AlertLog::Alerts> undelivered(AlertLog& log, const wire::Alerting::Delivery& delivery,
                                            std::size_t limit) {
  return log.after(delivery.through(), limit,
                   [&](const wire::Alert& alert) { return is_owed_to(alert, delivery); });
}

bool is_owed(const wire::Alert& alert, const wire::Alerting& alerting) {
  return std::ranges::any_of(alerting.deliveries(),
                             [&](const auto& delivery) { return is_owed_to(alert, delivery); });
}

std::optional<Backlogs> backlogs_in(AlertLog& log, const wire::Alerting& alerting) {
  std::uint64_t through = alerting.last_id();
  for (const auto& delivery : alerting.deliveries())
    through = std::min(through, delivery.through());
  const std::optional<AlertLog::Alerts> waiting =
      log.after(through, SIZE_MAX, [&](const auto& alert) { return is_owed(alert, alerting); });
  if (!waiting) return std::nullopt;
  Backlogs backlogs;
  if (waiting->size() <= kMostUndelivered) return backlogs;
  absl::flat_hash_map<std::string_view, AlertLog::Alerts> by_owner;
  for (const wire::Alert* alert : *waiting) by_owner[alert->owner()].push_back(alert);
  for (const auto& [owner, own] : by_owner) {
    if (own.size() <= kMostUndelivered / by_owner.size()) continue;
    for (const wire::Alerting::Delivery& delivery : alerting.deliveries()) {
      if (delivery.error().empty() && waiting->size() <= kMostUndeliveredInABurst) continue;
      const auto waits = [&](const wire::Alert* alert) { return is_owed_to(*alert, delivery); };
      if (std::cmp_greater(std::ranges::count_if(own, waits), kMostUndeliveredOfOne)) {
        backlogs[std::string{owner}].insert(delivery.destination());
      }
    }
  }
  return backlogs;
}

Sender::Sender(Env& env, std::string cluster, AlertLog& log, Transport transport,
               std::function<void()> on_sent)
    : env_(env),
      cluster_(std::move(cluster)),
      log_(log),
      transport_(std::move(transport)),
      on_sent_(std::move(on_sent)) {}

void Sender::send(const Catalog& catalog, const wire::Alerting& recorded, UnixNanos now) {
  std::erase_if(routes_, [&](const auto& each) {
    return !each.second.is_busy && catalog.find(each.first) == nullptr;
  });
  for (const auto& [key, entry] : catalog.starting_with(kDestinationPrefix)) {
    Route& route = routes_[key];
    if (std::exchange(route.revision, entry.revision()) != entry.revision()) route.due = env_.now();
    if (!route.is_busy && env_.now() >= route.due) send_to(route, entry, catalog, recorded, now);
  }
}

bool Sender::has_duties() const {
  return std::ranges::any_of(
      routes_, [](const auto& each) { return each.second.firing && !each.second.firing->empty(); });
}

void Sender::pause() {
  for (auto& [key, route] : routes_) {
    if (!route.is_busy) route.firing.reset();
  }
}

void Sender::send_to(Route& route, const wire::CatalogEntry& entry, const Catalog& catalog,
                     const wire::Alerting& recorded, UnixNanos now) {
  wire::Alerting::Delivery delivery = delivery_in(recorded, entry);
  if (route.gone_in == entry.revision() || delivery.gone_in() == entry.revision()) return;
  const auto destination = value_in<wire::Destination>(&entry);
  if (destination.url().empty()) {
    route.error = "it is held after a restore; put it again, or run `comove tokens reinstate`";
    return;
  }
  delivery.set_through(std::max(delivery.through(), route.through));
  const bool is_alertmanager = destination.kind() == wire::Destination::ALERTMANAGER;
  if (!is_alertmanager) route.firing.reset();
  if (is_alertmanager && !route.firing) route.firing = recall(delivery, catalog, now);
  const std::optional<AlertLog::Alerts> alerts = undelivered(log_, delivery, route.batch);
  if (!alerts || (is_alertmanager && !route.firing)) return;
  if (alerts->empty()) route.through = recorded.last_id();
  Firing::Round repeats;
  if (is_alertmanager) repeats = route.firing->due(catalog, now, route.batch);
  if (alerts->empty() && repeats.notices.empty()) {
    route.error = "";
  } else if (is_alertmanager) {
    page(route, destination, *alerts, std::move(repeats), now);
  } else {
    const auto batch =
        std::make_shared<const std::vector<wire::Alert>>(log_.whole(*alerts, kMostBytesInOnePost));
    post(
        route, [=, this] { return webhook_post(destination, *batch, cluster_, now); },
        batch->size(), [&route, last = batch->back().id()] { route.through = last; });
  }
}

/// What the destination has taken already, and may not know the end of. Empty while pages are being
/// read.
std::optional<Firing> Sender::recall(const wire::Alerting::Delivery& delivery,
                                     const Catalog& catalog, UnixNanos now) {
  const auto least_end = [](const wire::Alert& alert) {
    return UnixNanos{1us * static_cast<std::int64_t>(alert.id())} + Firing::kLeastLife;
  };
  // Another sender may have failed before it told of these ends. An outage's has no rule.
  const auto ends =
      log_.after((now - Firing::kLease).time_since_epoch() / 1us, SIZE_MAX, is_an_end);
  if (!ends) return std::nullopt;
  absl::flat_hash_map<std::tuple<std::string_view, std::string_view, std::string_view>,
                      std::int64_t>
      ended_since;
  for (const wire::Alert* end : *ends) {
    auto& since = ended_since.try_emplace({end->owner(), end->rule(), end->book()}, end->since())
                      .first->second;
    since = std::min(since, end->since());
  }
  const auto has_just_ended = [&](const wire::Alert& alert) {
    const auto found = ended_since.find({alert.owner(), alert.rule(), alert.book()});
    return found != ended_since.end() && alert.version() >= found->second;
  };
  const auto alerts = log_.after(0, SIZE_MAX, [&](const wire::Alert& alert) {
    return alert.id() <= delivery.through() && !is_an_end(alert) &&
           std::ranges::count(alert.to(), delivery.destination()) > 0 &&
           (now < least_end(alert) + Firing::kLease || has_just_ended(alert) ||
            still_holds(alert, catalog));
  });
  if (!alerts) return std::nullopt;
  Firing firing;
  for (const wire::Alert* alert : *alerts) firing.add(*alert, least_end(*alert));
  return firing;
}

/// Alertmanager is not sent `resumed` or `ended`: the alert is resolved instead.
void Sender::page(Route& route, const wire::Destination& destination,
                  const AlertLog::Alerts& alerts, Firing::Round repeats, UnixNanos now) {
  std::vector<Notice> notices = std::exchange(repeats.notices, {});
  std::vector<wire::Alert> fresh;
  for (const wire::Alert* alert : alerts) {
    if (is_an_end(*alert)) continue;
    notices.push_back({alert, now + Firing::kLease});
    fresh.push_back(*alert);
  }
  const auto on_taken = [&route, now, fresh = std::move(fresh), repeats = std::move(repeats),
                         last = alerts.empty() ? route.through : alerts.back()->id()] {
    route.through = last;
    for (const wire::Alert& alert : fresh) route.firing->add(alert, now + Firing::kLeastLife);
    route.firing->pass(repeats, now);
  };
  if (notices.empty()) return on_taken();
  post(
      route, [made = alertmanager_post(destination, notices, cluster_)] { return made; },
      route.batch, on_taken);
}

void Sender::post(Route& route, std::function<Post()> make, std::size_t size,
                  std::function<void()> on_taken) {
  if (!route.lane) route.lane = env_.make_lane("delivery");
  route.is_busy = true;
  const auto reply = std::make_shared<Reply>();
  const auto done = [this, reply, &route, size, revision = route.revision,
                     on_taken = std::move(on_taken)] {
    if (reply->error.empty()) {
      on_taken();
      route.batch = std::min(2 * route.batch, kMostInOnePost);
      route.pause = 0s;
    } else {
      route.batch = reply->is_too_large ? (size + 1) / 2 : size;
      route.pause = std::clamp(2 * route.pause, kShortestPause,
                               reply->is_overloaded ? kLongestPauseForOverload : kLongestPause);
    }
    if (reply->is_gone) route.gone_in = revision;
    route.error = reply->error;
    // What its former address asks for does not bind a destination that has just been put again.
    if (revision == route.revision)
      route.due = env_.now() + std::max(route.pause, reply->retry_after);
    route.is_busy = false;
    on_sent_();
  };
  route.lane->post(
      [this, reply, make = std::move(make)] { *reply = transport_(make(), stop_.get_token()); },
      done);
}

void Sender::report(const Catalog& catalog, wire::Alerting& next) const {
  const wire::Alerting before = next;
  next.clear_deliveries();
  for (const auto& [key, entry] : catalog.starting_with(kDestinationPrefix)) {
    wire::Alerting::Delivery& delivery = *next.add_deliveries() = delivery_in(before, entry);
    if (const auto route = routes_.find(key); route != routes_.end()) {
      delivery.set_through(std::max(delivery.through(), route->second.through));
      delivery.set_gone_in(std::max(delivery.gone_in(), route->second.gone_in));
      if (route->second.error) delivery.set_error(*route->second.error);
    }
  }
}

}  // namespace comove::risk
