#include "roles/publisher/dispatcher.hpp"

#include <algorithm>

namespace comove::publisher {
namespace {

/// A little more than the slowest network that we know takes. It lets 20,000 connections have two
/// messages a second.
constexpr Duration kNetworkTimePerScreen = 25us;
/// Waiting screens are woken about once a millisecond. If the node's thread was busy for longer,
/// more are, so that they are not starved. But the next result is held up by no more than this.
constexpr std::int64_t kUsualBatch = 1ms / kNetworkTimePerScreen;
constexpr std::int64_t kMaxBatch = 512;
/// A write with TLS takes about 20 us, so this many threads write as fast as a network carries.
constexpr unsigned kMaxWriters = 4;
constexpr std::size_t kScreensPerTask = 16;
constexpr std::size_t kSlices = 16;
constexpr std::size_t kLeastSlice = 128;

}  // namespace

Dispatcher::Dispatcher(Env& env) : env_(env), writers_(std::min(env.cores(), kMaxWriters)) {}

void Dispatcher::for_each(const std::function<void(Screen&)>& visit) {
  for (const auto& each : screens_) {
    if (const auto screen = each.lock()) visit(*screen);
  }
}

void Dispatcher::announce(const std::function<Turn(const Screen&)>& turn_of) {
  Screens first;
  for (const auto& each : screens_) {
    auto screen = each.lock();
    const Turn turn = screen ? turn_of(*screen) : Turn::kNoNews;
    if (turn == Turn::kNow) {
      first.push_back(std::move(screen));
    } else if (const std::size_t queue = static_cast<std::size_t>(turn) - 1;
               turn != Turn::kNoNews && !screen->waits_[queue]) {
      screen->waits_.set(queue);
      queues_[queue].push_back(each);
    }
  }
  // A timer that runs is not put off, or results in quick succession would starve those who wait.
  free_at_ = std::max(free_at_, env_.now() + std::ssize(first) * kNetworkTimePerScreen);
  wake(first);
  if (!timer_) set_timer();
}

void Dispatcher::wake_idle() {
  std::erase_if(screens_, [](const auto& screen) { return screen.expired(); });
  unswept_ = screens_.size();
  sweep();
}

void Dispatcher::sweep() {
  const std::size_t slice = std::min(unswept_, std::max(kLeastSlice, screens_.size() / kSlices));
  for (std::size_t visited = 0; visited < slice; ++visited) {
    sweep_at_ = (sweep_at_ + 1) % screens_.size();
    const auto screen = screens_[sweep_at_].lock();
    if (screen && screen->waits_.none()) screen->wake_();
  }
  unswept_ -= slice;
  sweeper_ = unswept_ == 0 ? nullptr : env_.after(0s, [this] { sweep(); });
}

void Dispatcher::wake(const Screens& screens) {
  const std::size_t tasks = (screens.size() + kScreensPerTask - 1) / kScreensPerTask;
  writers_.for_each(tasks, [&](std::size_t task) {
    const std::size_t end = std::min(screens.size(), (task + 1) * kScreensPerTask);
    for (std::size_t index = task * kScreensPerTask; index < end; ++index) screens[index]->wake_();
  });
}

void Dispatcher::wake_waiting() {
  const std::int64_t overdue = std::max(Duration{}, env_.now() - free_at_) / kNetworkTimePerScreen;
  const std::int64_t most = std::min(kUsualBatch + overdue, kMaxBatch);
  // One queue at a time, since no screen may be woken twice at once.
  const auto queue = std::ranges::find_if_not(queues_, std::ranges::empty);
  Screens batch;
  for (; !queue->empty() && std::ssize(batch) < most; queue->pop_front()) {
    if (auto screen = queue->front().lock()) {
      screen->waits_.reset(queue - queues_.begin());
      batch.push_back(std::move(screen));
    }
  }
  free_at_ = std::min(free_at_, env_.now()) + std::ssize(batch) * kNetworkTimePerScreen;
  wake(batch);
  set_timer();
}

void Dispatcher::set_timer() {
  timer_ = std::ranges::all_of(queues_, std::ranges::empty)
               ? nullptr
               : env_.after(free_at_ - env_.now(), [this] { wake_waiting(); });
}

}  // namespace comove::publisher
