#include "client/leader_link.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "wire/era.hpp"

namespace comove {
namespace {

/// With no leader at two checks in a row, there may be one that only the other gateways can reach.
constexpr Duration kRouteCheckPeriod = 300ms;

}  // namespace

LeaderLink::LeaderLink(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers)
    : handlers_(std::move(handlers)),
      gateways_(env, cluster.addresses(RoleKind::kGateway), cluster.hello(name, wire::Hello::FEED),
                [this](std::size_t rank) { return add_gateway(rank); }),
      route_check_(env.every(kRouteCheckPeriod, [this] { check_route(); })) {}

Dialer::Handlers LeaderLink::add_gateway(std::size_t rank) {
  denied_.push_back(false);
  const auto on_close = [this, rank](std::string_view reason) {
    denied_[rank] = reason.starts_with(kRefusedPrefix) && !reason.ends_with(kHeldToken);
    lose(rank, fmt::format("{}: {}", to_string(gateways_[rank].address()), reason));
  };
  return {.on_open = [this, rank] { denied_[rank] = false; },
          .on_message = [this, rank](wire::Message& message) { receive(rank, message.feed()); },
          .on_close = on_close};
}

void LeaderLink::keep_spare() {
  if (!std::exchange(wants_spare_, true)) check_route();
}

void LeaderLink::receive(std::size_t gateway, const wire::FeedMessage& message) {
  if (!message.has_leadership()) {
    const bool is_advice = message.has_notice() && !message.notice().fatal();
    if ((ways_.contains(gateway) || is_advice) && handlers_.on_message) {
      handlers_.on_message(gateway, message);
    }
    return;
  }
  const wire::Leadership& leadership = message.leadership();
  const bool is_old =
      ways_.empty() ? wire::is_deposed(leadership.term(), term_) : leadership.term() < term_;
  if (!leadership.leads() || is_old) return lose(gateway, "no gateway leads");
  if (std::exchange(term_, leadership.term()) != leadership.term()) {
    while (!ways_.empty()) close(*ways_.begin());
  }
  ways_.insert(gateway);
  handlers_.on_way(gateway, leadership);
}

void LeaderLink::close(Way way) {
  if (ways_.erase(way) != 0 && handlers_.on_way_closed) handlers_.on_way_closed(way);
}

void LeaderLink::lose(std::size_t gateway, const std::string& reason) {
  close(gateway);
  if (!ways_.empty()) return;
  handlers_.on_lost(reason, 2 * std::ranges::count(denied_, true) > std::ssize(denied_));
}

void LeaderLink::check_route() {
  leaderless_checks_ = ways_.empty() ? leaderless_checks_ + 1 : 0;
  if (leaderless_checks_ < 2 && !(wants_spare_ && ways_.size() == 1)) return;
  for (std::size_t tries = 0; tries < gateways_.size(); ++tries) {
    last_asked_ = (last_asked_ + 1) % gateways_.size();
    if (ways_.contains(last_asked_) || !link(last_asked_).is_open()) continue;
    wire::Message message;
    message.mutable_feed()->mutable_forward();
    return link(last_asked_).send(message);
  }
}

}  // namespace comove
