#include "view/renumbering.hpp"

#include <unordered_map>

namespace comove {

std::vector<Vertex> follow_slots(const Symbols& from, const Symbols& to) {
  const auto stays = [&](Vertex v) {
    return v < from.keys.size() && v < to.keys.size() && from.keys[v] == to.keys[v];
  };
  std::unordered_map<std::uint64_t, Vertex> arrivals;
  for (Vertex v = 0; v < to.keys.size(); ++v) {
    if (!stays(v)) arrivals.emplace(to.keys[v], v);
  }
  std::vector<Vertex> slots(from.keys.size(), kHasNoSlot);
  for (Vertex v = 0; v < slots.size(); ++v) {
    if (from.names[v].empty()) continue;
    if (stays(v)) {
      slots[v] = v;
    } else if (const auto moved = arrivals.find(from.keys[v]); moved != arrivals.end()) {
      slots[v] = moved->second;
    }
  }
  return slots;
}

}  // namespace comove
