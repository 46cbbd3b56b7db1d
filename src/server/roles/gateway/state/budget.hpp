// The bytes of all that a leader admits. The log takes records and checkpoints only up to a size,
// so each part is bounded before it is logged, and the build fails if the parts no longer fit.
#pragma once

#include <algorithm>
#include <cstddef>

#include "catalog/catalog.hpp"
#include "cluster/site.hpp"
#include "log/replicated_log.hpp"
#include "market/price_table.hpp"
#include "market/quote_codec.hpp"
#include "market/trail.hpp"
#include "roles/gateway/lists/list_table.hpp"
#include "wire/frame.hpp"
#include "wire/result.hpp"
#include "wire/settings.hpp"

namespace comove::budget {

/// What the encoding takes at most for a symbol or a line's name, with the few numbers beside it.
inline constexpr std::size_t kNamedBytes = kMaxSymbolBytes + 24;

// Prices that await their seal, with all that is kept for them.

/// Beyond this the lines that are ahead are held back.
inline constexpr std::size_t kOpenBytesWhenFull = 64 << 20;
/// Beyond this a new run waits too.
inline constexpr std::size_t kOpenBytesForNewRuns = 128 << 20;
/// Beyond this no line is read from, and no window waits.
inline constexpr std::size_t kOpenBytes = 160 << 20;

// Results.

/// A view's oldest results stop waiting for their graphs when all that wait are larger than this.
inline constexpr std::size_t kEarlyBytesPerView = 16 << 20;
/// No view is added while the last results of those that were removed are larger than this.
inline constexpr std::size_t kRemovedViewsBytes = 64 << 20;
/// With the gaps that the leader adds.
inline constexpr std::size_t kResultBytes = wire::kMaxResultBytes + (1 << 20);

/// No new line is opened while the cursors of those that have lost their places are larger.
inline constexpr std::size_t kCursorsBytes = 16 << 20;
/// What a line's cursor may owe, as ranges. A producer that would pass this is stopped.
inline constexpr std::size_t kOwedBytes = 32 << 10;

// A record.

/// A site lists up to 16 times kMaxLines, and each may be both named and reported.
inline constexpr std::size_t kLineReportsBytes =
    (kMaxSites + 1) * 16 * wire::kMaxLines * 2 * kNamedBytes;
/// A listed instrument is spelled twice if it moves as it loses its slot.
inline constexpr std::size_t kSealBytes =
    2 * Listings::kMaxListedBytes + Listings::kMaxListed * 7 + std::size_t{kMaxInstruments} * 18 +
    kMaxSymbols / kTrailSeals * kNamedBytes + PriceTable::kMaxGapBytes +
    PriceTable::kMaxQuietTurnBytes + PriceTable::kMaxReleasedBytes + kLineReportsBytes;
/// Each quote may bring a symbol, a range of numbers, a place and a refusal.
inline constexpr std::size_t kBatchBytes = kMaxBatchQuotes * (kNamedBytes + 120);

static_assert(kSealBytes < log::kMaxPayloadBytes && kBatchBytes < log::kMaxPayloadBytes &&
              kResultBytes < log::kMaxPayloadBytes);

// A checkpoint.

/// The symbols, the instruments, the lines and their twins, each of which has a bound of its own.
inline constexpr std::size_t kTablesBytes = kMaxSymbols * kNamedBytes + Listings::kMaxListed * 100 +
                                            kCursorsBytes + Splits::kMaxBytes + (56 << 20) +
                                            (2 * wire::kMaxLines + 256) * kOwedBytes;
/// The open prices, with the batch that passes their bound, and the results.
inline constexpr std::size_t kBacklogBytes =
    kOpenBytes + kBatchBytes + kRemovedViewsBytes +
    wire::kMaxViews * (kResultBytes + std::max(kResultBytes, kEarlyBytesPerView));

/// A restore adds a few hundred bytes for each token, view or book, however full the rooms are.
inline constexpr std::size_t kCatalogBytes = budget_of_all() + (32 << 20);

static_assert(kTablesBytes + kBacklogBytes + kCatalogBytes + ListTable::kMaxBytes <
              log::kMaxCheckpointBytes);
static_assert(log::kMaxCheckpointBytes + (32 << 20) < wire::kMaxFrameBytes &&
              Catalog::kMaxAttachedChangeBytes < log::kMaxPayloadBytes);

}  // namespace comove::budget
