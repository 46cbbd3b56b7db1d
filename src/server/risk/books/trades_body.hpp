#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "risk/books/book.hpp"

namespace comove::risk {

/// The body of a request that changes positions in many books.
struct TradesBody {
  /// The books are as the user named them.
  wire::Trades trades;
  std::size_t positions = 0;
  /// As bytes_of(), with the books' names.
  std::size_t bytes = 0;
  /// Batches that name no stream have one of their own, and the sequence 0.
  std::string stream;
  std::uint64_t sequence = 0;
  /// Of the trades, however they were spelled.
  std::uint64_t hash = 0;
};

/// Throws Error, naming the field, unless the text is such a body.
TradesBody parse_trades(std::string_view text, const Aliases& aliases);

}  // namespace comove::risk
