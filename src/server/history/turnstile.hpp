#pragma once

#include <cstddef>
#include <functional>
#include <list>

#include "runtime/env.hpp"

namespace comove::history {

/// Lets only a few jobs run at once, in the order in which they asked.
class Turnstile {
 public:
  Turnstile(Env& env, std::size_t places) : env_(env), places_(places) {}

  /// Calls `start` once there is a place, and never from inside this call. Dropping the handle
  /// gives up the place, or the wait for it. Drop it before the turnstile.
  [[nodiscard]] Handle enter(std::function<void()> start);

 private:
  void admit_soon();

  Env& env_;
  std::size_t places_;
  /// The first `places_` are inside. A job's function is empty once it has been called.
  std::list<std::function<void()>> jobs_;
  Handle admission_;
};

}  // namespace comove::history
