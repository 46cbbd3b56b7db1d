#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "http/caller.hpp"

namespace comove::http {

/// Threads that make callers' TLS handshakes, which take a hundred times as long as a result's
/// write. So a crowd that calls has every core that is free, and holds up no connected screen.
class Greeters {
 public:
  using Then = std::function<void(std::shared_ptr<Caller>)>;

  /// A handshake that takes longer than `patience` is given up. `tls` outlives this.
  Greeters(unsigned threads, boost::asio::ssl::context& tls, Duration patience);
  Greeters(Greeters&&) = delete;
  /// Closes the connections that it has.
  ~Greeters();

  /// Once the caller has its session, `then` runs on one of the threads.
  void greet(std::shared_ptr<Caller> caller, Then then);

 private:
  class Greeting;

  /// Each thread begins one handshake in a turn of the loop, so those under way go first. Otherwise
  /// a crowd would all be half done when its patience ran out, and would all call again.
  void begin_next();

  boost::asio::ssl::context& tls_;
  Duration patience_;
  std::mutex mutex_;
  std::deque<std::pair<std::shared_ptr<Caller>, Then>> waiting_;
  /// How many calls of begin_next() are under way or posted.
  std::size_t beginners_ = 0;
  boost::asio::io_context io_;
  std::vector<std::jthread> threads_;
};

}  // namespace comove::http
