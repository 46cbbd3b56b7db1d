#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/crew.hpp"
#include "cluster/cluster.hpp"
#include "farm/uplink.hpp"
#include "groups/ranked_search.hpp"
#include "round/graph_copy.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Runs one or more searchers, each with a seed of its own, on one copy of every view's graph. It
/// reports their best to its relay once a version, in time to help with the next.
///
/// It searches within tuning.search_duty until more is unlikely to pay or the report is due, and
/// then rests until the next graph. With a duty of 1 it never rests. The work is done in slices
/// on a lane, which may get no core for a long time. The node answers all the same.
class Searcher : public Role {
 public:
  /// The bound on the cliques that it reports for one view and version, before stretch().
  static constexpr std::size_t kMaxReportBytes = 7000;

  Searcher(Env& env, const Cluster& cluster, const NodeSpec& self);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

 private:
  /// In the order in which a version goes through them, which is also their order of urgency.
  enum class Stage { kArrived, kSearching, kReported, kResting };

  struct View {
    explicit View(Searcher& node);
    Version version() const { return name.version; }

    /// The graph that `copy` is at, or is being moved to.
    GraphName name;
    /// These two are the lane's while `busy_`.
    GraphCopy copy;
    std::vector<RankedSearch> searches;
    Stage stage = Stage::kResting;
    Instant started_at;
    Instant report_at;
    bool is_live = true;
    /// The groups published since the searches last began a version.
    std::optional<Groups> published;
    /// Whether the searches have yet to be told of them.
    bool has_news = false;
    std::uint64_t last_slice = 0;
  };

  struct Arrival {
    wire::GraphUpdate update;
    Instant started_at;
  };

  bool is_tireless() const { return tuning_.search_duty >= 1; }
  GraphName graph_held(const std::string& view);
  void take_update(wire::GraphUpdate& update, Instant started_at);
  void take_published(const wire::Cliques& message);
  void wake(Duration delay);
  void work();
  void apply(Arrival arrival);
  void search(View& view);
  void report(const std::string& name, View& view);
  void post(std::string_view counter, std::function<void()> job, std::function<void()> done);

  Env& env_;
  const Tuning& tuning_;
  std::uint32_t searchers_;
  Random seeds_;
  Crew crew_;
  ViewTable<View> views_;
  /// Updates that wait for the lane, in order.
  std::deque<Arrival> arrivals_;
  bool busy_ = false;
  std::uint64_t slices_ = 0;
  /// Only a live graph that has just arrived is searched before then.
  Instant rest_until_;
  Duration rest_owed_{};
  Uplink uplink_;
  Handle timer_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove
