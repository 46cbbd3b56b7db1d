#pragma once

#include <cstddef>

#include "base/quote.hpp"
#include "market/listings.hpp"
#include "market/trail.hpp"

/// How a seal's record shares out its bytes. What cannot wait is bounded here, and fits in any
/// market. The symbols that a seal releases take what is left, and the next seal goes on with them.
namespace comove::seal_budget {

/// As much as the log takes in one entry.
inline constexpr std::size_t kRecordBytes = 16 << 20;
/// For the reports of the lines of all sites, which the gateway adds, and the settings.
inline constexpr std::size_t kLinesBytes = 5 << 18;
inline constexpr std::size_t kBookBytes = kRecordBytes - kLinesBytes;

/// What the encoding takes at most beside a symbol's text: with a return, for a place in a trail,
/// and for a slot that changes hands, in the step and the trail together.
inline constexpr std::size_t kBytesPerReturn = 7;
inline constexpr std::size_t kBytesPerPlace = 5;
inline constexpr std::size_t kBytesPerSlot = 18;

/// Gaps beyond this are left out, and only counted.
inline constexpr std::size_t kGapBytes = 4 << 20;
/// A seal releases no more than this even if it has room, so that it stays quick to replicate.
inline constexpr std::size_t kReleasedBytes = 2 << 20;

/// Gaps apart, a record spells each listed instrument once at most, whatever becomes of its slot.
inline constexpr std::size_t kInstrumentsBytes = Listings::kMaxListedBytes +
                                                 Listings::kMaxListed * kBytesPerReturn +
                                                 kMaxInstruments * kBytesPerSlot;
inline constexpr std::size_t kTableTurnBytes =
    kMaxSymbols / kTrailSeals * (kMaxSymbolBytes + kBytesPerPlace);

static_assert(kInstrumentsBytes + kTableTurnBytes + kGapBytes + kReleasedBytes / 16 < kBookBytes,
              "the fullest seal fits a record, and still releases symbols");

}  // namespace comove::seal_budget
