#pragma once

#include "roles/judge/lists/list_host.hpp"
#include "runtime/role.hpp"

namespace comove {

/// A judge that leaves the whole market to others (cluster/judges.hpp), and computes list views.
class ListJudge : public Role {
 public:
  ListJudge(Env& env, const Cluster& cluster, const NodeSpec& self) : lists_(env, cluster, self) {}

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;
  void leave(const std::function<void()>& done) override { lists_.leave(done); }

 private:
  ListHost lists_;
};

}  // namespace comove
