#include "market/trail.hpp"

#include <algorithm>

#include "universe/universe.hpp"

namespace comove {

wire::Trail make_trail(std::uint32_t turn, std::span<const SymbolId> before,
                       std::span<const SymbolId> after, std::span<const SymbolId> released,
                       std::span<const std::string> names) {
  const auto add = [&](wire::NamedPlaces& part, std::uint32_t place, SymbolId symbol) {
    part.add_places(place);
    std::string& name = *part.add_symbols();
    if (symbol != kVacant) name = names[index(symbol)];
  };
  // The names lie far apart, so all are asked for before any is used.
  for (std::uint32_t place = turn; place < std::max(names.size(), before.size());
       place += kTrailSeals) {
    if (place < names.size()) __builtin_prefetch(&names[place], 0, 2);
    if (place < before.size() && before[place] != kVacant) {
      __builtin_prefetch(&names[index(before[place])], 0, 2);
    }
  }
  wire::Trail trail;
  const bool is_same = std::ranges::equal(before, after);
  for (std::uint32_t slot = is_same ? turn : 0; slot < before.size();
       slot += is_same ? kTrailSeals : 1) {
    if (slot % kTrailSeals == turn || slot >= after.size() || before[slot] != after[slot]) {
      add(*trail.mutable_slots(), slot, before[slot]);
    }
  }
  for (const SymbolId symbol : released) add(*trail.mutable_table(), index(symbol), symbol);
  for (std::uint32_t place = turn; place < names.size(); place += kTrailSeals) {
    if (!names[place].empty()) add(*trail.mutable_table(), place, SymbolId{place});
  }
  return trail;
}

void TrailReader::take(const wire::NamedPlaces& trail) {
  for (int i = 0; i < trail.places_size(); ++i) name(trail.places(i), trail.symbols(i));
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
