#include "exposure/positions.hpp"

#include <algorithm>

namespace comove::risk {

Positions difference(const Positions& from, const Positions& to) {
  Positions changes;
  auto old = from.begin();
  for (const Position& position : to) {
    for (; old != from.end() && old->key < position.key; ++old) {
      changes.push_back({old->key, -old->value});
    }
    const double before = old != from.end() && old->key == position.key ? old++->value : 0;
    if (before != position.value) changes.push_back({position.key, position.value - before});
  }
  for (; old != from.end(); ++old) changes.push_back({old->key, -old->value});
  return changes;
}

Positions traded(Positions positions, std::span<const NewValue> trades) {
  Positions newest;
  for (auto trade = trades.rbegin(); trade != trades.rend(); ++trade) {
    newest.push_back({trade->key, trade->value});
  }
  std::ranges::stable_sort(newest, {}, &Position::key);
  newest.erase(std::ranges::unique(newest, {}, &Position::key).begin(), newest.end());
  std::erase_if(positions, [&](const Position& position) {
    return std::ranges::binary_search(newest, position.key, {}, &Position::key);
  });
  std::erase_if(newest, [](const Position& position) { return position.value == 0; });
  const auto middle = positions.insert(positions.end(), newest.begin(), newest.end());
  std::ranges::inplace_merge(positions, middle, {}, &Position::key);
  return positions;
}

}  // namespace comove::risk
