#include "node/double_watch.hpp"

#include <utility>
#include <vector>

#include "base/error.hpp"

namespace comove {
namespace {

constexpr Duration kPeriod = 5s;
constexpr const char* kReason =
    "its address in the cluster file leads to another gateway; stop this one";

}  // namespace

DoubleWatch::DoubleWatch(Env& env, const Cluster& cluster, const NodeSpec& spec, std::uint64_t boot,
                         std::function<void(bool)> on_answer)
    : env_(env),
      spec_(spec),
      hello_(cluster.hello(spec.name, wire::Hello::STATUS)),
      boot_(boot),
      on_answer_(std::move(on_answer)) {
  call();
}

void DoubleWatch::call() {
  const auto on_message = [this](const wire::Message& message) {
    if (!message.has_status()) return;
    const bool is_double =
        message.status().name() == spec_.name && message.status().boot() != boot_;
    timer_ = env_.after(0s, [this, is_double] {
      timer_ = env_.after(kPeriod, [this] { call(); });
      on_answer_(is_double);
    });
    dialer_.reset();
  };
  const auto on_close = [this](std::string_view) {
    timer_ = env_.after(kPeriod, [this] { call(); });
    dialer_.reset();
  };
  dialer_ =
      std::make_unique<Dialer>(env_, std::vector{spec_.address}, hello_,
                               Dialer::Handlers{.on_message = on_message, .on_close = on_close});
}

void Bystander::accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) {
  throw Error("{}", kReason);
}

void Bystander::describe(wire::NodeStatus& status) const {
  status.set_state("no seat");
  status.set_detail(kReason);
}

}  // namespace comove
