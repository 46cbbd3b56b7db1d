#include "system/thread_lane.hpp"

#include <deque>
#include <utility>

#include "base/workers.hpp"

namespace comove {
namespace {

class ThreadLane final : public Lane {
 public:
  ThreadLane(std::string_view name, std::function<void(std::function<void()>)> to_node)
      : to_node_(std::move(to_node)), thread_(name, 1) {}

  void post(std::function<void()> work, std::function<void()> done) override {
    waiting_->push_back(std::move(done));
    thread_.post([this, work = std::move(work), alive = std::weak_ptr(waiting_)] {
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
  Workers thread_;
};

}  // namespace

std::unique_ptr<Lane> make_thread_lane(std::string_view name,
                                       std::function<void(std::function<void()>)> to_node) {
  return std::make_unique<ThreadLane>(name, std::move(to_node));
}

}  // namespace comove
