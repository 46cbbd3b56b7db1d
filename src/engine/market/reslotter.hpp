#pragma once

#include <optional>
#include <span>
#include <vector>

#include "comove/step.pb.h"
#include "market/price_table.hpp"
#include "market/symbol_table.hpp"
#include "universe/universe.hpp"

namespace comove {

/// Gives stored steps the slots that other settings need. The returns stay as they are.
///
/// A step has slots only for the instruments that could have an edge under its own settings, and a
/// step of format 1 has one for every symbol that was ever seen. Neither suits a replay with a
/// longer window or fewer moves.
class Reslotter {
 public:
  /// Takes the next step of a chain, and returns it as it would have been sealed under `settings`.
  /// The first step, and one after a break in the chain, must name every slot, and so does what is
  /// returned for it. reaches_from is left 0. Throws Error if the step does not fit those before
  /// it. `book` is the one that has just sealed the step, if that is at hand.
  wire::Step apply(const wire::Step& stored, const wire::Settings& settings,
                   const PriceTable* book = nullptr);

 private:
  wire::Step keep_slots(const wire::Step& stored);
  void follow_slots(const wire::Step& stored);
  std::vector<Move> read_moves(const wire::Step& stored);
  void follow_quiet(const wire::Step& stored, std::span<const Move> moves);
  void write_quiet(const PriceTable* book, wire::Step& step);
  void release_unneeded();

  SymbolTable symbols_;
  Universe universe_;
  std::vector<SymbolId> stored_slots_;
  std::vector<bool> is_quiet_;  ///< By symbol.
  std::uint32_t max_gap_ = 0;   ///< The last stored step's.
  std::optional<Version> last_;
};

}  // namespace comove
