#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "log/entry.hpp"
#include "runtime/dialer.hpp"

namespace comove::log {

/// The links to the other replicas, by rank. Each replica sends only on the link that it dialled.
///
/// A caller sends nothing until it is admitted, and admitting it closes its earlier link. So once a
/// message has come from one boot of a peer, none can follow from an earlier boot: the rejoin gate
/// depends on this.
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
  };

  Peers(Env& env, const Config& config, Handlers handlers);

  /// The ranks of the other replicas.
  const std::vector<std::size_t>& ranks() const { return ranks_; }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello);

  /// Dropped if the link is down, or has kMaxBacklogBytes waiting.
  void send(std::size_t peer, wire::LogMessage message);
  void send_to_all(const wire::LogMessage& message);
  static constexpr std::size_t kMaxBacklogBytes = 64 << 20;

  bool is_open(std::size_t peer) const { return dialers_[peer]->is_open(); }
  std::size_t backlog_bytes(std::size_t peer) const { return dialers_[peer]->backlog_bytes(); }

 private:
  void notice_boot(std::size_t peer, std::uint64_t boot);

  const Config& config_;
  Handlers handlers_;
  std::vector<std::size_t> ranks_;
  std::vector<std::unique_ptr<Dialer>> dialers_;
  std::vector<std::unique_ptr<Link>> callers_;
  /// The boot that each peer has polled from since our link to it opened.
  std::vector<std::optional<std::uint64_t>> boots_;
};

}  // namespace comove::log
