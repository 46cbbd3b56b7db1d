#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "comove/farm.pb.h"

namespace comove {

/// Puts one view's stripes together into updates of the whole graph.
///
/// The copies of a stripe may jump over different versions, so the updates held for it are the
/// edges of a small graph of versions. A version is complete once every stripe has a route to it,
/// from the version last taken or from a snapshot, through the updates of any copies.
class Assembly {
 public:
  /// The bounds on what is held for one stripe. Beyond them its oldest updates go.
  static constexpr std::size_t kMaxUpdates = 32;
  static constexpr std::size_t kMaxBytes = 256 << 20;

  explicit Assembly(std::uint32_t stripes) : stripes_(stripes) {}

  /// The version last taken, or 0.
  Version version() const { return to_version(version_); }

  /// Ignores an update that is outdated or already held. Throws Error if it is malformed.
  void add(wire::StripeUpdate update);

  /// Whether the stripe is at or past `version`, or has a route to it. If not, a snapshot would
  /// help.
  bool reaches(std::uint32_t stripe, Version version) const;

  /// The complete versions after version(), in rising order.
  std::vector<Version> complete() const;

  /// The update from version() to a complete version. Earlier ones can no longer be taken.
  wire::GraphUpdate take(Version version);

 private:
  /// By version, and then base.
  using Updates = std::map<std::pair<std::int64_t, std::int64_t>, wire::StripeUpdate>;
  struct Route {
    std::int64_t base = 0;
    std::size_t bytes = 0;
  };

  /// For each version that can be reached, the last leg of its route with the fewest bytes.
  std::map<std::int64_t, Route> routes(const Updates& updates) const;

  std::vector<Updates> stripes_;
  std::int64_t version_ = 0;
};

}  // namespace comove
