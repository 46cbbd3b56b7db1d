// Slows the sealing of history to the pace of its results, for lines that ask for a result at every
// version. It goes by the ledger alone, so no change of leader ends it.
#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// Whether a line asks for a result at a version, and if so whether all that do have gone live.
enum class Asked : std::uint8_t { kNo, kLive, kHistory };
Asked asked_for(const Ledger& ledger, Version version);

enum class Turn : std::uint8_t {
  kInTurn,   ///< Seal the version, and mark it so that no node skips it.
  kUnpaced,  ///< Seal it as any other.
  kWait,     ///< Ask again when a result has come.
};

/// Says what to do with the next version, which is otherwise ready to be sealed. It `is_timely` if
/// it has only just closed, and a line keeps up with the clock.
Turn turn_of(const Ledger& ledger, Version version, bool is_timely);

}  // namespace comove
