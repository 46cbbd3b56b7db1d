#pragma once

#include <cstddef>
#include <functional>

#include "log/storage/store.hpp"

namespace comove::log {

/// Gives what a peer last said that it holds, or null.
using LastWord = std::function<const wire::LogHoldings*(std::size_t peer)>;

/// Where a replica's reads can start, with the archive's help. The names are as in Status.
struct Reach {
  Index first = 0;
  Index first_kept = 0;
  Index first_marked = 0;
  Index first_owed = 0;
};
Reach reach_of(const Store& store);

/// All but what the repairs and the scrub know.
wire::LogHoldings describe_holdings(const Store& store, const Config& config);

/// Whether nothing is lost if `leaver` goes and `stayer` remains, of the marked entries and of all
/// entries. Two replicas at the same limits drop files at different moments, which is no loss.
bool covers_marks(const wire::LogHoldings& stayer, const wire::LogHoldings& leaver);
bool covers_entries(const wire::LogHoldings& stayer, const wire::LogHoldings& leaver);

/// Whether `a` keeps at least what `b` does.
bool is_no_tighter(const wire::LogHoldings::Limit& a, const wire::LogHoldings::Limit& b);
/// The same for all their limits.
bool keeps_as_much(const wire::LogHoldings& a, const wire::LogHoldings& b);

}  // namespace comove::log
