#pragma once

#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/quote.hpp"

namespace comove {

/// The symbol table of a QuoteSource that has its own numbering inside: it numbers the symbols
/// again in the order in which they are handed out.
class FirstUse {
 public:
  /// `names` is the inner table, which may have grown since the last call.
  void renumber(std::span<Quote> quotes, std::span<const std::string> names) {
    ids_.resize(names.size(), kUnused);
    for (Quote& quote : quotes) {
      SymbolId& id = ids_[index(quote.symbol)];
      if (id == kUnused) {
        id = static_cast<SymbolId>(symbols_.size());
        symbols_.push_back(names[index(quote.symbol)]);
      }
      quote.symbol = id;
    }
  }

  std::span<const std::string> symbols() const { return symbols_; }

 private:
  static constexpr auto kUnused = SymbolId{std::numeric_limits<std::uint32_t>::max()};

  std::vector<SymbolId> ids_;
  std::vector<std::string> symbols_;
};

}  // namespace comove
