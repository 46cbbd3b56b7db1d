#include "risk/service.hpp"

#include <utility>

#include "users/entries.hpp"

namespace comove::risk {

Service::Service(Env& env, const Cluster& cluster, const NodeSpec& self, Aliases aliases,
                 std::function<void()> on_news, Transport transport)
    : env_(env),
      cluster_(cluster),
      self_(self),
      aliases_(std::move(aliases)),
      on_news_(std::move(on_news)),
      transport_(std::move(transport)),
      catalog_(env, cluster, self.name,
               {kBookPrefix, kRulePrefix, kRuleStatePrefix, kAlertPrefix, kAlertingKey,
                kDestinationPrefix, lists::kViewPrefix, kHeldPrefix, users::kTokenPrefix,
                users::kEndedPrefix},
               std::bind_front(&Service::take, this)) {}

Service::Parts::Parts(Service& service, bool is_candidate)
    : attachments(service.env_, service.cluster_, service.self_.name),
      books(service.env_, attachments, service.aliases_, [&service] { service.tell_news(); }),
      alerts(attachments, [&service] { service.tell_news(); }),
      market(service.env_, service.cluster_, service.self_.name, is_candidate,
             {.on_news = [&service] { service.tell_news(); },
              .on_rewind =
                  [this] {
                    if (alerter) alerter->start_again();
                  }}) {
  if (!is_candidate) return;
  alerter.emplace(service.env_, service.cluster_, service.self_, service.catalog_,
                  Evaluation::Sources{service.catalog_.copy(), rules, books, market}, alerts,
                  service.transport_);
}

Service::Parts& Service::parts() {
  if (!parts_) parts_.emplace(*this, cluster_.rank(self_) < Alerter::kCandidates);
  return *parts_;
}

void Service::take(const std::vector<std::string>& keys) {
  bool has_new_rules = false;
  for (const std::string& key : keys) {
    const wire::CatalogEntry* entry = catalog_.copy().find(key);
    if (key.starts_with(kBookPrefix)) parts().books.take(key, entry);
    if (key.starts_with(kAlertPrefix)) parts().alerts.take(key, entry);
    if (key.starts_with(kRulePrefix)) {
      parts().rules.take(key, entry, aliases_);
      has_new_rules = true;
    }
  }
  if (has_new_rules && parts_->alerter) parts_->market.follow(parts_->rules);
}

void Service::tell_news() {
  if (parts_->alerter) parts_->alerter->wake();
  on_news_();
}

Service::Status Service::status() {
  if (!parts_ || !parts_->alerter || !parts_->alerter->is_holder()) return {};
  const Catalog& catalog = catalog_.copy();
  const wire::Alerting recorded = alerting();
  Status status{
      fmt::format("checks {} rules", std::ranges::distance(catalog.starting_with(kRulePrefix)))};
  for (const auto& [key, entry] : catalog.starting_with(kDestinationPrefix)) {
    const wire::Alerting::Delivery delivery = delivery_in(recorded, entry);
    const std::size_t waiting =
        undelivered(parts_->alerts, delivery).value_or(AlertLog::Alerts{}).size();
    status.undelivered_alerts += waiting;
    if (delivery.error().empty()) continue;
    ++status.failing_destinations;
    status.text += fmt::format("; CANNOT deliver {} alerts to {}: {}", waiting,
                               delivery.destination(), delivery.error());
  }
  return status;
}

}  // namespace comove::risk
