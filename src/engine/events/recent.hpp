#pragma once

#include <chrono>
#include <cstddef>
#include <deque>
#include <span>

#include "comove/settings.pb.h"
#include "events/outline.hpp"

namespace comove::events {

/// The outlines of one view's newest results, with none left out between the first and the last.
///
/// Members are nine tenths of an outline, and only events need them. So each result's events are
/// found as it arrives, and its members are kept only for as long as later results look back to it.
class Recent {
 public:
  /// Beyond `capacity` the oldest is dropped.
  explicit Recent(std::size_t capacity) : capacity_(capacity) {}

  /// Forgets the others unless it follows the last of them. The outline that it returns has its
  /// events if every result that they depend on has been added.
  const Outline& add(const wire::Result& result, const wire::Settings& settings);

  /// Puts as many of `older` in front as fit, if they lead up to the first, and recalls those that
  /// it lacked for events. They must have their members.
  void extend_back(std::span<const OutlinePtr> older);

  const std::deque<OutlinePtr>& outlines() const { return outlines_; }

  /// Whether it has every result that the events of the newest depend on.
  bool recalls_enough(std::chrono::seconds step) const;

 private:
  std::size_t capacity_;
  std::deque<OutlinePtr> outlines_;
  /// The newest that are no mere repeats, with their members. They may be older than all the above.
  std::deque<OutlinePtr> recalled_;
  /// The result that comes before those, or 0.
  Version unrecalled_;
};

}  // namespace comove::events
