#include "http/greeters.hpp"

#include <pthread.h>
#include <sys/resource.h>

#include <boost/asio/dispatch.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>
#include <utility>

#include "system/scheduling.hpp"

namespace comove::http {
namespace {

namespace asio = boost::asio;

/// A third of an ordinary thread's share of a busy core.
constexpr int kNiceness = 5;
/// Behind this many, a caller is told that it has been heard. It might otherwise give up, and then
/// call again at the end of another queue.
constexpr std::size_t kShortQueue = 64;

}  // namespace

/// One handshake. Its steps run on any of the threads, one at a time.
class Greeters::Greeting : public std::enable_shared_from_this<Greeting> {
 public:
  Greeting(screen::Transport::Socket socket, asio::ssl::context& tls,
           std::shared_ptr<Caller> caller, Then then)
      : caller_(std::move(caller)),
        then_(std::move(then)),
        timer_(socket.get_executor()),
        transport_(std::move(socket), &tls) {}

  void start(Duration patience) {
    if (caller_->is_reassured()) transport_.omit_first_byte();
    timer_.expires_after(patience);
    timer_.async_wait([self = shared_from_this()](auto) {
      self->caller_.reset();
      self->transport_.close();
    });
    transport_.async_handshake([self = shared_from_this()](boost::system::error_code error) {
      self->timer_.cancel();
      std::shared_ptr<Caller> caller = std::move(self->caller_);
      if (!error && caller && caller->take_back(self->transport_)) self->then_(std::move(caller));
    });
  }

 private:
  std::shared_ptr<Caller> caller_;
  Then then_;
  asio::steady_timer timer_;
  screen::Transport transport_;
};

Greeters::Greeters(unsigned threads, asio::ssl::context& tls, Duration patience)
    : tls_(tls), patience_(patience), threads_(threads) {
  for (std::jthread& thread : threads_) {
    thread = std::jthread{[this] {
      pthread_setname_np(pthread_self(), "handshakes");
      wait_for_turns();
      // On Linux this is of the calling thread alone.
      ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kNiceness);
      const auto busy = asio::make_work_guard(io_);
      io_.run();
    }};
  }
}

Greeters::~Greeters() { io_.stop(); }

void Greeters::greet(std::shared_ptr<Caller> caller, Then then) {
  const std::scoped_lock lock{mutex_};
  if (waiting_.size() >= kShortQueue) caller->reassure();
  waiting_.emplace_back(std::move(caller), std::move(then));
  if (beginners_ == threads_.size()) return;
  ++beginners_;
  asio::post(io_, [this] { begin_next(); });
}

void Greeters::begin_next() {
  std::unique_lock lock{mutex_};
  if (waiting_.empty()) {
    --beginners_;
    return;
  }
  auto [caller, then] = std::move(waiting_.front());
  waiting_.pop_front();
  lock.unlock();
  const auto strand = asio::make_strand(io_);
  // It may have waited for long, and a handshake is dear.
  if (auto socket = caller->is_there() ? caller->lend(strand) : std::nullopt) {
    asio::dispatch(strand, [patience = patience_,
                            greeting = std::make_shared<Greeting>(
                                std::move(*socket), tls_, std::move(caller), std::move(then))] {
      greeting->start(patience);
    });
  }
  asio::post(io_, [this] { begin_next(); });
}

}  // namespace comove::http
