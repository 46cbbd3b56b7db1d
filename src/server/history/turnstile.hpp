#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>

#include "runtime/env.hpp"

namespace comove::history {

/// Lets only a few jobs run at once. The one with the least work left goes next: a short job is not
/// held up by long ones, and long ones finish in turn, where equal shares would finish none in
/// time.
class Turnstile {
 public:
  Turnstile(Env& env, std::size_t places) : env_(env), places_(places) {}

  /// Calls `start` once there is a place, and never from inside this call. Dropping the handle
  /// gives up the place, or the wait for it. Drop it before the turnstile.
  [[nodiscard]] Handle enter(std::int64_t work_left, std::function<void()> start);

 private:
  struct Job {
    std::int64_t work_left = 0;
    /// Empty once it has been called.
    std::function<void()> start;
  };

  void admit_soon();

  Env& env_;
  std::size_t places_;
  /// The first `places_` are inside.
  std::list<Job> jobs_;
  Handle admission_;
};

}  // namespace comove::history
