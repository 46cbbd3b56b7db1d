#include "round/result.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "view/digest.hpp"

namespace comove {

Groups slots_of(std::span<const wire::NameList> lists, const Symbols& symbols) {
  // The slots are far more than the names, and their keys are known already.
  constexpr Vertex kNone = UINT32_MAX;
  std::vector<std::uint64_t> keys;
  for (const wire::NameList& names : lists) {
    for (const std::string_view name : names) keys.push_back(symbol_key(name));
  }
  absl::flat_hash_map<std::uint64_t, Vertex> slots(2 * keys.size());
  for (const std::uint64_t key : keys) slots.emplace(key, kNone);
  for (Vertex v = 0; v < symbols.keys.size(); ++v) {
    if (const auto found = slots.find(symbols.keys[v]); found != slots.end()) found->second = v;
  }
  Groups groups;
  for (auto key = keys.begin(); const wire::NameList& names : lists) {
    Clique& group = groups.emplace_back();
    for (std::size_t i = 0; i < names.size(); ++i) {
      if (const Vertex v = slots.at(*key++); v != kNone) group.push_back(v);
    }
    std::ranges::sort(group);
  }
  return groups;
}

Groups groups_of(const wire::Result& result, const Symbols& symbols) {
  std::vector<wire::NameList> lists;
  for (const wire::Group& group : result.groups()) lists.push_back(wire::members_of(group));
  return slots_of(lists, symbols);
}

}  // namespace comove
