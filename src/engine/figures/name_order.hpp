#pragma once

#include <span>
#include <vector>

#include "view/window.hpp"

namespace comove {

/// The slots in the order of their holders' names, so that members are sorted without reading one.
class NameOrder {
 public:
  /// Takes the window's holders. Only the names that have changed are sorted.
  void move_to(const WindowPtr& window);

  bool is_of(const Symbols& symbols) const { return window_ && &window_->symbols() == &symbols; }

  /// Whether the members have the holders in `symbols` that it knows.
  bool knows(std::span<const Vertex> members, const Symbols& symbols) const;

  /// Of members that it knows, and none of which comes twice.
  Clique sorted(std::span<const Vertex> members) const;

 private:
  WindowPtr window_;
  std::vector<Vertex> slots_;
  /// By slot: its place in `slots_`.
  std::vector<Vertex> ranks_;
};

}  // namespace comove
