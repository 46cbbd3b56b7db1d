#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "runtime/env.hpp"

namespace comove::sim {

class Machine;
class World;

/// Connections that behave as TCP does: in order and without gaps, so that loss and cuts show as
/// delay. Every message is really encoded and parsed.
class Network {
 public:
  using OnAccept = std::function<void(std::unique_ptr<Link>)>;

  /// Can be changed at any time.
  struct Conditions {
    Duration min_delay = 50us;
    Duration max_delay = 500us;
    /// The chance that a frame needs a retransmission, which holds up those behind it.
    double loss = 0;
    Duration retransmission = 200ms;
    /// Added to that chance for all that a host sends or receives.
    std::map<std::string, double> extra_loss;
    /// Added to all that a host sends or receives.
    std::map<std::string, Duration> extra_delay;
    /// All that such a host sends waits in one queue of any depth, and leaves at this rate.
    std::map<std::string, double> bytes_per_s;
    /// If set, what is added on the way from one host to another, as between zones.
    std::function<Duration(const std::string& from, const std::string& to)> distance;
  };

  explicit Network(World& world) : world_(world) {}

  /// Nothing passes from `from` to `to` until heal(). The other direction is left alone.
  void cut(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  /// Nothing passes to or from `host`.
  void isolate(const std::string& host) { isolated_.insert(host); }
  void heal(const std::string& from, const std::string& to) { cuts_.erase({from, to}); }
  void rejoin(const std::string& host) { isolated_.erase(host); }
  void heal();

  /// Breaks every connection that `host` has, as a firewall would. What was in flight is lost.
  void reset_connections(const std::string& host);

  /// The host's thread is busy, so its links may have to show life for it.
  void note_held_up(const std::string& host);

  Conditions conditions;

  /// If set, sees each message as it is about to arrive, and may change it. While it returns false
  /// the message, and all behind it, waits and is offered again.
  std::function<bool(const std::string& from, const std::string& to, wire::Message&)> inspector;

  std::unique_ptr<Link> connect(Machine& from, const Address& to);
  Handle listen(const Address& address, OnAccept on_accept);

 private:
  class End;
  class EndLink;

  bool is_cut(const std::string& from, const std::string& to) const;
  /// Counts in `losses` if that includes a retransmission.
  Duration draw_delay(const std::string& from, const std::string& to,
                      std::uint64_t* losses = nullptr);
  /// How long those bytes take to leave the host.
  Duration enqueue(const std::string& from, std::size_t bytes);
  std::shared_ptr<End> make_end(Machine& machine, std::size_t max_frame_bytes);

  World& world_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::set<std::string> isolated_;
  std::map<std::string, Duration> drains_at_;
  std::map<Address, std::weak_ptr<OnAccept>> listeners_;
  std::map<std::string, std::vector<std::weak_ptr<End>>> ends_;
};

}  // namespace comove::sim
