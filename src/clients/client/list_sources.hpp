#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "comove/list_view.pb.h"
#include "runtime/env.hpp"

namespace comove {

/// Chooses the gateways that send a follower the results of list views. Two do, so that no slow one
/// delays a result. The others stand by, and only say how far they have come.
///
/// It passes over a gateway that is stuck, then over the leader, whose link is the busiest after a
/// close, and then over one that has lately been behind. Followers take the rest in different
/// orders. See journal/results-through-the-gateways.md.
class ListSources {
 public:
  static constexpr std::size_t kSources = 2;
  /// A gateway is behind if it has not come as far as another had this long ago, or takes longer
  /// over a request. It needs up to half of that to say so.
  static constexpr Duration kPatience = 40ms;
  /// It is then passed over for this long.
  static constexpr Duration kMemory = 10s;

  /// `on_change` is to send that gateway a request.
  ListSources(Env& env, std::function<void(std::size_t rank)> on_change)
      : env_(env), on_change_(std::move(on_change)), turn_(env.entropy() >> 32) {}

  /// The caller goes on to send it a request.
  void open(std::size_t rank);
  void close(std::size_t rank);
  /// Call it after the results that came with that word.
  void hear(std::size_t rank, const wire::ListProgress& progress);

  /// The follower is about to tell all gateways of further views.
  void want_more() { has_before_ = 0; }
  /// The log may have gone back.
  void start_afresh();

  /// Says in a request, which must then be sent, what that gateway is to do.
  void complete(std::size_t rank, wire::ListFollow& request);

 private:
  struct Gateway {
    bool is_open = false;
    bool is_source = false;
    bool leads = false;
    std::int64_t next_key = 0;
    /// Of the last request that it was sent, that it has taken, and that it had been sent at the
    /// start of the last check.
    std::uint64_t serial = 0;
    std::uint64_t taken_serial = 0;
    std::uint64_t checked_serial = 0;
    /// How far it had come then.
    std::int64_t checked_key = 0;
    /// It was behind at the last check, and had come no further meanwhile.
    bool is_stuck = false;
    Instant behind_at = Instant::min();
  };

  void check_later();
  void choose();

  Env& env_;
  std::function<void(std::size_t)> on_change_;
  std::size_t turn_;
  std::vector<Gateway> gateways_;
  /// The follower has been sent each of its views' last result before this key, or a later one.
  std::int64_t has_before_ = 0;
  /// The furthest that any gateway had come at the start of the last check.
  std::int64_t checked_key_ = 0;
  Handle check_;
};

}  // namespace comove
