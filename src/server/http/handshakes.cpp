#include "http/handshakes.hpp"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>

#include "base/cores.hpp"

namespace comove::http {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using screen::Transport;

/// Half the cores, so that the node's own threads and its neighbours still find one.
std::size_t count_threads() { return std::clamp<std::size_t>(count_cores() / 2, 2, 8); }

/// Hands an idle socket to another executor. If that fails, the socket is left closed.
void move_to(Transport::Socket& socket, const Transport::executor_type& executor) {
  Transport::Socket moved{executor};
  error_code error;
  const auto protocol = socket.local_endpoint(error).protocol();
  if (!error) {
    const int descriptor = socket.release();
    if (moved.assign(protocol, descriptor, error)) {
      ::close(descriptor);
    }
  }
  socket = std::move(moved);
}

bool has_hung_up(Transport::Socket& socket) {
  pollfd watched{.fd = socket.native_handle(), .events = POLLRDHUP};
  return ::poll(&watched, 1, 0) > 0;
}

}  // namespace

/// One handshake. Between start and finish, only its strand touches it.
class Handshakes::Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(Transport transport, Handshakes& owner)
      : transport_(std::move(transport)),
        home_(transport_.get_executor()),
        deadline_(asio::make_strand(owner.threads_), owner.patience_),
        desk_(owner.desk_) {}

  void start() {
    asio::post(deadline_.get_executor(), [this, self = shared_from_this()] {
      if (has_hung_up(transport_.socket())) {
        return finish(asio::error::eof);
      }
      move_to(transport_.socket(), deadline_.get_executor());
      deadline_.async_wait([this, self](error_code) {
        if (!finished_) {
          transport_.close();
        }
      });
      transport_.tls()->async_handshake(Transport::Tls::server,
                                        [this, self](error_code error) { finish(error); });
    });
  }

 private:
  void finish(error_code error) {
    finished_ = true;
    deadline_.cancel();
    if (error) {
      transport_.close();
    }
    // Even a closed socket goes home, since the threads may be gone before it is.
    move_to(transport_.socket(), home_);
    asio::post(home_, [weak = desk_, transport = std::move(transport_)]() mutable {
      if (const auto desk = weak.lock()) {
        --desk->pending;
        if (transport.socket().is_open()) {
          desk->ready(std::move(transport));
        }
      }
    });
  }

  Transport transport_;
  Transport::executor_type home_;
  asio::steady_timer deadline_;
  std::weak_ptr<Desk> desk_;
  bool finished_ = false;
};

Handshakes::Handshakes(Duration patience, Ready ready)
    : patience_(patience),
      desk_(std::make_shared<Desk>(Desk{std::move(ready)})),
      threads_(count_threads()) {}

Handshakes::~Handshakes() {
  threads_.stop();
  threads_.join();
}

void Handshakes::add(Transport transport) {
  ++desk_->pending;
  auto attempt = std::make_shared<Attempt>(std::move(transport), *this);
  const std::scoped_lock lock{mutex_};
  waiting_.push_back(std::move(attempt));
  if (!std::exchange(starting_, true)) {
    asio::post(threads_, [this] { start_next(); });
  }
}

void Handshakes::start_next() {
  const std::scoped_lock lock{mutex_};
  starting_ = !waiting_.empty();
  if (starting_) {
    waiting_.front()->start();
    waiting_.pop_front();
    asio::post(threads_, [this] { start_next(); });
  }
}

}  // namespace comove::http
