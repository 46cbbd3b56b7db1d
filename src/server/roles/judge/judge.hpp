#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "farm/callers.hpp"
#include "farm/followed_tape.hpp"
#include "farm/stripe_feed.hpp"
#include "roles/judge/proposals.hpp"
#include "roles/judge/reports.hpp"
#include "round/round.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Chooses each version's groups, and proposes the result to the log.
///
/// It waits for no searcher. The farm's reports on one graph come before the next version closes,
/// and the judge then repairs the best of them for the new graph and searches briefly. It keeps its
/// own windows and graphs and checks every clique against them, so a searcher can make a result
/// better but never wrong or late. A version is opened once both its step and all the stripes of
/// that same window are here. The choosing itself is a Round's, on a lane for each view.
class Judge : public Role {
 public:
  /// With more versions than this ready at once, the judge is behind and takes only the newest.
  static constexpr std::size_t kMaxBehind = 4;
  /// A view whose windows have waited this long for a graph makes the judge not ready.
  static constexpr Duration kStallLimit = 5s;

  Judge(Env& env, const Cluster& cluster, const NodeSpec& self);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

 private:
  struct View {
    /// What its lane is doing. Only an idle view's round may be given more.
    enum class Stage { kIdle, kHearing, kMoving, kDeciding };

    View(Judge& judge, const std::string& name);
    Version version() const { return to_version(proposals.newest().version()); }

    /// The windows that await their graphs; as many as an Assembly holds, and the oldest go.
    std::map<Version, WindowPtr> waiting;
    /// Since when windows have waited with no graph coming, if any do.
    std::optional<Instant> waiting_since;
    Stage stage = Stage::kIdle;
    Round round;
    Reports reports;
    Proposals proposals;
    std::unique_ptr<Lane> lane;
  };

  void take_step(const wire::Step& step, bool more);
  void take_result(const wire::Result& result);
  void take_report(const std::string& relay, const wire::FarmMessage& message);
  void drop_everything();
  void advance(const std::string& name);
  std::optional<GraphName> next_graph(const std::string& name, View& view);
  void move(const std::string& name, View& view, GraphName graph);
  void decide(const std::string& name, View& view, const Window& window, std::uint32_t searchers);
  void hear(const std::string& name, View& view, Tally report);

  Env& env_;
  const Cluster& cluster_;
  Crew crew_;
  FollowedTape steps_;
  /// The last result under each name. A view that comes back goes on from its own.
  std::map<std::string, wire::Result> committed_;
  std::uint32_t searchers_heard_ = 0;
  ViewTable<View> views_;
  Callers relays_;
  StripeFeed feed_;
  LogFollower log_;
};

}  // namespace comove
