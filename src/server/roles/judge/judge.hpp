#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "farm/callers.hpp"
#include "farm/collector.hpp"
#include "farm/followed_tape.hpp"
#include "farm/stripe_feed.hpp"
#include "roles/judge/proposals.hpp"
#include "round/round.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Chooses each version's groups from the searchers' cliques, and proposes the result to the log.
///
/// It keeps its own windows and graphs and checks every clique against them, so a searcher can make
/// a result better but never wrong. With none heard it repairs the last groups and searches alone.
/// A version is opened once both its step and all the stripes of that same window are here. The
/// choosing itself is a Round's, and this class adds the links and the deadlines.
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
    View(Judge& judge, const std::string& name);
    Version version() const { return to_version(proposals.newest().version()); }

    /// The windows that await their graphs; as many as an Assembly holds, and the oldest go.
    std::map<Version, WindowPtr> waiting;
    /// Since when windows have waited with no graph coming, if any do.
    std::optional<Instant> waiting_since;
    Round round;
    Collector collector;
    Proposals proposals;
    /// Of the open round.
    Instant opened_at;
    UnixNanos graph_at;
    Handle next_slice;
  };

  void take_step(const wire::Step& step, bool more);
  void take_result(const wire::Result& result);
  void take_report(const std::string& relay, const wire::FarmMessage& message);
  void drop_everything();
  void advance(const std::string& name);
  void open(const std::string& name, View& view, GraphName graph);
  void search_alone(const std::string& name, View& view, Work left);
  void take_tally(View& view);
  void propose(View& view, std::uint32_t searchers);

  Env& env_;
  const Cluster& cluster_;
  Duration patience_;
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
