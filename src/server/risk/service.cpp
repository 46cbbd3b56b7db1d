#include "risk/service.hpp"

#include <utility>

#include "catalog/active_format.hpp"
#include "risk/checking/findings.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"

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
               {kBookPrefix,
                kRulePrefix,
                kRuleStatePrefix,
                kAlertPrefix,
                kAlertingKey,
                kOutagePrefix,
                prefix_of(KeyKind::kInbox),
                kDestinationPrefix,
                lists::kViewPrefix,
                kHeldPrefix,
                prefix_of(KeyKind::kFence),
                users::kTokenPrefix,
                users::kEndedPrefix,
                kSignInPrefix,
                std::string{Catalog::kRestoredKey},
                std::string{kFormatKey},
                kShardPrefix,
                kCheckerPrefix,
                kTradesPrefix,
                prefix_of(KeyKind::kTradeStream),
                factors::kFittedKey},
               std::bind_front(&Service::take, this)) {
  catalog_.follow_seals([this] {
    if (parts_) parts_->alerter.wake();
  });
}

Service::Parts::Parts(Service& service)
    : attachments(service.env_, service.cluster_, service.self_.name),
      books(service.env_, attachments, service.aliases_, [&service] { service.tell_news(); }),
      alerts(attachments, [&service] { service.tell_news(); }),
      rules(service.cluster_.credentials.secured()),
      market(service.env_, service.cluster_, service.self_.name,
             {.on_news = [&service] { service.tell_news(); },
              .on_rewind = [this] { alerter.start_again(); }}),
      alerter(service.env_, service.cluster_, service.self_, service.catalog_,
              {service.catalog_.copy(), rules, books, market}, alerts, service.transport_),
      folder(service.env_, service.catalog_, books, alerter.checkers()),
      fitter(service.env_, service.catalog_) {}

Service::Parts& Service::parts() {
  if (!parts_) parts_.emplace(*this);
  return *parts_;
}

Gains& Service::gains() {
  const auto newest = [this] {
    return market().newest() ? market().newest()->version() : Version{};
  };
  if (!gains_) gains_.emplace(env_, cluster_, self_.name, catalog_, books(), newest, on_news_);
  return *gains_;
}

void Service::take(const std::vector<std::string>& keys) {
  if (std::exchange(rewinds_, catalog_.rewinds()) != catalog_.rewinds() && parts_) {
    parts_->books.forget_positions(keys);
    parts_->alerter.start_again();
  }
  const auto is_of_books = [](const std::string& key) {
    return key.starts_with(kBookPrefix) || key.starts_with(kTradesPrefix);
  };
  bool has_new_access = false;
  if (std::ranges::any_of(keys, is_of_books)) {
    const std::uint64_t before = parts().books.access_changes();
    parts_->books.take(catalog_.copy(), keys);
    has_new_access = parts_->books.access_changes() != before;
  }
  for (const std::string& key : keys) {
    if (has_new_access && key.starts_with(kBookPrefix)) {
      parts_->alerter.take_book(key.substr(kBookPrefix.size()));
    }
    const wire::CatalogEntry* entry = catalog_.copy().find(key);
    if (key.starts_with(kHoldPrefix) && entry == nullptr) on_news_();
    if (key.starts_with(kAlertPrefix)) parts().alerts.take(key, entry);
    if (key == factors::kFittedKey) parts().fitter.review(parts().market.usual().past());
    if (key.starts_with(kSignInPrefix)) parts().rules.take_sign_in(key, entry);
    if (key.starts_with(kRulePrefix)) {
      parts().rules.take(key, entry, aliases_);
      parts_->alerter.take_rule(key.substr(kRulePrefix.size()));
    }
    if (key.starts_with(kFoundPrefix) && entry != nullptr) parts();
    const bool is_senders = key == kAlertingKey || key.starts_with(kFoundPrefix);
    if (is_senders && parts_ && parts_->alerter.is_sender()) parts_->alerter.wake();
  }
}

void Service::tell_news() {
  parts_->fitter.review(parts_->market.usual().past());
  parts_->alerter.wake();
  if (gains_) gains_->wake();
  on_news_();
}

void Service::take_sign_on(const users::Caller& user, std::function<void(bool)> done) {
  const auto slot = sign_ons_.emplace(sign_ons_.end());
  const auto finish = [this, slot, done = std::move(done)](bool is_taken) {
    sign_ons_.erase(slot);
    done(is_taken);
  };
  *slot = catalog_.confirm([this, slot, user, finish](bool is_current) {
    if (!is_current || !parts_ || !parts_->rules.follows(user.name)) return finish(is_current);
    wire::CatalogChange change;
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(kSignInPrefix + user.name);
    entry.set_value(grant_for_rules(user));
    // It outlasts any earlier sign-on that a rule has.
    entry.set_expires_ns(count(user.until + users::kMaxSessionLength));
    *slot = catalog_.change(std::move(change), [finish](const wire::CatalogOutcome& outcome) {
      finish(outcome.verdict() == wire::CatalogOutcome::MADE);
    });
  });
}

Service::Status Service::status() {
  if (!parts_) return {};
  if (parts_->alerter.is_abandoned()) return {.trouble = "no publisher is checking the rules"};
  Status status;
  const std::size_t rules = parts_->alerter.checked_rules();
  if (rules > 0 || parts_->alerter.is_sender()) status.text = fmt::format("checks {} rules", rules);
  for (const auto& [reason, count] : parts_->alerter.stopped_rules()) {
    status.stopped_rules +=
        fmt::format("{}{} ({})", status.stopped_rules.empty() ? "" : ", ", count, reason);
    if (reason != reasons::kUndelivered.text) continue;
    status.trouble =
        fmt::format("{} rules are stopped until their destinations take alerts", count);
  }
  if (!parts_->alerter.is_sender()) return status;
  const wire::Alerting recorded = alerting();
  for (const auto& [key, entry] : catalog_.copy().starting_with(kDestinationPrefix)) {
    const wire::Alerting::Delivery delivery = delivery_in(recorded, entry);
    const std::size_t waiting =
        undelivered(parts_->alerts, delivery).value_or(AlertLog::Alerts{}).size();
    status.undelivered_alerts += waiting;
    if (delivery.error().empty()) continue;
    ++status.failing_destinations;
    if (delivery.gone_in() == entry.revision()) {
      status.trouble = fmt::format("destination {} is gone; put it again", delivery.destination());
    } else if (waiting > 0 && value_in<wire::Destination>(&entry).url().empty()) {
      status.trouble = fmt::format("a restore holds destination {}; run `comove tokens reinstate`",
                                   delivery.destination());
    }
    status.text += fmt::format("; CANNOT deliver {} alerts to {}: {}", waiting,
                               delivery.destination(), delivery.error());
  }
  return status;
}

}  // namespace comove::risk
