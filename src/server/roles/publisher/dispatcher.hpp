#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/crew.hpp"
#include "runtime/env.hpp"

namespace comove::publisher {

/// Decides when each screen is woken to write its news.
///
/// A publisher can write faster than a network carries small packets away, and the machine's queue
/// is shared with the cluster's own traffic. So only what a screen is waiting for is written at
/// once. All else waits until the network has had time for that, and then goes at the network's
/// pace.
class Dispatcher {
 public:
  /// In order of urgency.
  enum class Turn { kNow, kSecondCopy, kGraph, kSecondGraph, kNoNews };

  /// One for each turn but the first and the last.
  static constexpr std::size_t kQueues = 3;

  class Screen {
   public:
    explicit Screen(std::function<void()> wake) : wake_(std::move(wake)) {}

   private:
    friend class Dispatcher;
    std::function<void()> wake_;
    /// The queues that it stands in.
    std::bitset<kQueues> waits_;
  };

  explicit Dispatcher(Env& env);

  /// It is forgotten some time after it has been destroyed.
  void add(const std::shared_ptr<Screen>& screen) { screens_.push_back(screen); }
  std::size_t size() const { return screens_.size(); }

  void for_each(const std::function<void(Screen&)>& visit);

  /// Wakes each screen in the turn that is given for it.
  void announce(const std::function<Turn(const Screen&)>& turn_of);

  /// Wakes all screens but those that are waiting their turn. That takes milliseconds for a crowd,
  /// so it goes on in slices, between which a new result can pass.
  void wake_idle();

 private:
  using Screens = std::vector<std::shared_ptr<Screen>>;

  /// The node's thread and a few helpers wake different screens at once.
  void wake(const Screens& screens);
  void wake_waiting();
  void sweep();
  void set_timer();

  Env& env_;
  std::vector<std::weak_ptr<Screen>> screens_;
  std::array<std::deque<std::weak_ptr<Screen>>, kQueues> queues_;
  /// When the network should have carried all that has been written.
  Instant free_at_;
  /// Runs for as long as any screen is waiting.
  Handle timer_;
  /// Where wake_idle() has got to, and how many screens it has yet to visit. It goes round and
  /// round, so that a new call does not set the last ones back.
  std::size_t sweep_at_ = 0;
  std::size_t unswept_ = 0;
  Handle sweeper_;
  Crew writers_;
};

}  // namespace comove::publisher
