#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/random.hpp"
#include "comove/step.pb.h"

namespace comove::test {

/// One version's returns that are not 0, by symbol.
using Moves = std::map<std::string, std::int32_t>;

/// Makes the steps of a market whose slots are given out and taken back at random.
struct Shuffler {
  Random random;
  std::vector<std::string> slots;
  std::int64_t version = 100;
  std::int64_t previous = 0;

  wire::Step step(const wire::Settings& settings, const Moves& moves, int empty) {
    wire::Step step;
    step.set_version(version += 1 + empty);
    step.set_previous(std::exchange(previous, version));
    *step.mutable_settings() = settings;
    if (random.chance(0.03)) slots.resize(slots.size() * 3 / 4);
    const std::vector<std::string> before = slots;
    if (!slots.empty() && random.chance(0.4)) slots[random.below(slots.size())].clear();
    for (const auto& [name, value] : moves) {
      if (std::ranges::count(slots, name) > 0 || !random.chance(slots.size() < 32 ? 1 : 0.05))
        continue;
      const auto vacant = std::ranges::find(slots, "");
      (vacant == slots.end() ? slots.emplace_back() : *vacant) = name;
    }
    for (std::size_t slot = 0; slot < slots.size(); ++slot) {
      step.add_returns(moves.contains(slots[slot]) ? moves.at(slots[slot]) : 0);
      if (slot >= before.size()) {
        step.add_new_symbols(slots[slot]);
      } else if (slots[slot] != before[slot]) {
        step.add_reassigned()->set_slot(slot);
        step.mutable_reassigned()->rbegin()->set_symbol(slots[slot]);
      }
    }
    for (const auto& [name, value] : moves) {
      if (std::ranges::count(slots, name) > 0) continue;
      step.add_unslotted_symbols(name);
      step.add_unslotted_returns(value);
    }
    return step;
  }
};

}  // namespace comove::test
