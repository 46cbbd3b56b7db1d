#include "runtime/env.hpp"

#include <utility>

#include "runtime/gateway_addresses.hpp"

namespace comove {
namespace {

struct Repeater : std::enable_shared_from_this<Repeater> {
  Repeater(Env& env_in, Duration period_in, std::function<void()> callback_in)
      : env(env_in), period(period_in), callback(std::move(callback_in)) {}

  void arm() {
    timer = env.after(period, [this] {
      // The callback may drop the handle; the next timer then dies with this last reference.
      const auto self = shared_from_this();
      callback();
      arm();
    });
  }

  Env& env;
  Duration period;
  std::function<void()> callback;
  Handle timer;
};

}  // namespace

Env::Env() : gateway_addresses(std::make_shared<GatewayAddresses>()) {}

Handle Env::every(Duration period, std::function<void()> callback) {
  auto repeater = std::make_shared<Repeater>(*this, period, std::move(callback));
  repeater->arm();
  return repeater;
}

}  // namespace comove
