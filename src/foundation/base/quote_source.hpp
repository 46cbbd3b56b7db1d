#pragma once

#include <span>
#include <string>

#include "base/quote.hpp"

namespace comove {

/// Quotes in time order, a block at a time: a file or the generator.
class QuoteSource {
 public:
  virtual ~QuoteSource() = default;

  /// The next block, valid until the next call. Empty at the end.
  virtual std::span<const Quote> next() = 0;

  /// The text of every SymbolId returned so far, valid until the next call of next().
  virtual std::span<const std::string> symbols() const = 0;

  /// No later block has a quote stamped before this. A source that can tell lets a paced line vouch
  /// for a window without waiting for the next block to be made.
  virtual UnixNanos complete_until() const { return {}; }
};

}  // namespace comove
