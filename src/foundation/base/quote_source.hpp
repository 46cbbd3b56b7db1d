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
};

}  // namespace comove
