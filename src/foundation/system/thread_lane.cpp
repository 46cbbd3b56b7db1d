#include "system/thread_lane.hpp"

#include <pthread.h>

#include <utility>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <string>

namespace comove {
namespace {

class ThreadLane final : public Lane {
 public:
  ThreadLane(std::string_view name, std::function<void(std::function<void()>)> to_node)
      : to_node_(std::move(to_node)) {
    constexpr std::size_t kMaxThreadName = 15;
    boost::asio::post(thread_, [label = std::string(name.substr(0, kMaxThreadName))] {
      pthread_setname_np(pthread_self(), label.c_str());
    });
  }

  void post(std::function<void()> work, std::function<void()> done) override {
    waiting_->push_back(std::move(done));
    boost::asio::post(thread_, [this, work = std::move(work), alive = std::weak_ptr(waiting_)] {
      work();
      to_node_([alive] {
        const auto waiting = alive.lock();
        if (!waiting) return;
        const auto callback = std::move(waiting->front());
        waiting->pop_front();
        if (callback) callback();
      });
    });
  }

 private:
  std::function<void(std::function<void()>)> to_node_;
  // The `done` callbacks never leave the node's thread, so neither does what they own.
  std::shared_ptr<std::deque<std::function<void()>>> waiting_ =
      std::make_shared<std::deque<std::function<void()>>>();
  boost::asio::thread_pool thread_{1};
};

}  // namespace

std::unique_ptr<Lane> make_thread_lane(std::string_view name,
                                       std::function<void(std::function<void()>)> to_node) {
  return std::make_unique<ThreadLane>(name, std::move(to_node));
}

}  // namespace comove
