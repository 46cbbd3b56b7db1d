#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "correlation/statistics.hpp"
#include "correlation/tape.hpp"
#include "farm/callers.hpp"
#include "farm/collector.hpp"
#include "farm/graph_copy.hpp"
#include "farm/stripe_feed.hpp"
#include "farm/view_table.hpp"
#include "groups/ranked_search.hpp"
#include "groups/result.hpp"
#include "roles/judge/proposals.hpp"
#include "runtime/role.hpp"

namespace comove {

/// Chooses each version's groups from the searchers' cliques, and proposes the result to the log.
///
/// It keeps its own windows and graphs and checks every clique against them, so a searcher can make
/// a result better but never wrong. With none heard it repairs the last groups and searches alone.
/// Versions are decided in order, once both the step and all the stripes are here.
class Judge : public Role {
 public:
  /// With more versions than this ready at once, the judge is behind and takes only the newest.
  static constexpr std::size_t kMaxBehind = 4;

  Judge(Env& env, const Cluster& cluster, const NodeSpec& self);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

 private:
  struct Sealed {
    WindowPtr window;
    /// The newest before it.
    EmptyRun empty;
  };

  struct View {
    View(Judge& judge, const std::string& name);
    Version version() const { return to_version(proposals.newest().version()); }

    /// The windows that await their graphs; as many as an Assembly holds, and the oldest go.
    std::map<Version, Sealed> waiting;
    GraphCopy copy;
    RankedSearch search;
    Collector collector;
    Proposals proposals;
    /// The version in hand, while the collector is open.
    Sealed sealed;
    std::optional<GroupStatistics> statistics;
    Instant opened_at;
    UnixNanos graph_at;
  };

  void take_step(const wire::Step& step, bool more);
  void take_result(const wire::Result& result);
  void take_report(const std::string& relay, const wire::FarmMessage& message);
  void advance(const std::string& name);
  void open(View& view, const wire::GraphUpdate& update);
  void decide(View& view);

  Env& env_;
  const Cluster& cluster_;
  Duration patience_;
  Tape tape_;
  /// Whether the tape has had every step that its windows depend on.
  bool tape_filled_ = false;
  EmptyRun newest_empty_;
  std::uint32_t searchers_heard_ = 0;
  ViewTable<View> views_;
  Callers relays_;
  StripeFeed feed_;
  LogFollower log_;
};

}  // namespace comove
