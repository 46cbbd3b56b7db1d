#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "runtime/env.hpp"

namespace comove {

/// Makes the key exchanges of a node's callers on a lane, one at a time, since one can take as long
/// as a leader may be silent. Nodes go before clients, and the newest first: in turn, a long queue
/// would bring only callers that are about to give up and call again, and would never shrink.
class HandshakeQueue {
 public:
  struct Job {
    /// Asked when its turn comes. If false, the job is dropped.
    std::function<bool()> is_wanted;
    /// Only this runs on the lane.
    std::function<void()> work;
    std::function<void()> done;
  };

  /// The greatest goes first.
  struct Place {
    bool is_node = false;
    std::uint64_t arrival = 0;
    auto operator<=>(const Place&) const = default;
  };

  explicit HandshakeQueue(std::unique_ptr<Lane> lane) : lane_(std::move(lane)) {}

  Place add(bool is_node, Job job);
  /// Does nothing once the job's turn has come.
  void cancel(Place place) { waiting_.erase(place); }

 private:
  void start_next();

  std::map<Place, Job> waiting_;
  std::uint64_t arrivals_ = 0;
  bool is_busy_ = false;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove
