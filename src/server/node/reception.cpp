#include "node/reception.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "node/admitted_link.hpp"
#include "node/expiry.hpp"
#include "node/guarded_link.hpp"
#include "node/wire_rules.hpp"
#include "users/entries.hpp"
#include "wire/settings.hpp"

namespace comove {

Reception::Reception(Env& env, const Cluster& cluster, const NodeSpec& spec, Role& role,
                     wire::NodeStatus identity)
    : env_(env),
      cluster_(cluster),
      role_(role),
      address_(to_string(spec.address)),
      is_gateway_(spec.role == RoleKind::kGateway),
      registry_(env, cluster, spec.name),
      identity_(std::move(identity)),
      renewals_(cluster.credentials) {
  identity_.set_name(spec.name);
  wire::state_formats(cluster.formats, identity_);
  if (spec.role != RoleKind::kSearcher) stillness_.emplace(env);
  // A site needs its copy most when it can no longer get one.
  if (is_gateway_) registry_.follow();
  listener_ = env.listen(spec.address, [this](auto link) { greet(std::move(link)); });
  if (const auto start = find_start(cluster.credentials); start && env.wall_clock() < *start) {
    spdlog::warn(
        "the certificate is not valid yet by this machine's clock, so this node can call no other "
        "for {} s; set the clock if it is slow",
        (*start - env.wall_clock()) / 1s);
  }
  warn_of_expiry();
  expiry_reminder_ = env.every(24h, [this] { warn_of_expiry(); });
}

void Reception::warn_of_expiry() const {
  const auto end = expiry();
  const std::string warning = end ? expiry_warning(*end, env_.wall_clock()) : "";
  if (!warning.empty()) spdlog::warn("{}", warning);
}

wire::NodeStatus Reception::status() const {
  wire::NodeStatus status = identity_;
  if (stillness_) status.mutable_vitals()->set_still(stillness_->share());
  role_.describe(status);
  if (const auto roster = role_.roster()) *status.mutable_roster() = *roster;
  if (const auto end = expiry()) describe_expiry(*end, env_.wall_clock(), status);
  return status;
}

void Reception::greet(std::unique_ptr<Link> link) {
  if (strangers_.size() == kMaxStrangers) strangers_.erase(strangers_.begin());
  const std::uint64_t ticket = next_ticket_++;
  link->set_handlers({[this, ticket](wire::Message& first) { hear(ticket, first); },
                      [this, ticket](std::string_view) { strangers_.erase(ticket); }});
  strangers_[ticket] = {std::move(link),
                        env_.after(kHelloTimeout, [this, ticket] { strangers_.erase(ticket); })};
}

void Reception::hear(std::uint64_t ticket, const wire::Message& first) {
  if (!is_gateway_ || !registry_.is_unsure_of(first.hello().token())) return admit(ticket, first);
  strangers_.at(ticket).link->set_paused(true);
  registry_.catch_up([this, ticket, first] {
    const auto stranger = strangers_.find(ticket);
    if (stranger == strangers_.end()) return;
    stranger->second.link->set_paused(false);
    admit(ticket, first);
  });
}

void Reception::admit(std::uint64_t ticket, const wire::Message& first) {
  std::unique_ptr<Link> link = std::move(strangers_.extract(ticket).mapped().link);
  link->set_handlers({});
  try {
    const std::optional<users::Caller> caller = check(first, link->peer());
    if (!caller) return;  // It calls again, whereas a refusal could end it.
    const wire::Hello& hello = first.hello();
    Handle seat = take_seat(*caller);
    const bool is_visitor =
        hello.purpose() == wire::Hello::STATUS || hello.purpose() == wire::Hello::CLOCK;
    link = make_admitted_link(env_, role_, std::move(link), std::move(seat), !is_visitor);
    const bool is_client = need_of(hello.purpose()) != users::Action::kActAsNode &&
                           (hello.purpose() != wire::Hello::PROPOSE || !caller->is_unlimited);
    if (is_client) link->expect_client();
    // Between nodes, only the calls that an operator's command could make are worth auditing.
    if (cluster_.credentials.secured() && need_of(hello.purpose()) != users::Action::kActAsNode) {
      link = make_guarded_link(env_, registry_, role_, std::move(link), *caller);
    }
    if (hello.purpose() == wire::Hello::STATUS) {
      tell_status(*link, *caller);
      keep_visitor(ticket, std::move(link));
    } else if (hello.purpose() == wire::Hello::CLOCK) {
      keep_visitor(ticket, std::move(link));
    } else {
      link->set_max_frame_bytes(is_client ? wire::kMaxClientFrameBytes : wire::kMaxFrameBytes);
      role_.accept(std::move(link), hello);
    }
  } catch (const Error& error) {
    env_.metrics().add("refused_callers", 1);
    if (!link) return;  // NOLINT(bugprone-use-after-move): a refusal leaves the link with us.
    spdlog::debug("refused {}: {}", link->peer(), error.what());
    link->send(wire::refusal(error.what()));
  }
}

std::optional<users::Caller> Reception::check(const wire::Message& first, const std::string& peer) {
  if (!first.has_hello()) throw Error("the first message must be a Hello");
  const wire::Hello& hello = first.hello();
  // An older caller may be understood, but an older replica could not read what it would be sent.
  const bool is_replica = hello.purpose() == wire::Hello::REPLICA;
  const std::uint32_t oldest = is_replica ? wire::kWritersProtocol : wire::kProtocol;
  if (hello.protocol() < oldest || hello.protocol() > wire::kWritersProtocol) {
    throw Error("{} speaks protocol {}, not {}", identity_.name(), oldest, hello.protocol());
  }
  users::Finding found = registry_.identify(hello.token());
  if (found.verdict == users::Verdict::kUndecided || found.caller.is_revocable()) {
    if (!is_gateway_) throw Error("only gateways and publishers' HTTP ports take named tokens");
    if (found.verdict == users::Verdict::kUndecided) return std::nullopt;
  }
  // Nothing private is served here, and a token file cannot be revoked. What a named token may do
  // while it is in doubt is decided for each message.
  found.caller.is_in_doubt = false;
  if (!may_call(found.caller, hello.purpose())) {
    const users::Action need = need_of(hello.purpose());
    const bool is_lapsed =
        found.caller.name.empty() && hello.token().starts_with(users::kTokenMark);
    std::string_view reason =
        is_lapsed ? "the token is wrong, has been revoked, or has expired" : refusal_of(need);
    if (found.is_held) reason = kHeldToken;
    // `tokens revoke` asks so whether we have heard.
    if (hello.purpose() != wire::Hello::STATUS || !found.is_revoked) {
      registry_.audit(found.caller, users::Event::kRefusal,
                      fmt::format("{} (from {})", reason, peer));
    }
    throw Error("{}", reason);
  }
  if (hello.cluster_id() != cluster_.log_id()) {
    throw Error("{} belongs to another cluster, {}; check the cluster file", identity_.name(),
                cluster_.log_id());
  }
  if (is_for_another(hello.dialed())) {
    throw Error("{} leads to {}, and not to the node that has that address", hello.dialed(),
                identity_.name());
  }
  if (!wire::is_name(hello.name())) {
    throw Error("a caller's name is 1 to 64 letters, digits, dots, dashes or underscores");
  }
  return found.caller;
}

/// A name can lead here for a while after this machine has got another's IP address. An address
/// that no node has is that of a forwarded port.
bool Reception::is_for_another(const std::string& dialed) const {
  if (dialed.empty() || dialed == address_) return false;
  const auto is_dialed = [&](const Address& address) { return to_string(address) == dialed; };
  const auto roster = role_.roster();
  return std::ranges::any_of(cluster_.nodes, is_dialed, &NodeSpec::address) ||
         (roster && std::ranges::any_of(roster->seats(), is_dialed, address_of));
}

void Reception::tell_status(Link& link, const users::Caller& caller) const {
  wire::Message message;
  if (!caller.token.empty()) {
    message.mutable_hello()->set_token(registry_.keys().status_pass(caller, registry_.now()));
    link.send(message);
  }
  *message.mutable_status() = status();
  link.send(message);
}

Handle Reception::take_seat(const users::Caller& caller) {
  if (caller.is_unlimited) return nullptr;
  ClientLimit& seats = may(caller, users::Action::kFeed) ? feed_seats_ : view_seats_;
  Handle seat = seats.take(caller.name);
  if (!seat) throw Error("{} has no room for more callers with this token", identity_.name());
  return seat;
}

void Reception::keep_visitor(std::uint64_t ticket, std::unique_ptr<Link>&& link) {
  if (visitors_.size() == kMaxVisitors) {
    throw Error("{} already has {} status and clock callers", identity_.name(), kMaxVisitors);
  }
  link->set_handlers({[](wire::Message&) { throw Error("only clock probes are expected here"); },
                      [this, ticket](std::string_view) { visitors_.erase(ticket); }});
  visitors_[ticket] = std::move(link);
}

}  // namespace comove
