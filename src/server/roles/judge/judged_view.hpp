#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/log_follower.hpp"
#include "farm/callers.hpp"
#include "farm/stripe_feed.hpp"
#include "roles/judge/front.hpp"
#include "roles/judge/panel.hpp"
#include "roles/judge/proposals.hpp"
#include "roles/judge/reports.hpp"
#include "round/round.hpp"

namespace comove {

/// A judge's work on one view, which goes on in two places at once.
///
/// The *front* has a window as soon as its step comes. It chooses the groups from that alone, and
/// they are proposed. The *rear* has the same version's whole graph some time later. It checks the
/// committed groups in it, reports its edges and digest, and then searches it and hears the farm,
/// to give the front leads for the next version. It works in the Background. A judge without a rear
/// gets its leads from another.
///
/// No live version waits for its graph. History does, and the rear chooses its groups. The front is
/// idle meanwhile, so versions are drafted in rising order.
class JudgedView {
 public:
  /// With more versions than this ready at once, the judge is behind and takes only the newest.
  static constexpr std::size_t kMaxBehind = 4;
  /// Once windows have had no graph for this long, results are `unaided`.
  static constexpr Duration kUnaidedAfter = 2500ms;
  /// How long a judge that is not first leaves a version to the others, and up to three times that
  /// if they are slow.
  static constexpr Duration kSparePatience = 20ms;
  static constexpr Duration kStandbyPatience = 300ms;

  /// What the views of one judge share. All of it is borrowed.
  struct Services {
    Front::Services front;
    Background& rear_background;
    LogFollower& log;
    Callers& relays;
    Panel& panel;
  };

  /// `committed` is the view's last result in the log, or null.
  JudgedView(const Services& services, std::string name, const ResultPtr& committed);

  /// Of the newest draft or result.
  Version version() const { return to_version(proposals_.newest()->version()); }
  /// How long windows have waited with no graph coming.
  Duration wait_for_graph() const;
  std::uint32_t searchers_heard() const { return searchers_heard_; }

  /// Gives it a rear that borrows `graphs`, or with null takes its rear away.
  void use_graphs(StripeFeed* graphs);

  /// Call advance() after any of these, and when a graph may have come.
  void take_window(WindowPtr window);
  void take_result(const ResultPtr& result);
  void take_final(Version version);
  /// These two throw Error if the message is malformed.
  void take_report(const std::string& relay, const wire::Cliques& report);
  void take_leads(std::size_t senior, const wire::Cliques& leads);

  /// Gives the front and the rear their next jobs, if they are idle.
  void advance();

  /// Sends its rear's leads to the judges that have no rear.
  void share_leads();

 private:
  struct Open {
    WindowPtr window;
    Instant arrived_at;
    bool is_overdue = false;
  };

  struct Rear {
    enum class State { kIdle, kWorking, kDeciding };

    Rear(const Services& services, StripeFeed& feed);

    StripeFeed& graphs;
    State state = State::kIdle;
    /// The lane's unless the state is idle.
    Round round;
    UnixNanos graph_at;
    Reports reports;
    /// The searchers that were heard on the graph before the one held.
    std::uint32_t searchers_before = 0;
    std::unique_ptr<Lane> lane;
  };

  /// The best cliques of a whole graph, from this judge's rear or a senior's.
  struct Leads {
    Groups cliques;
    Version version;
    std::uint32_t searchers = 0;
    std::size_t senior = 0;
  };

  bool is_history(const Window& window) const;
  void note_graph(Version version);
  void set_leads(Leads leads);
  void add_draft(wire::Result draft, const ResultPtr& followed, const Window& window,
                 std::uint32_t searchers);

  void advance_front();
  Duration patience(Duty duty) const;
  bool has_waited(Instant until);
  void choose(const WindowPtr& window, Duty duty);
  void prepare();

  void advance_rear();
  std::optional<GraphName> next_graph();
  void tell_farm();
  void move(GraphName graph);
  void decide();
  void check(const ResultPtr& result);
  void survey();
  void hear(Tally report);
  void post_to_rear(std::function<void()> work, std::function<void()> done);
  void take_own_leads();

  Services services_;
  Env& env_;
  std::string name_;
  /// The windows whose graphs are yet to come; as many as an Assembly holds, and the oldest go.
  std::map<Version, Open> open_;
  Open newest_;
  /// How many steps in a row were sealed late, and came hard upon each other.
  std::size_t hurried_steps_ = 0;
  /// Since when windows have waited with no graph coming, if any do.
  std::optional<Instant> waiting_since_;
  /// Committed results that are `graph_pending`, and that this judge has not reported on.
  std::map<Version, ResultPtr> unchecked_;
  /// The last result, until the farm has been told its groups.
  ResultPtr untold_;
  Proposals proposals_;
  Leads leads_;
  /// Of this judge's last draft, by which it knows its own result.
  std::int64_t chosen_at_ns_ = 0;
  /// From the seal to the last result's groups, or 0 if those were this judge's.
  Duration others_took_{};
  std::uint32_t searchers_heard_ = 0;

  /// Whether the front has been given the newest window, result and leads to prepare with.
  bool is_front_informed_ = false;
  /// Calls advance() when the front has waited long enough.
  Handle front_timer_;
  Front front_;
  std::optional<Rear> rear_;
};

}  // namespace comove
