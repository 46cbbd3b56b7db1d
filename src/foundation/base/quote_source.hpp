#pragma once

#include <span>
#include <string>

#include "base/quote.hpp"

namespace comove {

/// As wire::Split: from `time` on, the symbol's prices are for `shares` where they were for `per`.
struct ShareSplit {
  std::string symbol;
  UnixNanos time;
  std::int64_t shares = 1;
  std::int64_t per = 1;
  /// False only for one that a log took before format 7.
  bool is_definite = true;

  /// New shares for one.
  double ratio() const { return static_cast<double>(shares) / static_cast<double>(per); }
};

/// Quotes in time order, a block at a time: a file or the generator.
class QuoteSource {
 public:
  virtual ~QuoteSource() = default;

  /// The next block, valid until the next call. Empty at the end.
  virtual std::span<const Quote> next() = 0;

  /// The text of every SymbolId returned so far, valid until the next call of next().
  virtual std::span<const std::string> symbols() const = 0;

  /// Those found so far, to which next() may add. The prices are not adjusted for them.
  virtual std::span<const ShareSplit> splits() const { return {}; }

  /// No later block has a quote stamped before this. A source that can tell lets a paced line vouch
  /// for a window without waiting for the next block to be made.
  virtual UnixNanos complete_until() const { return {}; }
};

}  // namespace comove
