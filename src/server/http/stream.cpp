#include "http/stream.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <boost/beast/core/flat_static_buffer.hpp>

#include "http/access.hpp"

namespace comove::http {
namespace {

namespace asio = boost::asio;
namespace websocket = boost::beast::websocket;

/// All that a screen ever sends is a probe. A longer message closes the connection.
constexpr std::size_t kMaxProbeBytes = 128;
/// A screen that takes no bytes for this long, or has vanished, is dropped by the kernel.
constexpr std::chrono::milliseconds kMaxStall = 2min;
/// How long a screen has to hang up after the closing frames.
constexpr std::chrono::seconds kMaxFarewell = 2s;

void set_tcp_option(screen::Transport::Socket& socket, int option, int value) {
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
}

bool holds_unsent(screen::Transport::Socket& socket) {
  int bytes = 0;
  return ::ioctl(socket.native_handle(), SIOCOUTQNSD, &bytes) != 0 || bytes > 0;
}

class Stream : public std::enable_shared_from_this<Stream> {
  auto then(auto step) { return peer_->then(shared_from_this(), step); }

 public:
  explicit Stream(std::shared_ptr<Peer> peer) : peer_(std::move(peer)) {}

  void start(const Request& request, Publisher& publisher, const StreamRequest& wanted) {
    subscription_ = publisher.subscribe(wanted.view, wanted.after, [this] { pump(); });
    if (wanted.settings) subscription_->tell_settings();
    if (wanted.lean) subscription_->make_lean();
    if (wanted.groups_first) subscription_->take_groups_first(wanted.graphs_after);
    if (wanted.spare) subscription_->make_spare();
    // With this mark the socket is writable only when it holds nothing unsent, so a message is
    // never given an age and then left to grow old behind others in our kernel.
    set_tcp_option(peer_->transport().socket(), TCP_NOTSENT_LOWAT, 1);
    set_tcp_option(peer_->transport().socket(), TCP_USER_TIMEOUT, kMaxStall.count());

    screen::WebSocket& socket = peer_->websocket();
    socket.auto_fragment(false);
    socket.read_message_max(kMaxProbeBytes);
    socket.set_option(websocket::stream_base::timeout{
        .handshake_timeout = 10s, .idle_timeout = websocket::stream_base::none()});
    const auto offered = split(request, Field::sec_websocket_protocol, ',');
    const bool agreed = std::ranges::count(offered, Access::kProtocol) > 0;
    socket.set_option(websocket::stream_base::decorator([agreed](websocket::response_type& answer) {
      answer.set(Field::server, "comove");
      if (agreed) {
        answer.set(Field::sec_websocket_protocol, Access::kProtocol);
      }
    }));
    peer_->clear_deadline();
    socket.async_accept(request, then([this] {
                          open_ = true;
                          read();
                          resume();
                        }));
  }

 private:
  void read() {
    incoming_.clear();
    peer_->websocket().async_read(incoming_, then([this] {
                                    subscription_->probe();
                                    pump();
                                    read();
                                  }));
  }

  /// One of the publisher's helpers may call this while the loop stands still. Asio lets any thread
  /// begin an operation, and completes it on the loop.
  void pump() {
    // After a closing frame Beast waits for the peer's end with no timeout, and so would a write.
    if (open_ && !peer_->websocket().is_open()) {
      open_ = false;
      peer_->set_deadline(kMaxFarewell);
    }
    held_up_ = held_up_ || (busy_ && holds_unsent(peer_->transport().socket()));
    if (busy_ || !open_) {
      return;
    }
    if (subscription_->is_unfounded()) {
      return peer_->close();
    }
    if (!held_up_) subscription_->excuse();
    outgoing_ = subscription_->next();
    if (!outgoing_) {
      return;
    }
    busy_ = true;
    held_up_ = false;
    const std::array<asio::const_buffer, 2> parts{
        asio::buffer(outgoing_->head),
        outgoing_->body ? asio::buffer(*outgoing_->body) : asio::const_buffer{}};
    peer_->websocket().async_write(parts, then([this] { await_drain(); }));
  }

  void await_drain() {
    peer_->transport().socket().async_wait(screen::Transport::Socket::wait_write,
                                           then([this] { resume(); }));
  }

  void resume() {
    busy_ = false;
    pump();
  }

  std::shared_ptr<Peer> peer_;
  std::shared_ptr<Publisher::Subscription> subscription_;
  std::optional<publisher::Outgoing> outgoing_;
  /// Beast wants room for a byte even to read an empty last fragment.
  boost::beast::flat_static_buffer<kMaxProbeBytes + 1> incoming_;
  bool open_ = false;
  bool busy_ = false;
  /// News has come while the socket refused the last message.
  bool held_up_ = false;
};

}  // namespace

void start_stream(std::shared_ptr<Peer> peer, const Request& request, Publisher& publisher,
                  const StreamRequest& wanted) {
  std::make_shared<Stream>(std::move(peer))->start(request, publisher, wanted);
}

}  // namespace comove::http
