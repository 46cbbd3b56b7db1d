#include "risk/sender.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "risk/rules.hpp"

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

std::optional<std::set<std::string>> rules_to_hold(AlertLog& log, const wire::Alerting& alerting) {
  std::uint64_t through = alerting.last_id();
  for (const auto& delivery : alerting.deliveries())
    through = std::min(through, delivery.through());
  const std::optional<AlertLog::Alerts> waiting =
      log.after(through, SIZE_MAX, [&](const auto& alert) { return is_owed(alert, alerting); });
  if (!waiting) return std::nullopt;
  std::set<std::string> rules;
  if (waiting->size() <= kMostUndelivered) return rules;
  absl::flat_hash_map<std::string_view, std::size_t> counts;
  for (const wire::Alert* alert : *waiting) {
    if (counts[alert->rule()]++ == kMostUndeliveredOfOne) rules.insert(alert->rule());
  }
  return rules;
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
    if (route.is_busy || env_.now() < route.due) continue;
    wire::Alerting::Delivery delivery = delivery_in(recorded, entry);
    delivery.set_through(std::max(delivery.through(), route.through));
    const std::optional<AlertLog::Alerts> alerts = undelivered(log_, delivery, route.batch);
    if (alerts && alerts->empty()) {
      route.through = recorded.last_id();
      route.error = "";
    } else if (alerts) {
      post(route, value_in<wire::Destination>(&entry), *alerts, now);
    }
  }
}

void Sender::post(Route& route, const wire::Destination& destination,
                  const AlertLog::Alerts& alerts, UnixNanos now) {
  if (!route.lane) route.lane = env_.make_lane("delivery");
  route.is_busy = true;
  const auto error = std::make_shared<std::string>();
  route.lane->post(
      [this, error, post = post_of(destination, alerts, cluster_, now)] {
        *error = transport_(post, stop_.get_token());
      },
      [this, error, &route, last = alerts.back()->id()] {
        const bool is_taken = error->empty();
        if (is_taken) route.through = last;
        route.error = *error;
        route.batch = std::clamp<std::size_t>(is_taken ? 2 * route.batch : route.batch / 2, 1,
                                              kMostInOnePost);
        route.pause = is_taken ? 0s : std::clamp(2 * route.pause, kShortestPause, kLongestPause);
        route.due = env_.now() + route.pause;
        route.is_busy = false;
        on_sent_();
      });
}

void Sender::report(const Catalog& catalog, wire::Alerting& next) const {
  const wire::Alerting before = next;
  next.clear_deliveries();
  for (const auto& [key, entry] : catalog.starting_with(kDestinationPrefix)) {
    wire::Alerting::Delivery& delivery = *next.add_deliveries() = delivery_in(before, entry);
    if (const auto route = routes_.find(key); route != routes_.end()) {
      delivery.set_through(std::max(delivery.through(), route->second.through));
      if (route->second.error) delivery.set_error(*route->second.error);
    }
  }
}

}  // namespace comove::risk
