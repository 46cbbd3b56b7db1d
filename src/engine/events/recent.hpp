#pragma once

#include <cstddef>
#include <deque>
#include <span>

#include "comove/settings.pb.h"
#include "events/outline.hpp"

namespace comove::events {

/// The outlines of one view's newest results, with none left out between the first and the last.
///
/// Members are nine tenths of an outline, and only events need them. So each result's events are
/// found as it arrives, and its members are dropped once no later result can look back to it.
class Recent {
 public:
  /// Beyond `capacity` the oldest is dropped.
  explicit Recent(std::size_t capacity) : capacity_(capacity) {}

  /// Forgets the others unless it follows the last of them. The outline that it returns has its
  /// events if every result that they depend on has been added.
  const Outline& add(const wire::Result& result, const wire::Settings& settings);

  /// Puts as many of `older` in front as fit, if they lead up to the first.
  void extend_back(std::span<const OutlinePtr> older);

  const std::deque<OutlinePtr>& outlines() const { return outlines_; }

 private:
  std::size_t capacity_;
  std::deque<OutlinePtr> outlines_;
};

}  // namespace comove::events
