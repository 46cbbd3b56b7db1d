#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "farm/respite.hpp"
#include "farm/stripe_feed.hpp"
#include "roles/judge/proposals.hpp"
#include "roles/judge/reports.hpp"
#include "roles/judge/steps_ahead.hpp"
#include "round/early_round.hpp"
#include "round/round.hpp"

namespace comove {

/// A judge's work on one view, which goes on in two places at once.
///
/// The *front* has a window as soon as its step is sealed. It chooses the groups from that alone
/// and proposes them. The *rear* has the same version's whole graph some time later. It checks the
/// committed groups in it, reports its edges and digest, and then searches it and hears the farm,
/// to give the front leads for the next version. Each has its own lane and crew, so nothing that
/// the rear does holds up a result.
///
/// History waits for its graphs, and the rear chooses its groups. If such a graph fails to come,
/// the front goes on without it, but not ahead of a judge that does get graphs.
///
/// In a very wide market one judge's cores cannot carry all the costly views. So the front *rests*
/// from such a view if it is another judge's own, and if the last result was not this one's. It
/// then prepares nothing, and chooses only a version whose result is late.
///
/// The front is idle whenever the rear is kDeciding, so versions are drafted in rising order.
class JudgedView {
 public:
  /// With more versions than this ready at once, the judge is behind and takes only the newest.
  static constexpr std::size_t kMaxBehind = 4;
  /// The longest that a live version waits for its graph.
  static constexpr Duration kGraphPatience = 700ms;
  /// Once windows have had no graph for this long, results are `unaided`, and none waits.
  static constexpr Duration kUnaidedAfter = 2500ms;

  /// What the views of one judge share. All of it is borrowed.
  struct Court {
    Env& env;
    const Tuning& tuning;
    const ArenaLimits& limits;
    Crew& rear_crew;
    StripeFeed& graphs;
    LogFollower& log;
    const StepsAhead& steps;
    /// Whether another front may begin to choose, and what to call when one has finished.
    std::function<bool()> has_room;
    std::function<void()> on_room;
  };

  /// `committed` is the view's last result in the log, if it has one. The crew is borrowed for the
  /// front.
  JudgedView(const Court& court, std::string name, const wire::Result& committed, Crew& crew);
  ~JudgedView() { stop_preparing_.request_stop(); }

  /// Of the newest draft or result.
  Version version() const { return to_version(proposals_.newest()->version()); }
  /// How long windows have waited with no graph coming.
  Duration wait_for_graph() const;
  bool is_choosing() const { return front_ == Front::kChoosing; }
  std::uint32_t searchers_heard() const { return searchers_heard_; }

  /// Call advance() after any of these, and when a graph may have come. With another crew, the
  /// front starts afresh.
  void take_window(WindowPtr window, Crew& crew, bool is_own);
  /// Forgets the last window, if it is of that version, and all that was made from it.
  void take_back(Version version);
  void take_result(const wire::Result& result);
  void take_final(Version version, bool has_graph);
  void take_report(const std::string& relay, const wire::Cliques& report);

  /// Gives the front and the rear their next jobs, if they are idle.
  void advance();

 private:
  enum class Front { kIdle, kPreparing, kChoosing };
  /// kDeciding includes the move to a graph whose version has no result yet.
  enum class Rear { kIdle, kWorking, kDeciding };

  struct Open {
    WindowPtr window;
    Instant arrived_at;
    /// It is part of a backlog of old versions, most of which will get no graph.
    bool is_backlog = false;
    /// The searchers that were heard since the window before.
    std::uint32_t searchers = 0;
  };

  void start_front();
  void advance_front();
  bool rests() const;
  bool awaits_graph(const Open& open) const;
  bool has_waited(Instant until);
  void choose(const Open& open);
  void prepare();

  void advance_rear();
  std::optional<GraphName> next_graph();
  /// Whether another judge is getting through history, so that this one only follows its graphs.
  bool stands_by();
  Version next_in_turn() const;
  void note_lacking(Version version);
  void move(GraphName graph);
  void decide(const WindowPtr& window, std::uint32_t searchers);
  std::vector<Round::Leg> take_stretch();
  Open leave_for(Version version);
  void start_again(const Error& failure);
  void check(wire::Result result);
  void survey();
  void hear(Tally report);
  void post_to_rear(std::function<void()> work, std::function<void()> done);

  void add_draft(wire::Result draft, const ResultPtr& followed, const Window& window,
                 std::uint32_t searchers);

  Court court_;
  Env& env_;
  std::string name_;
  /// The windows whose graphs are yet to come; as many as an Assembly holds, and the oldest go.
  std::map<Version, Open> open_;
  Open newest_;
  Open before_newest_;
  /// Since when windows have waited with no graph coming, if any do.
  std::optional<Instant> waiting_since_;
  /// Committed results that are `graph_pending`, and that this judge has not reported on.
  std::map<Version, wire::Result> unchecked_;
  /// The newest version that has its graph in the log, from whichever judge.
  Version whole_until_;
  Proposals proposals_;
  Reports reports_;
  std::uint32_t searchers_heard_ = 0;
  /// The rear's, as of its last job.
  Leads leads_;

  /// The front's unless that is idle, and the rear's while that is kDeciding.
  Drafter drafter_;

  Front front_ = Front::kIdle;
  /// The front's lane has it unless the front is idle, and likewise for the rear's round.
  std::optional<EarlyRound> early_round_;
  /// The crew that it has, and the one that it is to have.
  Crew* crew_;
  Crew* next_crew_;
  bool is_own_ = true;
  /// The `chosen_at_ns` of its last draft.
  std::int64_t drafted_at_ns_ = 0;
  /// How long the last result took from its step, if another judge chose it.
  std::optional<Duration> others_time_;
  /// The front may have seen a window of this version that was taken back, so it must start afresh.
  std::optional<Version> lost_;
  /// The result that it has prepared to follow, with the present leads.
  ResultPtr prepared_for_;
  /// Whether a preparation has run to its end since the last choice.
  bool is_prepared_ = false;
  /// A new step does not wait for the preparation to end.
  std::stop_source stop_preparing_;
  /// Calls advance() when the front has waited long enough.
  Handle front_timer_;
  Respite respite_;

  Rear rear_ = Rear::kIdle;
  Round round_;
  UnixNanos graph_at_;
  /// The version in turn whose graph has not come though a later one has, or 0.
  Version lacking_;
  Handle ask_again_;
  /// When the last result was heard, if it was another judge's.
  std::optional<Instant> outrun_at_;
  Handle standing_by_;

  std::unique_ptr<Lane> front_lane_;
  std::unique_ptr<Lane> rear_lane_;
};

}  // namespace comove
