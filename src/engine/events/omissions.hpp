#pragma once

#include <chrono>
#include <cstddef>
#include <span>
#include <vector>

#include "comove/archive.pb.h"
#include "events/lineage.hpp"

namespace comove::events {

/// The versions of one view that have no whole result to show, with their causes. It outlasts the
/// results that tell of them, so that a screen which returns late is still given each true reason.
class Omissions {
 public:
  /// Beyond this the oldest is forgotten.
  static constexpr std::size_t kMaxGaps = 4096;

  /// What a result says of its own version, and of those since the one that it follows.
  static std::vector<Gap> told_by(const wire::Result& result, std::chrono::seconds step);
  static std::vector<Gap> listed_in(const wire::Omissions& listed);

  /// They may come in any order, and may repeat what is known.
  void add(std::span<const Gap> gaps, std::chrono::seconds step);
  void save(wire::Omissions& listed) const;

  /// The gaps that end after this version, in order.
  std::span<const Gap> after(Version version) const;

 private:
  std::vector<Gap> gaps_;
};

}  // namespace comove::events
