#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "base/random.hpp"

namespace comove::feeding {

constexpr std::uint64_t fold(std::uint64_t hash, std::uint64_t number) {
  return mix(hash + number + 0x9e3779b97f4a7c15);
}

inline std::uint64_t hash_of(std::string_view symbol) {
  std::uint64_t hash = 0;
  for (const unsigned char byte : symbol) hash = fold(hash, byte);
  return hash;
}

/// Hashes one source's quotes as any other source's would be. Cursors store these hashes.
class QuoteHasher {
 public:
  /// `symbols` is the source's whole table.
  std::uint64_t operator()(const Quote& quote, std::span<const std::string> symbols) {
    while (symbol_hashes_.size() <= index(quote.symbol)) {
      symbol_hashes_.push_back(hash_of(symbols[symbol_hashes_.size()]));
    }
    const std::uint64_t stamp = fold(symbol_hashes_[index(quote.symbol)], count(quote.time));
    return fold(fold(stamp, quote.bid.nanos), quote.ask.nanos);
  }

 private:
  std::vector<std::uint64_t> symbol_hashes_;
};

}  // namespace comove::feeding
