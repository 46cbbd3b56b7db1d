#include "universe/universe.hpp"

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

/// Fewer slots make the farm rebuild its graphs, so they are compacted only if this many are vacant
/// and they are over a third of all. By then the pair matrix is more than twice its needed size.
constexpr std::uint32_t kVacantWorthShrinking = 64;

}  // namespace

std::uint32_t moves_for_a_slot(const wire::Settings& settings) {
  std::uint32_t fewest = settings.min_moves();
  for (const wire::View& view : settings.views()) {
    fewest = std::min(fewest, wire::moves_needed(view, settings));
  }
  return std::max(fewest, 1U);
}

Universe::Universe(const wire::UniverseState& state) : activity_(state) {
  for (const std::int32_t symbol : state.slots()) {
    assign(slots_.size(), static_cast<SymbolId>(symbol));
  }
}

Universe::Universe(Version last, const wire::Settings& settings, std::span<const SymbolId> slots,
                   std::span<const SymbolId> busy) {
  if (last != Version{}) activity_.start_after(last, settings);
  for (const SymbolId symbol : busy) activity_.assume_busy(symbol);
  set_slots(slots);
}

void Universe::set_slots(std::span<const SymbolId> holders) {
  shrink_to(0);
  for (const SymbolId symbol : holders) assign(slots_.size(), symbol);
}

void Universe::save(wire::UniverseState& state) const {
  activity_.save(state);
  state.mutable_slots()->Reserve(slots_.size());
  for (const SymbolId symbol : slots_) state.add_slots(static_cast<std::int32_t>(symbol));
}

void Universe::advance(wire::Step& step, std::span<const Move> moves,
                       std::span<const std::string> names) {
  activity_.advance(step, moves);
  step.set_reaches_from(count(activity_.reaches_from(to_version(step.version()))));

  const std::vector<SymbolId> before = slots_;
  const std::uint32_t needed = moves_for_a_slot(step.settings());
  const std::uint32_t limit =
      step.slot_limit() == 0 ? kMaxInstruments : std::min(step.slot_limit(), kMaxInstruments);
  vacate_below((needed + 1) / 2);
  if (slots_.size() > limit) shrink_to(limit);
  if (admit(needed, limit) > 0) {
    vacate_below(needed);
    step.set_left_out(admit(needed, limit));
  }
  const std::uint32_t vacant = slots_.size() - held_;
  if (vacant >= kVacantWorthShrinking && 2 * vacant > held_) shrink_to(held_);
  invariant(held_ <= slots_.size() && slots_.size() <= limit, "the slots are within their limit");

  write_changes(step, before, names);
  write_returns(step, moves, names);
}

void Universe::write_returns(wire::Step& step, std::span<const Move> moves,
                             std::span<const std::string> names) const {
  step.mutable_returns()->Resize(slots_.size(), 0);
  std::int32_t* const returns = step.mutable_returns()->mutable_data();
  std::vector<Move> unslotted;
  for (const Move& move : moves) {
    if (const std::uint32_t slot = slot_of(move.symbol); slot != kNoSlot) {
      returns[slot] = move.value;
    } else {
      unslotted.push_back(move);
    }
  }
  sort_by_turn(unslotted);
  for (const Move& move : unslotted) {
    step.add_unslotted_symbols(names[index(move.symbol)]);
    step.add_unslotted_returns(move.value);
  }
}

std::uint32_t Universe::count_with(std::uint32_t moves) const {
  return std::ranges::count_if(activity_.movers(),
                               [&](SymbolId symbol) { return activity_.moves(symbol) >= moves; });
}

/// `slot` may be the one after the last. Its holder, if it has one, is left without a slot.
void Universe::assign(std::uint32_t slot, SymbolId symbol) {
  if (slot == slots_.size()) slots_.push_back(kVacant);
  if (slots_[slot] != kVacant) {
    slot_of_[index(slots_[slot])] = kNoSlot;
    --held_;
  }
  slots_[slot] = symbol;
  if (symbol == kVacant) return;
  invariant(!has_slot(symbol), "an instrument holds one slot at most");
  if (index(symbol) >= slot_of_.size()) slot_of_.resize(index(symbol) + 1, kNoSlot);
  slot_of_[index(symbol)] = slot;
  ++held_;
}

void Universe::vacate_below(std::uint32_t moves) {
  for (std::uint32_t i = 0; i < slot_of_.size(); ++i) {
    if (activity_.moves(SymbolId{i}) < moves && slot_of_[i] != kNoSlot)
      assign(slot_of_[i], kVacant);
  }
}

/// The holders of the slots that go take the lowest vacant ones, as far as there are any.
void Universe::shrink_to(std::uint32_t size) {
  std::uint32_t lowest = 0;
  for (std::uint32_t slot = size; slot < slots_.size(); ++slot) {
    const SymbolId holder = slots_[slot];
    assign(slot, kVacant);
    while (lowest < size && slots_[lowest] != kVacant) ++lowest;
    if (lowest < size) assign(lowest, holder);
  }
  slots_.resize(size);
}

/// Gives the lowest vacant slots, and then new ones, to the instruments with that many moves.
/// Returns how many found no room; the busiest are served first.
std::uint32_t Universe::admit(std::uint32_t moves, std::uint32_t limit) {
  // Only movers hold slots, so there is nobody to look for if they are as many.
  if (activity_.movers().size() == held_) return 0;
  std::vector<SymbolId> waiting;
  for (const SymbolId symbol : activity_.movers()) {
    if (!has_slot(symbol) && activity_.moves(symbol) >= moves) waiting.push_back(symbol);
  }
  const std::size_t room = std::min<std::size_t>(limit - held_, waiting.size());
  if (room > 0 && room < waiting.size()) {
    std::ranges::stable_sort(waiting, std::greater{},
                             [this](SymbolId symbol) { return activity_.moves(symbol); });
  }
  std::uint32_t lowest = 0;
  for (const SymbolId symbol : std::span{waiting}.first(room)) {
    while (lowest < slots_.size() && slots_[lowest] != kVacant) ++lowest;
    assign(lowest, symbol);
  }
  return waiting.size() - room;
}

void Universe::write_changes(wire::Step& step, std::span<const SymbolId> before,
                             std::span<const std::string> names) const {
  if (std::ranges::equal(before, slots_)) return;
  for (std::uint32_t slot = 0; slot < slots_.size(); ++slot) {
    if (slot < before.size() && slots_[slot] == before[slot]) continue;
    std::string name = slots_[slot] == kVacant ? std::string() : names[index(slots_[slot])];
    if (slot >= before.size()) {
      step.add_new_symbols(std::move(name));
    } else {
      wire::Step::Reassignment& change = *step.add_reassigned();
      change.set_slot(slot);
      change.set_symbol(std::move(name));
    }
  }
}

}  // namespace comove
