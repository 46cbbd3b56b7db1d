#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "farm/callers.hpp"
#include "farm/followed_tape.hpp"
#include "farm/stripe_feed.hpp"
#include "roles/judge/judged_view.hpp"
#include "roles/judge/panel.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Chooses each version's groups and proposes them to the log, and then checks them in the whole
/// graph. A JudgedView does that for each view; this class brings it steps, graphs and reports.
/// The Panel says how much of it falls to this judge.
///
/// It waits for no searcher and, but for history, for no correlator. It keeps its own windows and
/// checks every clique against them, so the others can make a result better but never wrong or
/// late.
class Judge : public Role {
 public:
  /// A view whose windows have waited this long for a graph makes the judge not ready.
  static constexpr Duration kStallLimit = 5s;

  Judge(Env& env, const Cluster& cluster, const NodeSpec& self, const ArenaLimits& limits = {});

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

 private:
  JudgedView::Services services();
  void take_step(const wire::Step& step, bool more);
  void go_first();
  void take_result(const wire::Result& result);
  void take_graph_report(const wire::GraphReport& report);
  void take_farm_report(const std::string& relay, const wire::FarmMessage& message);
  void take_leads(std::size_t senior, const wire::Cliques& leads);
  void review();
  void fit_rears();
  void drop_everything();
  void advance(const std::string& name);

  Env& env_;
  const Cluster& cluster_;
  const NodeSpec& self_;
  ArenaLimits limits_;
  Crew crew_;
  /// Each has threads of its own, so that no check waits in line behind a long preparation.
  std::unique_ptr<Background> front_background_;
  std::unique_ptr<Background> rear_background_;
  FollowedTape steps_;
  Handle tape_timer_;
  /// The last result under each name. A view that comes back goes on from its own.
  std::map<std::string, ResultPtr> committed_;
  ViewTable<JudgedView> views_;
  Callers relays_;
  Panel panel_;
  /// Only while the views have rears.
  std::optional<StripeFeed> feed_;
  LogFollower log_;
};

}  // namespace comove
