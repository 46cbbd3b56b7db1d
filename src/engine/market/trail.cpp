#include "market/trail.hpp"

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "universe/universe.hpp"

namespace comove {
namespace {

void add(wire::NamedPlaces& part, std::uint32_t place, std::string_view symbol) {
  part.add_places(place);
  part.add_symbols(symbol.data(), symbol.size());
}

/// The symbol that NamedPlaces::in_step calls `n`.
const std::string& spelled_in(const wire::Step& step, int n) {
  return n <= step.reassigned_size() ? step.reassigned(n - 1).symbol()
                                     : step.unslotted_symbols(n - 1 - step.reassigned_size());
}

/// An instrument that changes its slot, or moves as it loses it, would otherwise be spelled twice.
void refer_to(const wire::Step& step, wire::NamedPlaces& slots) {
  absl::flat_hash_map<std::string_view, int> numbers;
  for (int n = 1; n <= step.reassigned_size() + step.unslotted_symbols_size(); ++n) {
    if (!spelled_in(step, n).empty()) numbers.emplace(spelled_in(step, n), n);
  }
  for (std::string& symbol : *slots.mutable_symbols()) {
    const auto found = numbers.find(symbol);
    slots.add_in_step(found == numbers.end() ? 0 : found->second);
    if (found != numbers.end()) symbol.clear();
  }
}

}  // namespace

void write_trail(std::uint32_t turn, const wire::Step& step, std::span<const SymbolId> before,
                 std::span<const SymbolId> after, std::span<const std::string> names,
                 wire::Trail& trail) {
  for (std::uint32_t slot = 0; slot < before.size(); ++slot) {
    if (slot % kTrailSeals == turn || slot >= after.size() || before[slot] != after[slot]) {
      add(*trail.mutable_slots(), slot,
          before[slot] == kVacant ? std::string_view("") : names[index(before[slot])]);
    }
  }
  if (after.size() < before.size() || step.reassigned_size() > 0) {
    refer_to(step, *trail.mutable_slots());
  }
  for (std::uint32_t place = turn; place < names.size(); place += kTrailSeals) {
    if (!names[place].empty()) add(*trail.mutable_table(), place, names[place]);
  }
}

void add_released(wire::Trail& trail, std::span<const SymbolId> released,
                  std::span<const std::string> names) {
  for (const SymbolId symbol : released) {
    add(*trail.mutable_table(), index(symbol), names[index(symbol)]);
  }
}

void TrailReader::take(const wire::NamedPlaces& trail, const wire::Step& step) {
  for (int i = 0; i < trail.places_size(); ++i) {
    const int n = trail.in_step().empty() ? 0 : static_cast<int>(trail.in_step(i));
    name(trail.places(i), n == 0 ? trail.symbols(i) : spelled_in(step, n));
  }
  ++seals_;
}

void TrailReader::take_present(std::span<const std::string> names) {
  for (std::uint32_t place = 0; place < names.size(); ++place) name(place, names[place]);
}

void TrailReader::name(std::uint32_t place, const std::string& symbol) {
  if (place >= names_.size()) {
    names_.resize(place + 1);
    is_named_.resize(place + 1);
  }
  if (is_named_[place]) return;
  names_[place] = symbol;
  is_named_[place] = true;
}

}  // namespace comove
