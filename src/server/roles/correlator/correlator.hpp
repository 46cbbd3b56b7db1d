#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/crew.hpp"
#include "client/catalog_client.hpp"
#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "farm/followed_tape.hpp"
#include "farm/respite.hpp"
#include "measure/stripe.hpp"
#include "roles/correlator/backlog.hpp"
#include "roles/correlator/courtesy.hpp"
#include "runtime/backlog_watch.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace comove {

/// Follows the log's steps, and sends one stripe of every view's graph to each caller: a snapshot
/// first, and then each version's flips.
///
/// The arithmetic runs on a lane, so the node goes on answering during a rebuild. A step is shared
/// among the machine's cores, and between steps one thread prepares the next. Nobody waits for a
/// slow caller: it is sent nothing until it has drained, and then a snapshot.
class Correlator : public Role {
 public:
  /// Further callers are refused.
  static constexpr std::size_t kMaxCallers = 256;
  /// The bound of each caller's BacklogWatch.
  static constexpr std::size_t kMaxCallerBacklogBytes = 4 << 20;
  /// How long after its flips have left a node begins on the next step's work. Until then the other
  /// roles on its machine are busy with those flips.
  static constexpr Duration kPrepareDelay = 100ms;
  /// The longest that a large frame is held back from the other callers while judges receive it.
  static constexpr Duration kMaxHold = 500ms;

  Correlator(Env& env, const Cluster& cluster, const NodeSpec& node);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

 private:
  using CallerId = std::uint64_t;

  struct Caller {
    std::unique_ptr<Link> link;
    bool is_judge = false;
    BacklogWatch watch{kMaxCallerBacklogBytes};
  };

  struct Parcel {
    CallerId to = 0;
    wire::Frame frame;
    bool is_catch_up = false;
  };

  struct View {
    std::string name;
    /// The version from which this node has computed it.
    Version first;
    Backlog backlog;
    /// Of the newest window given to the backlog.
    Version newest;
    /// This and the next are the lane's while `computing_`.
    Stripe stripe;
    /// Of the stripe as it is; made when first needed.
    wire::Frame snapshot;
    /// The callers that have been sent the stripe as it is. Judges come first, as results wait for
    /// them.
    std::vector<CallerId> current;
    /// Since the last window was begun, a caller has come, or asked for history from this version.
    std::optional<Version> again_from;
  };

  LogFollower::Handlers log_handlers(bool shares_machine);
  void take_step(const wire::Step& step, bool more);
  void drop_everything();
  void receive(CallerId caller, const wire::Message& message);
  void work();
  std::shared_ptr<View> most_urgent() const;
  void prepare(const std::shared_ptr<View>& view);
  void compute(const std::shared_ptr<View>& view);
  void send_flips(View& view, const wire::Frame& frame);
  void send_snapshots(View& view);
  void send(const Parcel& parcel);
  void deliver(const Parcel& parcel);
  void send_held_by(Instant deadline);

  Env& env_;
  StripeId id_;
  std::set<std::string> judges_;
  Crew crew_;
  FollowedTape steps_;
  std::vector<std::shared_ptr<View>> views_;
  /// The views that may have work to prepare. Empty from a step until `idle_` fires.
  std::vector<std::shared_ptr<View>> unprepared_;
  Handle idle_;
  bool computing_ = false;
  Version computed_;
  std::map<CallerId, Caller> callers_;
  CallerId next_caller_ = 0;
  Handle retry_;
  /// Frames that wait until the judges have theirs, in order.
  std::vector<Parcel> held_;
  Handle hold_;
  /// Of the last step.
  int slots_ = 0;
  Handle release_;
  Respite respite_;
  Handle rested_;
  Courtesy courtesy_;
  /// Of the list views, if the courtesy needs their number.
  std::unique_ptr<CatalogClient> places_;
  LogFollower follower_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove
