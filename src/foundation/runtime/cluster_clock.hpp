#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "runtime/env.hpp"
#include "runtime/gateway_dialers.hpp"

namespace comove {

/// The median of the gateways' wall clocks, as bounds that no delay or pause can falsify.
///
/// A gateway read its clock between our probe and its answer, so our monotonic clock turns each
/// answer into an interval. A gateway that falls silent keeps its last interval, and so still
/// outvotes one whose clock jumps later.
class ClusterClock {
 public:
  /// Probes every gateway, over links of its own. A gateway lists itself too.
  ClusterClock(Env& env, const std::vector<Address>& gateways, const wire::Hello& hello);

  /// Cluster time is at least this. Empty until a majority of the gateways has answered.
  std::optional<UnixNanos> earliest() const;

  /// Cluster time is at most this. Empty until a majority of the gateways has answered.
  std::optional<UnixNanos> latest() const;

  /// The time between those that is nearest to this machine's. They are far apart if one gateway's
  /// clock is wrong and another was never heard. It is for showing, and must decide nothing.
  UnixNanos likeliest() const;

 private:
  /// Bounds on a gateway's wall clock minus our monotonic clock.
  struct Offset {
    Duration low;
    Duration high;
  };

  Dialer::Handlers add_gateway(std::size_t rank);
  wire::Message make_probe() const;
  void record(std::deque<Offset>& recent, const wire::ClockProbe& answer);

  Env& env_;
  /// The latest answers of each gateway.
  std::vector<std::deque<Offset>> answers_;
  /// The most that any has said its log has, or 0. The file lists new ones before they have a seat.
  std::size_t seats_ = 0;
  GatewayDialers gateways_;
  std::optional<Offset> median_;
  Handle timer_;
};

}  // namespace comove
