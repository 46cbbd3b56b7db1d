#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "runtime/env.hpp"
#include "runtime/gateway_dialers.hpp"
#include "runtime/wall_lead.hpp"

namespace comove {

/// The median of the gateways' wall clocks, as bounds that no delay or pause can falsify.
///
/// A gateway read its clock between our probe and its answer, so our monotonic clock turns each
/// answer into an interval. A gateway that falls silent keeps its last interval, and so still
/// outvotes one whose clock jumps later.
class ClusterClock {
 public:
  /// One that starts while a gateway is silent cannot tell which of two clocks is wrong. A gateway
  /// that heard the silent one can, and says so. Gateways take no such word, lest it go in circles.
  enum class Evidence { kOwnProbes, kAlsoGatewaysWord };

  /// Probes every gateway, over links of its own. A gateway lists itself too.
  ClusterClock(Env& env, const std::vector<Address>& gateways, const wire::Hello& hello,
               Evidence evidence = Evidence::kOwnProbes);

  /// Cluster time is at least this. Empty until a majority of the gateways has answered.
  std::optional<UnixNanos> earliest() const;

  /// Cluster time is at most this. Empty until a majority of the gateways has answered.
  std::optional<UnixNanos> latest() const;

  /// The time between those that is nearest to this machine's. They are far apart if one gateway's
  /// clock is wrong and another was never heard. It is for showing, and must decide nothing.
  UnixNanos likeliest() const;

  /// Whether `time` is within a few seconds of both bounds.
  bool bears_out(UnixNanos time) const;

  /// As it was when most gateways were asked for the answers that the bounds rest on. Whatever it
  /// has gained since may be a pause, by which the bounds are too early.
  const WallLead& wall_lead() const { return answered_lead_; }

  /// Probes the gateways now.
  void ask() { gateways_.send_to_all(make_probe()); }

 private:
  /// Bounds on a gateway's wall clock minus our monotonic clock.
  struct Offset {
    Duration low;
    Duration high;
    /// The gateway knew its clock to be right.
    bool is_borne_out = false;
  };

  Dialer::Handlers add_gateway(std::size_t rank);
  wire::Message make_probe();
  void record(std::size_t gateway, const wire::ClockProbe& answer);
  /// Narrows the median to the clocks that are borne out.
  void take_gateways_word();

  Env& env_;
  Evidence evidence_;
  /// The latest answers of each gateway.
  std::vector<std::deque<Offset>> answers_;
  /// The most that any has said its log has, or 0. The file lists new ones before they have a seat.
  std::size_t seats_ = 0;
  /// As of the last probe. Then the time of the first probe since it jumped, and who has answered
  /// one.
  WallLead asked_lead_{env_};
  Instant jumped_at_ = Instant::min();
  std::set<std::size_t> answered_;
  WallLead answered_lead_{env_};
  GatewayDialers gateways_;
  std::optional<Offset> median_;
  Handle timer_;
};

}  // namespace comove
