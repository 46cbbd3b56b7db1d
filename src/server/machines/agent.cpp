#include "machines/agent.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "farm/follows_nodes.hpp"
#include "farm/tree.hpp"

namespace comove::machines {

Agent::Agent(Env& env, const Cluster& file, const std::string& host, const wire::Capacity& capacity,
             std::function<void(const Assignment&)> on_assignment)
    : catalog_(env, file, "agent", {kPrefix},
               [this, pass_on = std::move(on_assignment)](const auto& /*keys*/) {
                 pass_on(find_assignment(catalog_.copy()));
                 introduce();
               }),
      timer_(env.every(CatalogClient::kPatience, [this] {
        introduction_.reset();
        introduce();
      })) {
  capacity_.set_key(kCapacityPrefix + host);
  capacity_.set_value(capacity.SerializeAsString());
  if (std::ranges::count(file.addresses(RoleKind::kGateway), host, &Address::host) > 0) {
    dispatcher_.emplace(env, file, host, catalog_);
  }
}

void Agent::introduce() {
  const wire::CatalogEntry* known = catalog_.copy().find(capacity_.key());
  if (!catalog_.has_copy() || (known != nullptr && known->value() == capacity_.value())) return;
  if (introduction_) return;  // Until the timer ends it.
  wire::CatalogChange change;
  *change.add_writes() = capacity_;
  introduction_ = catalog_.change(change, [](const wire::CatalogOutcome& /*outcome*/) {});
}

Handle follow_assignments(Env& env, const Cluster& file, const NodeSpec& node, Role& role) {
  auto* follower = dynamic_cast<FollowsNodes*>(&role);
  if (follower == nullptr) return {};
  if (node.role == RoleKind::kRelay && !Tree(file).is_root(node)) return {};
  auto catalog = std::make_shared<std::optional<CatalogClient>>();
  catalog->emplace(env, file, node.name, std::vector{kAssignmentKey},
                   [&file, follower, &client = *catalog](const auto& /*keys*/) {
                     follower->follow(with_assigned_nodes(file, find_assignment(client->copy())));
                   });
  return catalog;
}

}  // namespace comove::machines
