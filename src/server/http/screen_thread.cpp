#include "http/screen_thread.hpp"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "system/steady_now.hpp"

namespace comove::http {
namespace {

namespace asio = boost::asio;

/// If screens have been due for this long without a break, they take turns with the sockets.
constexpr Duration kMaxNeglect = publisher::Audience::kPatience;

Instant now() { return steady_now(); }

}  // namespace

ScreenThread::ScreenThread(std::shared_ptr<const publisher::BulletinBoard> board,
                           const CoreShare& cores)
    : board_(std::move(board)),
      cores_(cores),
      audience_(board_->newest()),
      thread_([this] { run(); }) {}

ScreenThread::~ScreenThread() {
  io_.stop();
  thread_.join();
}

void ScreenThread::wake() {
  asio::post(io_, [] {});
}

void ScreenThread::post(std::function<void()> job) { asio::post(io_, std::move(job)); }

void ScreenThread::catch_up() {
  if (!board_->is_newest(audience_.bulletin())) audience_.take(board_->newest(), now());
}

void ScreenThread::run() {
  pthread_setname_np(pthread_self(), "screens");
  cores_.enter();
  const auto busy = asio::make_work_guard(io_);
  while (io_.run_one() > 0) {
    const Instant began = now();
    for (catch_up(); audience_.serve_next(); catch_up()) {
      if (now() - began > kMaxNeglect) io_.poll_one();
    }
  }
}

}  // namespace comove::http
