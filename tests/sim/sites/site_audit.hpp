#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "market/price_table.hpp"

namespace comove::sim {

struct NamedQuote {
  UnixNanos time;
  std::string symbol;
  Price bid;
  Price ask;
  auto operator<=>(const NamedQuote&) const = default;
};

struct SentRun {
  std::string line;
  std::vector<NamedQuote> quotes;
  std::size_t acked = 0;
  std::vector<UnixNanos> acked_at;  ///< For each of those.
};

/// What producers sent, and what the logs held. The promises are judged on this alone.
struct SiteHistory {
  std::list<SentRun> runs;
  /// By site, with empty text for the main log. They are read when all has come to rest.
  std::map<std::string, std::vector<wire::Record>> logs;
  /// As they were just before they were made to lose their tails.
  std::multimap<std::string, std::vector<wire::Record>> lost_logs;
};

struct SiteVerdict {
  /// Each starts with the promise that it breaks.
  std::vector<std::string> breaches;
  /// By line, how many quotes counted after their own version. With none, every step of the main
  /// log equals that of a file of all quotes.
  std::map<std::string, std::size_t> late;
};

/// What a step says, whichever slots its instruments hold. `book` has just sealed it.
using Returns = std::map<std::string, std::int32_t>;
Returns returns_of(const wire::Step& step, const PriceTable& book);

/// Checks that acknowledged quotes are stored once; that each stored quote counts for some version;
/// that one log which took all quotes for those versions would have sealed the same steps; that
/// each step names the lines whose quotes it counted late, and no others; that windows name a
/// line for as long as they hold a further part of a late version; and that a step which
/// lacks a quote that was acknowledged before its close names the quote's line or site.
SiteVerdict audit(const SiteHistory& history);

}  // namespace comove::sim
