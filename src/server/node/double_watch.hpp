#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "cluster/cluster.hpp"
#include "runtime/dialer.hpp"
#include "runtime/role.hpp"

namespace comove {

/// A node whose host is a name listens on every interface, so nothing stops it from starting on the
/// wrong machine. This calls its address now and then, to see which process answers there.
class DoubleWatch {
 public:
  /// `boot` is that of this process's NodeStatus. `on_answer` is told whether the answer was from
  /// another node of this name, and is not called from inside a link's handler.
  DoubleWatch(Env& env, const Cluster& cluster, const NodeSpec& spec, std::uint64_t boot,
              std::function<void(bool is_double)> on_answer);

 private:
  void call();

  Env& env_;
  const NodeSpec& spec_;
  wire::Hello hello_;
  std::uint64_t boot_;
  std::function<void(bool)> on_answer_;
  std::unique_ptr<Dialer> dialer_;
  Handle timer_;
};

/// Runs in place of a gateway whose address leads to another.
class Bystander final : public Role {
 public:
  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;
};

}  // namespace comove
