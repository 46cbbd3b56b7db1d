#pragma once

#include <span>
#include <vector>

#include "comove/result.pb.h"
#include "view/window.hpp"

namespace comove {

/// The sides of a residual view's groups.
class TwoSides {
 public:
  /// The groups are disjoint cliques of the window.
  TwoSides(const Window& window, std::span<const Clique> groups);

  /// The window with every falling member's series negated. All of a group then move together, so
  /// its figures are found as in any other view.
  const Window& aligned() const { return aligned_; }

  /// Sets `falling` and each side's move. The members are in the group's order.
  void describe(std::span<const Vertex> members, wire::Group& group) const;

 private:
  /// In rising order.
  std::vector<Vertex> falling_;
  Window aligned_;
};

}  // namespace comove
