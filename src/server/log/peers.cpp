#include "log/peers.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

/// One more pushes out the oldest.
constexpr std::size_t kMaxStrangers = 16;
constexpr Duration kWarningPeriod = 10s;
/// Those in dispute redial each other several times in this long.
constexpr Duration kDisputeLife = 1s;

}  // namespace

Peers::Peers(Env& env, const Config& config, const Membership& members, Handlers handlers)
    : env_(env),
      config_(config),
      members_(members),
      handlers_(std::move(handlers)),
      hello_(config.hello) {
  const Replica& self = config.replicas[config.rank];
  *hello_.mutable_seat() = make_seat(self.name, self.address);
  follow_roster();
}

void Peers::follow_roster() {
  const std::size_t seats = members_.is_seated() ? members_.seats() : 0;
  // A replica that has only just got its log must say so to those that it calls.
  const bool is_news = members_.holds_log() && !hello_.has_founders();
  if (is_news) *hello_.mutable_founders() = members_.roster();
  ranks_.clear();
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) {
    Peer& peer = peers_[rank];
    if (rank >= seats || rank == config_.rank) {
      peer = {};
      continue;
    }
    ranks_.push_back(rank);
    const Address address = address_of(members_.seat(rank));
    if (is_news || !peer.dialer || peer.dialer->address() != address) dial(rank, address);
  }
}

void Peers::dial(std::size_t peer, const Address& address) {
  const auto on_open = [this, peer] {
    peers_[peer].boot.reset();
    peers_[peer].told.reset();
    handlers_.on_dialled(peer);
  };
  const auto on_close = [this, peer](std::string_view reason) {
    if (!is_about_another_log(reason)) return;
    note_dispute(std::string(reason.substr(reason.find(wire::kAnotherLog))));
    handlers_.on_refused(peer);
  };
  const auto on_roster = [this, name = members_.seat(peer).name()](const wire::Roster& roster) {
    take_roster(name, roster);
  };
  const Dialer::Handlers handlers{.on_open = on_open, .on_close = on_close, .on_roster = on_roster};
  peers_[peer] = {.dialer = std::make_unique<Dialer>(env_, std::vector{address}, hello_, handlers)};
  const auto on_message = [this, peer](const wire::Message& message) {
    handlers_.on_probed(peer, message.clock_probe());
  };
  wire::Hello hello = config_.hello;
  hello.set_purpose(wire::Hello::CLOCK);
  peers_[peer].prober = std::make_unique<Dialer>(env_, std::vector{address}, hello,
                                                 Dialer::Handlers{.on_message = on_message});
}

std::optional<std::size_t> Peers::identify(const wire::Hello& hello) const {
  if (!members_.agreed() || !hello.has_founders() ||
      !members_.objection(hello.founders(), hello.name()).empty()) {
    return std::nullopt;
  }
  const auto found = std::ranges::find_if(ranks_, [&](std::size_t rank) {
    const wire::Seat& seat = members_.seat(rank);
    return seat.name() == hello.name() && address_of(seat) == address_of(hello.seat());
  });
  return found != ranks_.end() ? std::optional(*found) : std::nullopt;
}

void Peers::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  const std::optional<std::size_t> known = identify(hello);
  if (!known) return hear_out(std::move(link), hello);
  const std::size_t peer = *known;
  link->set_max_frame_bytes(wire::kMaxFrameBytes);
  link->set_handlers({
      .on_message = [this, peer](wire::Message& message) { receive(peer, message); },
      .on_close =
          [this, peer](std::string_view) {
            handlers_.on_lost(peer);
            peers_[peer].caller.reset();
          },
  });
  peers_[peer].caller = std::move(link);
  handlers_.on_accepted(peer);
}

void Peers::hear_out(std::unique_ptr<Link> link, const wire::Hello& hello) {
  if (strangers_.size() == kMaxStrangers) strangers_.pop_front();
  if (members_.agreed()) {
    wire::Message greeting;
    *greeting.mutable_keepalive()->mutable_roster() = members_.roster();
    link->send(greeting);
  }
  link->set_handlers({
      .on_message =
          [this, name = hello.name()](wire::Message& message) {
            if (message.log().has_roster()) take_roster(name, message.log().roster());
            throw Error("{} is not known here as a replica", name);
          },
      .on_close =
          [this, closed = link.get()](std::string_view) {
            std::erase_if(strangers_, [closed](const auto& each) { return each.get() == closed; });
          },
  });
  strangers_.push_back(std::move(link));
}

