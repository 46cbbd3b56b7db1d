#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster.hpp"
#include "farm/uplink.hpp"
#include "groups/ranked_search.hpp"
#include "round/graph_copy.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Searches every view's graph with a seed of its own, and reports to its relay once a version.
///
/// It works flat out until tuning.search_budget after the round's start, reports, and sleeps until
/// the round is over, so that whoever shares its core can report too. Then it goes on within
/// tuning.search_duty for as long as that pays, and what it finds carries over to the next version.
/// The work is done in slices, between which it reads its link.
class Searcher : public Role {
 public:
  /// The bound on the cliques that it reports for one version, over all views, before stretch().
  static constexpr std::size_t kMaxReportBytes = 7000;

  Searcher(Env& env, const Cluster& cluster, const NodeSpec& self);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

 private:
  enum class Stage { kArrived, kHurrying, kReported, kResting };

  struct View {
    View(const Tuning& tuning, std::uint64_t seed)
        : copy(tuning.stripes), search(seed, /*tireless=*/tuning.search_duty >= 1) {}
    Version version() const { return copy.version(); }

    GraphCopy copy;
    RankedSearch search;
    Stage stage = Stage::kResting;
    Instant started_at;
    /// The groups published since the search last began a version.
    std::optional<Groups> published;
    std::uint64_t last_slice = 0;
  };

  void take_update(const wire::GraphUpdate& update, Instant started_at);
  void take_published(const wire::Cliques& message);
  void wake(Duration delay);
  void run_slice();
  void hurry(const std::string& name, View& view);
  void report(const std::string& name, View& view);
  void search_on(View& view);
  void count_cpu(std::string_view counter, const auto& action);

  Env& env_;
  const Tuning& tuning_;
  Random seeds_;
  ViewTable<View> views_;
  std::uint64_t slices_ = 0;
  /// There is no search after a report until then.
  Instant rest_until_;
  Duration rest_owed_{};
  Uplink uplink_;
  Handle timer_;
};

}  // namespace comove
