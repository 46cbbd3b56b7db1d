#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "wire/frame.hpp"

namespace comove {

struct Address {
  std::string host;
  std::uint16_t port = 0;
  auto operator<=>(const Address&) const = default;
};

inline std::string to_string(const Address& address) {
  return address.host + ":" + std::to_string(address.port);
}

inline Address address_of(const wire::Seat& seat) {
  return {seat.host(), static_cast<std::uint16_t>(seat.port())};
}

inline wire::Seat make_seat(const std::string& name, const Address& address) {
  wire::Seat seat;
  seat.set_name(name);
  seat.set_host(address.host);
  seat.set_port(address.port);
  return seat;
}

/// A connection. Messages arrive whole, in order and once, until it closes.
class Link {
 public:
  /// A link with more than this waiting to be sent is closed. Senders that can do better, by
  /// skipping or waiting, watch backlog_bytes().
  static constexpr std::size_t kMaxBacklogBytes = 2 * wire::kMaxFrameBytes;

  struct Handlers {
    /// May move from the message. If it throws Error, the peer gets that as a Refusal and the link
    /// closes: that is how to answer a malformed message.
    std::function<void(wire::Message&)> on_message;
    /// Called once, last. A Refusal from the peer arrives here, as "refused: " and its reason.
    std::function<void(std::string_view reason)> on_close;
  };

  /// Closes the link, giving queued frames a second to leave. No handler is called afterwards. A
  /// link may be destroyed, or given new handlers, from inside its own handlers.
  virtual ~Link() = default;

  virtual void set_handlers(Handlers handlers) = 0;

  /// Never blocks and never calls a handler. Does nothing on a closed link.
  virtual void send(wire::Frame frame) = 0;
  void send(const wire::Message& message) { send(wire::encode(message)); }

  /// Shows life while the node's thread is held up and the rest of the process runs. Until the next
  /// call, another thread sends `frame` after each `period`, for `limit` at most. Only a link that
  /// a gateway has dialled does this.
  virtual void send_if_held_up(const wire::Frame& /*frame*/, Duration /*period*/,
                               Duration /*limit*/) {}

  /// Bytes sent but not yet taken by the network.
  virtual std::size_t backlog_bytes() const = 0;

  /// Grows while anything arrives, also in the middle of a long frame.
  virtual std::uint64_t received_bytes() const = 0;

  /// How many packets it has lost, in either direction. Only a quiet link that we dialled says.
  virtual std::uint64_t lost_packets() const { return 0; }

  /// Whether the peer is ahead of us: a further message has arrived, and has yet to be delivered.
  virtual bool has_unread() const { return false; }

  /// While paused, no message is delivered and the peer's sends back up.
  virtual void set_paused(bool paused) = 0;

  /// A longer incoming frame is refused.
  virtual void set_max_frame_bytes(std::size_t bytes) = 0;

  /// The peer is not a node, so it may not hold up our thread: a frame that would be slow to parse
  /// is refused, and a long run of frames is delivered in turns with other work.
  virtual void expect_client() = 0;

  /// The other end, for logs.
  virtual std::string peer() const = 0;
};

inline constexpr std::string_view kRefusedPrefix = "refused: ";
/// A refusal that producers wait out, as an operator is about to end it.
inline constexpr std::string_view kHeldToken = "a restore holds this token until it is reinstated";
/// How the reason begins if the caller finds the node's certificate out of date.
inline constexpr std::string_view kExpiredCertificate =
    "the certificate has expired, or this machine's clock is fast";

}  // namespace comove