void Peers::take_roster(const std::string& sender, const wire::Roster& roster) {
  const std::string why = members_.objection(roster, sender);
  if (why.empty()) return handlers_.on_roster(roster);
  handlers_.on_foreign_roster(roster);
  note_dispute(fmt::format("{}{}", wire::kAnotherLog, why));
  throw Error("{}", dispute_);
}

void Peers::note_dispute(std::string dispute) {
  dispute_ = std::move(dispute);
  dispute_ends_ = env_.now() + kDisputeLife;
  if (env_.now() < next_warning_) return;
  next_warning_ = env_.now() + kWarningPeriod;
  spdlog::warn("log: {}", dispute_);
}

void Peers::receive(std::size_t peer, wire::Message& message) {
  if (!message.has_log()) {
    throw Error("a replica may send only log messages");
  }
  if (message.log().has_roster()) {
    take_roster(std::string(members_.seat(peer).name()), message.log().roster());
    if (!peers_[peer].caller) return;  // One of us has lost its seat.
    if (wire::lacks(message.log().roster(), members_.roster())) peers_[peer].told.reset();
  }
  if (message.log().has_poll()) notice_boot(peer, message.log().poll().boot());
  handlers_.on_message(peer, *message.mutable_log());
}

void Peers::notice_boot(std::size_t peer, std::uint64_t boot) {
  // After a power cut our link to the earlier boot is merely silent, and slow to time out.
  if (std::exchange(peers_[peer].boot, boot).value_or(boot) != boot && is_open(peer)) {
    peers_[peer].dialer->redial("the peer has restarted");
  }
}

void Peers::send(std::size_t peer, wire::LogMessage message, const Entries& entries) {
  if (!is_open(peer) || backlog_bytes(peer) >= kMaxBacklogBytes) return;
  if (SharedRoster& told = peers_[peer].told; told != members_.agreed()) {
    told = members_.agreed();
    *message.mutable_roster() = *told;
  }
  wire::Message outer;
  *outer.mutable_log() = std::move(message);
  if (entries.empty()) return peers_[peer].dialer->send(outer);
  // They are most of what a leader sends, so the message only borrows them.
  auto& borrowed = *outer.mutable_log()->mutable_append()->mutable_entries();
  for (const Entry& entry : entries) {
    // NOLINTNEXTLINE(*-const-cast): encoding only reads it.
    borrowed.UnsafeArenaAddAllocated(const_cast<wire::LogEntry*>(entry.get()));
  }
  wire::Frame frame = wire::encode(outer);
  while (!borrowed.empty()) borrowed.UnsafeArenaReleaseLast();
  peers_[peer].dialer->send(std::move(frame));
}

void Peers::send_to_all(const wire::LogMessage& message) {
  for (const std::size_t peer : ranks_) send(peer, message);
}

void Peers::show_life(Duration period, Duration limit) {
  static const wire::Frame sign = [] {
    wire::Message message;
    message.mutable_log()->set_is_held_up(true);
    return wire::encode(message);
  }();
  for (const std::size_t peer : ranks_) peers_[peer].dialer->send_if_held_up(sign, period, limit);
}

void Peers::probe() {
  wire::Message message;
  message.mutable_clock_probe()->set_sent_ns(env_.now().time_since_epoch().count());
  for (const std::size_t peer : ranks_) {
    if (peers_[peer].prober->backlog_bytes() == 0) peers_[peer].prober->send(message);
  }
}

bool Peers::is_open(std::size_t peer) const {
  return peers_[peer].dialer && peers_[peer].dialer->is_open();
}

std::size_t Peers::backlog_bytes(std::size_t peer) const {
  return peers_[peer].dialer ? peers_[peer].dialer->backlog_bytes() : 0;
}

}  // namespace comove::log
