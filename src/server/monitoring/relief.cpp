#include "monitoring/relief.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "cluster/survival.hpp"
#include "monitoring/readiness.hpp"
#include "monitoring/survey.hpp"
#include "runtime/dialer.hpp"

namespace comove {
namespace {

/// Between surveys. The other nodes also find a partner that has come within this time.
constexpr Duration kPause = kLinkPatience + 500ms;

struct Wait {
  Env& env;
  /// Its nodes are the partners.
  Cluster partners;
  std::function<wire::NodeStatus()> own_status;
  Instant deadline;
  std::function<void()> done;
  bool has_waited = false;
  std::optional<Survey> survey;
  Handle timer;

  void ask() {
    if (partners.nodes.empty() || env.now() >= deadline || !can_serve(own_status())) return done();
    survey.emplace(env, partners, kLinkPatience, [this](const std::vector<NodeReport>& reports) {
      if (std::ranges::any_of(reports, can_serve, &NodeReport::status)) {
        timer = env.after(has_waited ? kPause : 0s, done);
        return;
      }
      if (!std::exchange(has_waited, true)) spdlog::warn("serving on until another can");
      timer = env.after(kPause, [this] { ask(); });
    });
  }
};

}  // namespace

Handle await_relief(Env& env, const Cluster& cluster, const NodeSpec& self,
                    std::function<wire::NodeStatus()> own_status, Duration patience,
                    std::function<void()> done) {
  const auto wait = std::make_shared<Wait>(env, cluster, std::move(own_status),
                                           env.now() + patience, std::move(done));
  // A gateway's partners count by their majority, and each is ready only once the leader hears it.
  std::erase_if(wait->partners.nodes, [&](const NodeSpec& node) {
    return self.role == RoleKind::kGateway || !stands_in_for(cluster, node, self);
  });
  wait->ask();
  return wait;
}

}  // namespace comove
