#include "market/reslotter.hpp"

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "wire/quiet.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

bool is_quiet_in(const PriceTable& book, const std::string& name) {
  const std::optional<SymbolId> symbol = book.symbols().find(name);
  const Listings& listings = book.listings();
  return !symbol || !listings.has(*symbol) ||
         listings.all()[listings.position(*symbol)].tick.time_ns <
             recent_from_ns(book.sealed(), book.settings());
}

/// The residuals of `from` in the places that their instruments have in `to`.
std::string move_residuals(const wire::Step& from, std::span<const SymbolId> from_slots,
                           const wire::Step& to, std::span<const SymbolId> to_slots,
                           const SymbolTable& symbols) {
  const auto holders = [&](const wire::Step& step, std::span<const SymbolId> slots) {
    std::vector<SymbolId> all(slots.begin(), slots.end());
    for (const std::string& name : step.unslotted_symbols()) {
      all.push_back(symbols.find(name).value_or(kVacant));
    }
    return all;
  };
  const std::vector<SymbolId> sources = holders(from, from_slots);
  if (sources.size() != from.residuals().size()) {
    throw Error("step {} does not have a residual for each of its returns", from.version());
  }
  std::string by_symbol(symbols.size(), '\0');
  for (std::size_t i = 0; i < sources.size(); ++i) {
    if (sources[i] != kVacant) by_symbol[index(sources[i])] = from.residuals()[i];
  }
  std::string moved;
  for (const SymbolId holder : holders(to, to_slots)) {
    moved.push_back(holder == kVacant ? '\0' : by_symbol[index(holder)]);
  }
  return moved;
}

}  // namespace

wire::Step Reslotter::apply(const wire::Step& stored, const wire::Settings& settings,
                            const PriceTable* book) {
  const Version previous = to_version(stored.previous());
  if (last_ != previous) {
    *this = {};
    universe_ = Universe(previous, settings, {}, {});
  }
  last_ = to_version(stored.version());
  follow_slots(stored);

  wire::Step step = stored;
  *step.mutable_settings() = settings;
  step.clear_returns();
  step.clear_new_symbols();
  step.clear_reassigned();
  step.clear_unslotted_symbols();
  step.clear_unslotted_returns();
  step.clear_quiet_turns();
  step.clear_left_out();
  step.clear_slot_limit();
  if (!stored.has_instruments()) {
    step.set_instruments(stored.returns_size());
    step.set_no_quotes(std::ranges::all_of(std::views::iota(0, stored.returns_size()),
                                           [&](int slot) { return wire::is_quiet(stored, slot); }));
  }
  const std::vector<Move> moves = read_moves(stored);
  universe_.advance(step, moves, symbols_.names());
  follow_quiet(stored, moves);
  write_quiet(book, step);
  if (!stored.residuals().empty()) {
    step.set_residuals(move_residuals(stored, stored_slots_, step, universe_.slots(), symbols_));
  }
  if (stored.left_out() > 0 &&
      settings.SerializeAsString() == stored.settings().SerializeAsString()) {
    step = keep_slots(stored);
  }
  step.clear_reaches_from();
  release_unneeded();
  return step;
}

/// Where the cluster had no room for every instrument, its choice shaped the graphs that it
/// published, and a replay must give the same.
wire::Step Reslotter::keep_slots(const wire::Step& stored) {
  universe_.set_slots(stored_slots_);
  wire::Step step = stored;
  step.clear_reassigned();
  step.clear_new_symbols();
  for (const SymbolId holder : stored_slots_) {
    step.add_new_symbols(holder == kVacant ? std::string() : symbols_.name(holder));
  }
  return step;
}

void Reslotter::follow_slots(const wire::Step& stored) {
  const auto number = [this](const std::string& name) {
    return name.empty() ? kVacant : symbols_.intern(name);
  };
  const int slots = stored.returns_size();
  int slot = slots - stored.new_symbols_size();
  if (slot < 0 || slot > std::ssize(stored_slots_) ||
      stored.unslotted_symbols_size() != stored.unslotted_returns_size()) {
    throw Error("step {} does not name the instrument of each of its returns", stored.version());
  }
  stored_slots_.resize(slots);
  for (const std::string& name : stored.new_symbols()) stored_slots_[slot++] = number(name);
  for (const wire::Step::Reassignment& change : stored.reassigned()) {
    if (change.slot() >= stored_slots_.size()) {
      throw Error("step {} reassigns a slot that it does not have", stored.version());
    }
    stored_slots_[change.slot()] = number(change.symbol());
  }
}

std::vector<Move> Reslotter::read_moves(const wire::Step& stored) {
  std::vector<Move> moves;
  for (int slot = 0; slot < stored.returns_size(); ++slot) {
    if (stored.returns(slot) == 0 || stored_slots_[slot] == kVacant) continue;
    moves.push_back({stored_slots_[slot], stored.returns(slot)});
  }
  for (int i = 0; i < stored.unslotted_symbols_size(); ++i) {
    moves.push_back({symbols_.intern(stored.unslotted_symbols(i)), stored.unslotted_returns(i)});
  }
  return moves;
}

void Reslotter::follow_quiet(const wire::Step& stored, std::span<const Move> moves) {
  is_quiet_.resize(symbols_.size());
  for (const Move& move : moves) is_quiet_[index(move.symbol)] = false;
  const auto find = [this](const std::string& name) {
    const std::optional<SymbolId> symbol = symbols_.find(name);
    return symbol ? std::optional{index(*symbol)} : std::nullopt;
  };
  wire::follow_quiet_turns(stored, std::exchange(max_gap_, stored.settings().max_gap()), is_quiet_,
                           find);
  for (std::size_t slot = 0; slot < stored_slots_.size(); ++slot) {
    if (stored_slots_[slot] == kVacant) continue;
    is_quiet_[index(stored_slots_[slot])] = wire::is_quiet(stored, slot);
  }
}

void Reslotter::write_quiet(const PriceTable* book, wire::Step& step) {
  const std::span<const SymbolId> slots = universe_.slots();
  step.mutable_quiet()->assign((slots.size() + 7) / 8, '\0');
  for (std::uint32_t slot = 0; slot < slots.size(); ++slot) {
    const SymbolId holder = slots[slot];
    if (holder == kVacant ||
        (book != nullptr ? is_quiet_in(*book, symbols_.name(holder)) : is_quiet_[index(holder)])) {
      mark_quiet(step, slot);
    }
  }
}

void Reslotter::release_unneeded() {
  std::vector<bool> is_needed(symbols_.size());
  for (const SymbolId symbol : universe_.activity().movers()) is_needed[index(symbol)] = true;
  for (const SymbolId symbol : stored_slots_) {
    if (symbol != kVacant) is_needed[index(symbol)] = true;
  }
  std::vector<SymbolId> unneeded;
  for (std::uint32_t i = 0; i < is_needed.size(); ++i) {
    if (!is_needed[i] && !symbols_.names()[i].empty()) unneeded.push_back(SymbolId{i});
  }
  symbols_.release(unneeded);
}

}  // namespace comove
