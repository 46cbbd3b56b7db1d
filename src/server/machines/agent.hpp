#pragma once

#include <functional>
#include <optional>
#include <string>

#include "machines/dispatcher.hpp"
#include "runtime/role.hpp"

namespace comove::machines {

/// Speaks for one machine. It tells the catalog how large the machine is, and passes each
/// assignment on to whatever starts the machine's nodes. Beside a gateway it has a Dispatcher.
class Agent {
 public:
  /// The references outlive this.
  Agent(Env& env, const Cluster& file, const std::string& host, const wire::Capacity& capacity,
        std::function<void(const Assignment&)> on_assignment);

 private:
  void introduce();

  wire::CatalogEntry capacity_;
  CatalogClient catalog_;
  std::optional<Dispatcher> dispatcher_;
  Handle introduction_;
  Handle timer_;
};

/// Has a judge or a root relay dial the nodes of each assignment, until the handle is dropped. The
/// references outlive that. Other nodes need none.
[[nodiscard]] Handle follow_assignments(Env& env, const Cluster& file, const NodeSpec& node,
                                        Role& role);

}  // namespace comove::machines
