#pragma once

#include <utility>

#include <boost/asio/thread_pool.hpp>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "base/time.hpp"
#include "screen/transport.hpp"

namespace comove::http {

/// Completes TLS handshakes on threads of its own, so that a crowd connecting at once does not
/// hold up the loop that feeds the screens. It is used and destroyed on that loop.
///
/// Callers are started one after another, and a handshake under way goes before the next start.
/// Otherwise a crowd would all be half done when its patience ran out, and would all call again.
class Handshakes {
 public:
  using Ready = std::function<void(screen::Transport)>;

  /// `ready` is called on the transport's own loop, and not after this is destroyed.
  Handshakes(Duration patience, Ready ready);
  Handshakes(const Handshakes&) = delete;
  Handshakes& operator=(const Handshakes&) = delete;
  ~Handshakes();

  /// The connection is closed if its handshake fails or outlasts the patience.
  void add(screen::Transport transport);

  /// The caller bounds this.
  std::size_t pending() const { return desk_->pending; }

 private:
  /// What a finished handshake reports to, if it is still there.
  struct Desk {
    Ready ready;
    std::size_t pending = 0;
  };
  class Attempt;

  /// Runs on the threads for as long as anyone is waiting.
  void start_next();

  Duration patience_;
  std::shared_ptr<Desk> desk_;
  boost::asio::thread_pool threads_;

  std::mutex mutex_;
  std::deque<std::shared_ptr<Attempt>> waiting_;
  bool starting_ = false;
};

}  // namespace comove::http
