#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "comove/farm.pb.h"
#include "round/graph_name.hpp"
#include "wire/settings.hpp"

namespace comove {

/// Puts one view's stripes together into updates of the whole graph.
///
/// The copies of a stripe may jump over different versions, so the updates held for it are the legs
/// of routes from one graph to another. A graph is complete once every stripe has a route to it,
/// from the graph last taken or from a snapshot, through the updates of any copies. Graphs are told
/// apart by their windows too, so pieces of different windows are never joined.
class Assembly {
 public:
  /// The bounds on what is held for one stripe. Beyond them its oldest updates go. A correlator may
  /// repeat kMaxInTurnAhead versions of history, and then run as far ahead of another stripe.
  static constexpr std::size_t kMaxUpdates = 2 * wire::kMaxInTurnAhead + 8;
  static constexpr std::size_t kMaxBytes = 256 << 20;

  /// When malformed flips are noticed. Checking them on arrival tells who sent them, but decodes
  /// them once more.
  enum class Check { kOnArrival, kWhenApplied };

  explicit Assembly(std::uint32_t stripes, Check check = Check::kOnArrival)
      : stripes_(stripes), check_(check) {}

  /// Of the graph last taken, or 0.
  Version version() const { return taken_.version; }

  /// Ignores an update that is outdated or already held. Throws Error if it is malformed.
  void add(wire::StripeUpdate update);

  /// Whether the stripe is at or past `graph`, or has a route to it. If not, a snapshot would help.
  bool reaches(std::uint32_t stripe, GraphName graph) const;

  /// The complete graphs after version(), in rising order.
  std::vector<GraphName> complete() const;

  /// The update from the graph last taken to a complete one. Earlier ones can no longer be taken.
  wire::GraphUpdate take(GraphName graph);

 private:
  /// By where they lead, and then by where they start.
  using Updates = std::map<std::pair<GraphName, GraphName>, wire::StripeUpdate>;
  struct Route {
    GraphName base;
    std::size_t bytes = 0;
  };

  /// For each graph that can be reached, the last leg of its route with the fewest bytes.
  std::map<GraphName, Route> routes(const Updates& updates) const;

  std::vector<Updates> stripes_;
  Check check_;
  GraphName taken_;
};

}  // namespace comove
