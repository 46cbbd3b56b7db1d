#include "round/leads.hpp"

#include <algorithm>

#include "view/renumbering.hpp"

namespace comove {

Groups Leads::slots_in(const Window& window) const {
  if (cliques.empty() || &found_in->symbols() == &window.symbols()) return cliques;
  const std::vector<Vertex> slots = follow_slots(found_in->symbols(), window.symbols());
  Groups moved = cliques;
  for (Clique& clique : moved) {
    for (Vertex& v : clique) v = slots[v];
    std::erase(clique, kHasNoSlot);
    std::ranges::sort(clique);
  }
  std::erase(moved, Clique{});
  return moved;
}

}  // namespace comove
