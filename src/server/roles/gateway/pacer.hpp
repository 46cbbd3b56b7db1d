#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.hpp"
#include "roles/gateway/ledger.hpp"

namespace comove {

/// Whether a line asks for a result at this version.
bool is_asked_for(const Ledger& ledger, Version version);

/// Slows the sealing of history to the pace of its results, for lines that ask for a result at
/// every version. One lives as long as one leadership.
class Pacer {
 public:
  /// If the slowest view gives no result for this long, history goes on without it.
  static constexpr Duration kPatience = 10s;

  enum class Turn : std::uint8_t {
    kInTurn,   ///< Seal the version, and mark it so that no node skips it.
    kUnpaced,  ///< Seal it as any other: no line asks for more, or results have stopped.
    kWait,     ///< Ask again when a result has come, or a little time has passed.
  };

  /// Says what to do with the next version, which is otherwise ready to be sealed.
  Turn take_turn(const Ledger& ledger, Version version, Instant now);

 private:
  bool has_started_ = false;
  /// The versions sealed in turn that the slowest view has yet to reach.
  std::deque<Version> awaited_;
  std::optional<Instant> waiting_since_;
};

}  // namespace comove
