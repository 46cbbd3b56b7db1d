#include "node/reception.hpp"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "node/admitted_link.hpp"
#include "node/expiry.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

bool matches(const std::string& offered, const std::string& secret) {
  return !secret.empty() && offered.size() == secret.size() &&
         CRYPTO_memcmp(offered.data(), secret.data(), secret.size()) == 0;
}

void check_token(const wire::Hello& hello, const Credentials& credentials) {
  if (!credentials.secured() || matches(hello.token(), credentials.node_token)) return;
  const bool feeds = matches(hello.token(), credentials.feed_token);
  const bool views = matches(hello.token(), credentials.view_token);
  switch (hello.purpose()) {
    case wire::Hello::STATUS:
    case wire::Hello::CLOCK:
      if (!feeds && !views) throw Error("this needs one of the cluster's tokens");
      break;
    case wire::Hello::FEED:
      if (!feeds) throw Error("sending quotes needs the cluster's feed token");
      break;
    case wire::Hello::READ:
      if (!views) throw Error("reading needs the cluster's view token");
      break;
    default:
      throw Error("this needs the cluster's node token");
  }
}

bool is_client(wire::Hello::Purpose purpose) {
  return purpose == wire::Hello::FEED || purpose == wire::Hello::READ ||
         purpose == wire::Hello::STATUS || purpose == wire::Hello::CLOCK;
}

}  // namespace

Reception::Reception(Env& env, const Cluster& cluster, const NodeSpec& spec, Role& role,
                     wire::NodeStatus identity)
    : env_(env),
      cluster_(cluster),
      role_(role),
      identity_(std::move(identity)),
      expiry_(find_expiry(cluster.credentials)) {
  identity_.set_name(spec.name);
  listener_ = env.listen(spec.address, [this](auto link) { greet(std::move(link)); });
  warn_of_expiry();
  expiry_reminder_ = env.every(24h, [this] { warn_of_expiry(); });
}

void Reception::warn_of_expiry() const {
  const std::string warning = expiry_ ? expiry_warning(*expiry_, env_.wall_clock()) : "";
  if (!warning.empty()) spdlog::warn("{}", warning);
}

wire::NodeStatus Reception::status() const {
  wire::NodeStatus status = identity_;
  role_.describe(status);
  if (const auto roster = role_.roster()) *status.mutable_roster() = *roster;
  if (expiry_) describe_expiry(*expiry_, env_.wall_clock(), status);
  return status;
}

void Reception::greet(std::unique_ptr<Link> link) {
  if (strangers_.size() == kMaxStrangers) strangers_.erase(strangers_.begin());
  const std::uint64_t ticket = next_ticket_++;
  link->set_handlers({[this, ticket](wire::Message& first) { admit(ticket, first); },
                      [this, ticket](std::string_view) { strangers_.erase(ticket); }});
  strangers_[ticket] = {std::move(link),
                        env_.after(kHelloTimeout, [this, ticket] { strangers_.erase(ticket); })};
}

void Reception::admit(std::uint64_t ticket, const wire::Message& first) {
  std::unique_ptr<Link> link = std::move(strangers_.extract(ticket).mapped().link);
  link->set_handlers({});
  try {
    check(first);
    const wire::Hello& hello = first.hello();
    Handle seat = take_seat(hello);
    const bool is_visitor =
        hello.purpose() == wire::Hello::STATUS || hello.purpose() == wire::Hello::CLOCK;
    link = make_admitted_link(env_, role_, std::move(link), std::move(seat), !is_visitor);
    if (is_client(hello.purpose())) link->expect_client();
    if (hello.purpose() == wire::Hello::STATUS) {
      wire::Message answer;
      *answer.mutable_status() = status();
      link->send(answer);
      keep_visitor(ticket, std::move(link));
    } else if (hello.purpose() == wire::Hello::CLOCK) {
      keep_visitor(ticket, std::move(link));
    } else {
      link->set_max_frame_bytes(is_client(hello.purpose()) ? wire::kMaxClientFrameBytes
                                                           : wire::kMaxFrameBytes);
      role_.accept(std::move(link), hello);
    }
  } catch (const Error& error) {
    env_.metrics().add("refused_callers", 1);
    if (!link) return;  // NOLINT(bugprone-use-after-move): a refusal leaves the link with us.
    spdlog::debug("refused {}: {}", link->peer(), error.what());
    link->send(wire::refusal(error.what()));
  }
}

void Reception::check(const wire::Message& first) const {
  if (!first.has_hello()) throw Error("the first message must be a Hello");
  const wire::Hello& hello = first.hello();
  // An older caller may be understood, but an older replica could not read what it would be sent.
  const bool is_replica = hello.purpose() == wire::Hello::REPLICA;
  const std::uint32_t oldest = is_replica ? wire::kWritersProtocol : wire::kProtocol;
  if (hello.protocol() < oldest || hello.protocol() > wire::kWritersProtocol) {
    throw Error("{} speaks protocol {}, not {}", identity_.name(), oldest, hello.protocol());
  }
  check_token(hello, cluster_.credentials);
  if (hello.cluster_id() != cluster_.log_id()) {
    throw Error("{} belongs to another cluster, {}; check the cluster file", identity_.name(),
                cluster_.log_id());
  }
  if (!wire::is_name(hello.name())) {
    throw Error("a caller's name is 1 to 64 letters, digits, dots, dashes or underscores");
  }
}

Handle Reception::take_seat(const wire::Hello& hello) const {
  const Credentials& credentials = cluster_.credentials;
  if (!credentials.secured() || matches(hello.token(), credentials.node_token)) return nullptr;
  const Handle& seats = matches(hello.token(), credentials.feed_token) ? feed_seats_ : view_seats_;
  if (seats.use_count() > kMaxClients) {
    throw Error("{} already has {} callers with this token", identity_.name(), kMaxClients);
  }
  return seats;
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
