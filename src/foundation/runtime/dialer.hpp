#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/env.hpp"

namespace comove {

/// Every node sends each caller something at least this often.
inline constexpr Duration kKeepalivePeriod = 200ms;

/// How long a link has to open, or to bring its next message. TCP, TLS and the greeting take three
/// round trips, so this allows for 400 ms each, which is further than any two places on Earth.
inline constexpr Duration kLinkPatience = 1500ms;

/// Whether a link has closed because its two ends know different logs.
bool is_about_another_log(std::string_view reason);

/// Keeps a link to one of several nodes: says Hello, and moves to the next address when the link
/// closes or goes silent. It may be destroyed from inside its own handlers.
class Dialer {
 public:
  struct Handlers {
    /// The node has admitted us. Whatever was sent on earlier links may be lost.
    std::function<void()> on_open;
    /// As Link's. Keepalives are not passed on.
    std::function<void(wire::Message&)> on_message;
    /// A link, or an attempt at one, has ended. Another attempt follows.
    std::function<void(std::string_view reason)> on_close;
    /// The node is a gateway, and says which gateways there are now. May come before on_open.
    std::function<void(const wire::Roster&)> on_roster;
    /// The node is a gateway, and says which log it speaks for. May come before on_open.
    std::function<void(const wire::LogTag&)> on_log;
  };

  /// `addresses` are tried in turn from the first. Any handler may be empty.
  Dialer(Env& env, std::vector<Address> addresses, const wire::Hello& hello, Handlers handlers,
         Duration max_silence = kLinkPatience);

  bool is_open() const { return open_; }

  /// Dropped unless open.
  void send(wire::Frame frame);
  void send(const wire::Message& message) { send(wire::encode(message)); }
  /// As Link's.
  void send_if_held_up(const wire::Frame& frame, Duration period, Duration limit) {
    if (open_) link_->send_if_held_up(frame, period, limit);
  }

  std::size_t backlog_bytes() const { return link_ ? link_->backlog_bytes() : 0; }
  /// Of the present link.
  std::uint64_t lost_packets() const { return link_ ? link_->lost_packets() : 0; }

  /// The address in use, or being tried.
  const Address& address() const { return addresses_[current_]; }

  /// Gives up the present link for the next address. Calls on_close.
  void redial(std::string_view reason);

  /// Dials only these from now on. If the present link is to none of them, it calls on_close.
  void move_to(std::vector<Address> addresses);

 private:
  void dial();
  void receive(wire::Message& message);
  void watch();

  Env& env_;
  std::vector<Address> addresses_;
  wire::Hello hello_;
  std::shared_ptr<const Handlers> handlers_;
  Duration max_silence_;
  std::size_t current_ = 0;
  std::size_t failures_ = 0;
  int silent_checks_ = 0;
  std::uint64_t received_bytes_ = 0;
  bool open_ = false;
  /// The current address has yet to be tried.
  bool has_moved_ = false;
  std::unique_ptr<Link> link_;
  Handle timer_;
};

}  // namespace comove
