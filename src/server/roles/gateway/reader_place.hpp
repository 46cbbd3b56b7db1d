#pragma once

#include <string_view>

#include "base/time.hpp"
#include "cluster/cluster.hpp"

namespace comove {

/// How soon one gateway passes committed records to one reader.
///
/// A reader follows every gateway, so that the loss of one costs it little. But all those copies
/// of a step, sent at once, fill the network just as the version's result needs it. So most nodes
/// have one gateway that is first, on their own machine if they can, and the rest are spares.
///
/// Even the first holds a step back from correlators and searchers. Their low priority does not
/// count with a hypervisor or a tunnel, so busy cores delay the groups' packets and syncs.
struct ReaderPlace {
  /// The order in which readers are sent each record. A near one is on this gateway's machine.
  enum class Precedence { kNearPublisher, kPublisher, kNearJudge, kJudge, kOther };

  Precedence precedence = Precedence::kOther;
  /// For how long records are held back while the feed is live.
  Duration delay{};
  /// A step's delay counts from when its groups are in the log, if they are expected.
  bool awaits_groups = false;
};

/// `reader` is the name that the caller gave, and need not be a node's.
ReaderPlace place_reader(const Cluster& cluster, const NodeSpec& gateway, std::string_view reader);

}  // namespace comove
