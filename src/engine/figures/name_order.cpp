#include "figures/name_order.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string>
#include <utility>

namespace comove {
namespace {

bool has_same_holder(Vertex v, const Symbols& a, const Symbols& b) {
  return v < a.keys.size() && v < b.keys.size() && a.keys[v] == b.keys[v];
}

}  // namespace

void NameOrder::move_to(const WindowPtr& window) {
  const WindowPtr last = std::exchange(window_, window);
  const Symbols& symbols = window->symbols();
  if (last && &last->symbols() == &symbols) return;
  const auto is_kept = [&](Vertex v) {
    return last && has_same_holder(v, last->symbols(), symbols);
  };
  std::erase_if(slots_, [&](Vertex v) { return !is_kept(v); });
  std::vector<Vertex> added;
  for (Vertex v = 0; v < window->instruments(); ++v) {
    if (!is_kept(v)) added.push_back(v);
  }
  const auto name_of = [&](Vertex v) -> const std::string& { return symbols.names[v]; };
  std::ranges::sort(added, {}, name_of);

  const std::vector<Vertex> kept = std::exchange(slots_, {});
  slots_.reserve(window->instruments());
  auto from = kept.begin();
  for (const Vertex v : added) {
    const auto to = std::ranges::lower_bound(from, kept.end(), name_of(v), {}, name_of);
    slots_.insert(slots_.end(), std::exchange(from, to), to);
    slots_.push_back(v);
  }
  slots_.insert(slots_.end(), from, kept.end());
  ranks_.resize(slots_.size());
  for (Vertex rank = 0; rank < slots_.size(); ++rank) ranks_[slots_[rank]] = rank;
}

bool NameOrder::knows(std::span<const Vertex> members, const Symbols& symbols) const {
  if (!window_) return false;
  const Symbols& known = window_->symbols();
  return &known == &symbols ||
         std::ranges::all_of(members, [&](Vertex v) { return has_same_holder(v, known, symbols); });
}

Clique NameOrder::sorted(std::span<const Vertex> members) const {
  std::vector<std::uint64_t> by_rank((slots_.size() + 63) / 64);
  for (const Vertex v : members) by_rank[ranks_[v] / 64] |= std::uint64_t{1} << ranks_[v] % 64;
  Clique in_order;
  in_order.reserve(members.size());
  for (std::size_t w = 0; w < by_rank.size(); ++w) {
    for (std::uint64_t word = by_rank[w]; word != 0; word &= word - 1) {
      in_order.push_back(64 * w + std::countr_zero(word));
    }
  }
  for (Vertex& rank : in_order) rank = slots_[rank];
  return in_order;
}

}  // namespace comove
