#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"

namespace comove {

/// An instrument's return at one version. It is never 0.
struct Move {
  SymbolId symbol{};
  std::int32_t value = 0;
  /// Where the order of a version's moves matters, it is that of their turns, and then their own.
  std::uint32_t turn = 0;
};

inline void sort_by_turn(std::span<Move> moves) {
  std::ranges::stable_sort(moves, {}, &Move::turn);
}

/// Knows which versions the windows reach back to, and about how often each instrument moved in
/// them.
///
/// Time is counted in ticks, one for each version that takes a place in the window, and is cut into
/// periods of at least wire::reach() ticks. Every window lies within this period and the last, so
/// two counters bound an instrument's moves from above, whatever the window's length.
class Activity {
 public:
  Activity() = default;
  explicit Activity(const wire::UniverseState& state);
  void save(wire::UniverseState& state) const;

  /// For a start in the middle of a chain: takes `last` and the versions before it as unseen.
  void start_after(Version last, const wire::Settings& settings);

  /// Takes it that an instrument has moved at every one of those unseen versions.
  void assume_busy(SymbolId symbol);

  /// Moves on to the version of `step`, under its settings.
  void advance(const wire::Step& step, std::span<const Move> moves);

  /// At least the instrument's moves within reach, and 0 exactly if it has none.
  std::uint32_t moves(SymbolId symbol) const {
    return index(symbol) < counters_.size() ? counters_[index(symbol)].total() : 0;
  }

  /// The instruments that have moved within reach, in the order in which they began to.
  std::span<const SymbolId> movers() const { return movers_; }

  /// Drops the counts of these instruments.
  void forget(std::span<const SymbolId> symbols);

  /// The oldest version within reach of `last`, which is that of the last step.
  Version reaches_from(Version last) const { return places_.empty() ? last : places_.front(); }

 private:
  struct Counter {
    std::uint16_t now = 0;     ///< Moves in this period.
    std::uint16_t before = 0;  ///< Moves in the last one.
    /// The tick of the last move, modulo 2^32.
    std::uint32_t last = 0;

    std::uint32_t total() const { return now + before; }
    void add_move(std::int64_t tick) {
      ++now;
      last = tick;
    }
  };

  void take_places(const wire::Step& step, bool has_moves);
  void age_counters();
  Counter& counter(SymbolId symbol);
  std::uint32_t idle_ticks(const Counter& counter) const { return tick_ - counter.last; }
  void drop_idle_movers();

  std::int64_t tick_ = 0;
  std::int64_t period_start_ = 0;
  /// The versions of the last ticks, oldest first: as many as every node remembers.
  std::deque<Version> places_;
  std::uint32_t reach_ = 0;        ///< Under the settings of the last step; 0 before the first.
  bool trading_time_ = false;      ///< Likewise.
  std::vector<Counter> counters_;  ///< By symbol.
  std::vector<SymbolId> movers_;   ///< Those whose counters are not 0.
};

}  // namespace comove
