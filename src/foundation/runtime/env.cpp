#include "runtime/env.hpp"

#include <utility>

namespace comove {
namespace {

struct Repeater : std::enable_shared_from_this<Repeater> {
  Repeater(Env& env_in, Duration period_in, Duration leeway_in, std::function<void()> callback_in)
      : env(env_in), period(period_in), leeway(leeway_in), callback(std::move(callback_in)) {}

  void arm() {
    timer = env.by(period, leeway, [this] {
      // The callback may drop the handle; the next timer then dies with this last reference.
      const auto self = shared_from_this();
      callback();
      arm();
    });
  }

  Env& env;
  Duration period;
  Duration leeway;
  std::function<void()> callback;
  Handle timer;
};

}  // namespace

Handle Env::by(Duration delay, Duration /*leeway*/, std::function<void()> callback) {
  return after(delay, std::move(callback));
}

Handle Env::every(Duration period, std::function<void()> callback) {
  return every(period, {}, std::move(callback));
}

Handle Env::every(Duration period, Duration leeway, std::function<void()> callback) {
  auto repeater = std::make_shared<Repeater>(*this, period, leeway, std::move(callback));
  repeater->arm();
  return repeater;
}

}  // namespace comove
