#include "client/leader_link.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove {
namespace {

/// With no leader at two checks in a row, there may be one that only the other gateways can reach.
constexpr Duration kRouteCheckPeriod = 300ms;

}  // namespace

LeaderLink::LeaderLink(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers)
    : handlers_(std::move(handlers)) {
  const wire::Hello hello = cluster.hello(name, wire::Hello::FEED);
  for (const Address& address : cluster.addresses(RoleKind::kGateway)) {
    const std::size_t i = gateways_.size();
    const auto on_close = [this, i, address](std::string_view reason) {
      denied_[i] = reason.starts_with(kRefusedPrefix);
      lose(i, fmt::format("{}: {}", to_string(address), reason));
    };
    Dialer::Handlers link{
        .on_open = [this, i] { denied_[i] = false; },
        .on_message = [this, i](wire::Message& message) { receive(i, message.feed()); },
        .on_close = on_close};
    gateways_.push_back(
        std::make_unique<Dialer>(env, std::vector{address}, hello, std::move(link)));
  }
  if (gateways_.empty()) throw Error("the cluster file lists no gateway");
  denied_.resize(gateways_.size());
  route_check_ = env.every(kRouteCheckPeriod, [this] { check_route(); });
}

void LeaderLink::receive(std::size_t gateway, const wire::FeedMessage& message) {
  if (!message.has_leadership()) {
    const bool is_advice = message.has_notice() && !message.notice().fatal();
    if ((leader_ == gateway || is_advice) && handlers_.on_message) handlers_.on_message(message);
    return;
  }
  const wire::Leadership& leadership = message.leadership();
  if (leadership.forwarded() && leader_ && leadership.term() == term_) return;
  if (!leadership.leads() || leadership.term() < term_) return lose(gateway, "no gateway leads");
  leader_ = gateway;
  term_ = leadership.term();
  handlers_.on_leader(leadership);
}

void LeaderLink::lose(std::size_t gateway, const std::string& reason) {
  if (leader_ && leader_ != gateway) return;
  leader_.reset();
  handlers_.on_lost(reason, 2 * std::ranges::count(denied_, true) > std::ssize(denied_));
}

void LeaderLink::check_route() {
  leaderless_checks_ = leader_ ? 0 : leaderless_checks_ + 1;
  if (leaderless_checks_ < 2) return;
  wire::Message message;
  message.mutable_feed()->mutable_forward();
  gateways_[leaderless_checks_ % gateways_.size()]->send(message);
}

}  // namespace comove
