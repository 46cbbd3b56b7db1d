#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "farm/callers.hpp"
#include "farm/followed_tape.hpp"
#include "farm/follows_nodes.hpp"
#include "farm/stripe_feed.hpp"
#include "roles/judge/judged_view.hpp"
#include "roles/judge/lists/list_host.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Chooses each version's groups and proposes them to the log, and then checks them in the whole
/// graph. A JudgedView does that for each view; this class brings it steps, graphs and reports.
///
/// It waits for no searcher and, as a rule, for no correlator. It keeps its own windows and checks
/// every clique against them, so the others can make a result better but never wrong or late.
///
/// Each judge of a cluster has some views as its *own*, and starts with those. It chooses for the
/// others too, but in a wide market only idle cores help with them. So the judges share the views
/// while all are well, and each does them all if it must.
class Judge : public Role, public FollowsNodes {
 public:
  /// A view whose windows have waited this long for a graph makes the judge not ready.
  static constexpr Duration kStallLimit = 5s;

  Judge(Env& env, const Cluster& cluster, const NodeSpec& self, const ArenaLimits& limits = {});

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;
  void leave(const std::function<void()>& done) override { lists_.leave(done); }
  void follow(const Cluster& cluster) override { feed_.follow(cluster); }

 private:
  void take_step(const wire::Step& step, bool more);
  void take_back(Version lost, const Tape& before);
  void take_result(const wire::Result& result);
  void take_graph_report(const wire::GraphReport& report);
  void take_farm_report(const std::string& relay, const wire::FarmMessage& message);
  void drop_everything();
  void advance(const std::string& name);
  void advance_all();
  bool has_room() const;
  bool owns(std::size_t view, std::size_t views) const;
  Crew& cover_crew(const Window& window);

  Env& env_;
  const Cluster& cluster_;
  ArenaLimits limits_;
  /// How many judge the whole market, and this one's place among them.
  std::size_t judges_;
  std::size_t place_;
  Crew front_crew_;
  /// In the idle class, for the views that are not its own.
  std::optional<Crew> cover_crew_;
  Crew rear_crew_;
  FollowedTape steps_;
  Handle tape_timer_;
  StepsAhead ahead_;
  /// The last result under each name. A view that comes back goes on from its own.
  std::map<std::string, wire::Result> committed_;
  ViewTable<JudgedView> views_;
  /// Their names, in the order in which this judge takes them.
  std::vector<std::string> order_;
  Callers relays_;
  StripeFeed feed_;
  LogFollower log_;
  ListHost lists_;
};

}  // namespace comove
