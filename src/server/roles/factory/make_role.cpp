#include "roles/factory/make_role.hpp"

#include "base/error.hpp"
#include "cluster/judges.hpp"
#include "objects/stores.hpp"
#include "roles/correlator/correlator.hpp"
#include "roles/gateway/gateway.hpp"
#include "roles/judge/judge.hpp"
#include "roles/judge/lists/list_judge.hpp"
#include "roles/publisher/publisher.hpp"
#include "roles/relay/relay.hpp"
#include "roles/searcher/searcher.hpp"

namespace comove {

std::unique_ptr<Role> make_role(Env& env, const Cluster& cluster, const NodeSpec& spec) {
  switch (spec.role) {
    case RoleKind::kGateway:
      return std::make_unique<Gateway>(env, cluster, spec, 1, objects::open_store);
    case RoleKind::kCorrelator:
      return std::make_unique<Correlator>(env, cluster, spec);
    case RoleKind::kRelay:
      return std::make_unique<Relay>(env, cluster, spec);
    case RoleKind::kSearcher:
      return std::make_unique<Searcher>(env, cluster, spec);
    case RoleKind::kJudge:
      if (!judges_market(cluster, spec)) return std::make_unique<ListJudge>(env, cluster, spec);
      return std::make_unique<Judge>(env, cluster, spec);
    case RoleKind::kPublisher:
      return std::make_unique<Publisher>(env, cluster, spec);
  }
  broken_invariant("every role can be built", std::source_location::current());
}

}  // namespace comove
