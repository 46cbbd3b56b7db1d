#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/membership.hpp"
#include "runtime/dialer.hpp"

namespace comove::log {

/// The links to the other replicas, by rank. Each replica sends only on the link that it dialled.
///
/// A caller sends nothing until it is admitted, and admitting it closes its earlier link. So once a
/// message has come from one boot of a peer, none can follow from an earlier boot: the rejoin gate
/// depends on this.
///
/// Links follow the agreed roster, and no message arrives ahead of the roster that its sender
/// knew. A caller that is not in its seat can only exchange rosters with us, and one that
/// holds another log is refused.
class Peers {
 public:
  struct Handlers {
    /// May throw Error, which closes the link.
    std::function<void(std::size_t peer, wire::LogMessage&)> on_message;
    /// Our link to the peer has opened. What was sent before may be lost.
    std::function<void(std::size_t peer)> on_dialled;
    /// The peer's link to us has been replaced, perhaps by that of a new boot.
    std::function<void(std::size_t peer)> on_accepted;
    /// The peer's link to us has closed.
    std::function<void(std::size_t peer)> on_lost;
    /// Our link to the peer has closed, since it holds another log.
    std::function<void(std::size_t peer)> on_refused;
    /// The peer has answered a probe.
    std::function<void(std::size_t peer, const wire::ClockProbe&)> on_probed;
    /// Somebody has told us an agreed roster. May throw Error.
    std::function<void(const wire::Roster&)> on_roster;
    /// The same, but it is of another log, and its sender is about to be refused.
    std::function<void(const wire::Roster&)> on_foreign_roster;
  };

  Peers(Env& env, const Config& config, const Membership& members, Handlers handlers);

  /// Drops the links of those that have lost their seats, and dials the new holders.
  void follow_roster();

  /// The ranks of the other replicas. Empty while this one has no seat.
  const std::vector<std::size_t>& ranks() const { return ranks_; }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello);

  /// Dropped if the link is down, or has kMaxBacklogBytes waiting. `entries` go into its `append`.
  void send(std::size_t peer, wire::LogMessage message, const Entries& entries = {});
  void send_to_all(const wire::LogMessage& message);
  static constexpr std::size_t kMaxBacklogBytes = 64 << 20;

  /// Until the next call, the peers are told after each `period` that this replica's loop is held
  /// up, for `limit` at most. A process that is stopped tells them nothing.
  void show_life(Duration period, Duration limit);

  /// Times a round trip to each peer, on a second link in which no entries wait.
  void probe();
  /// The packets that the present such link has lost.
  std::uint64_t lost_probes(std::size_t peer) const { return peers_[peer].prober->lost_packets(); }

  /// Why this replica and another are refusing each other's logs. Empty if they are not.
  std::string dispute() const { return env_.now() < dispute_ends_ ? dispute_ : std::string(); }

  bool is_open(std::size_t peer) const;
  std::size_t backlog_bytes(std::size_t peer) const;

 private:
  struct Peer {
    std::unique_ptr<Dialer> dialer;
    std::unique_ptr<Dialer> prober;
    std::unique_ptr<Link> caller;
    /// The boot that it has polled from, and the roster that we have sent, since our link opened.
    std::optional<std::uint64_t> boot;
    SharedRoster told;
  };

  void dial(std::size_t peer, const Address& address);
  std::optional<std::size_t> identify(const wire::Hello& hello) const;
  void hear_out(std::unique_ptr<Link> link, const wire::Hello& hello);
  void take_roster(const std::string& sender, const wire::Roster& roster);
  void note_dispute(std::string dispute);
  void receive(std::size_t peer, wire::Message& message);
  void notice_boot(std::size_t peer, std::uint64_t boot);

  Env& env_;
  const Config& config_;
  const Membership& members_;
  Handlers handlers_;
  wire::Hello hello_;
  std::vector<std::size_t> ranks_;
  std::array<Peer, wire::kMaxSeats> peers_;
  /// Callers without a seat, which are refused once their first message has shown their roster.
  std::deque<std::unique_ptr<Link>> strangers_;
  std::string dispute_;
  Instant dispute_ends_{};
  Instant next_warning_{};
};

}  // namespace comove::log
