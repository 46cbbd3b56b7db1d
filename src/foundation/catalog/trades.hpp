// When a batch of trades comes too late. Its sender may have given it up, so it must not undo
// anything that it has not seen. See journal/late-trades.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "catalog/catalog.hpp"
#include "comove/risk.pb.h"

namespace comove::risk {

inline const std::string kTradesPrefix = prefix_of(KeyKind::kTrades);
/// With a book's id: for a moment, only the change that its value names may touch that book.
inline const std::string kHoldPrefix = prefix_of(KeyKind::kFence) + "hold/";
/// With a book's id: a request has found the book as it wanted it, and so has left its entry alone.
inline const std::string kRestatedPrefix = prefix_of(KeyKind::kFence) + "restated/";

/// Calls `visit(symbol, value)`.
void for_each_position(const wire::Positions& positions, const auto& visit) {
  std::string_view rest = positions.symbols();
  for (const double value : positions.values()) {
    const std::string_view symbol = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(symbol.size() + 1, rest.size()));
    visit(symbol, value);
  }
}

/// About what they take when they are stored.
inline std::size_t bytes_of(const wire::Positions& positions) {
  return positions.symbols().size() + sizeof(double) * positions.values_size();
}

/// The positions that some trades set in one book.
class Traded {
 public:
  void add(const wire::Positions& positions);
  bool has_any_of(const wire::Positions& positions) const;
  /// As bytes_of().
  std::size_t bytes() const { return bytes_; }

 private:
  absl::flat_hash_set<std::uint64_t> keys_;
  std::size_t bytes_ = 0;
};
/// By the book's id.
using TradedBooks = absl::flat_hash_map<std::string, Traded>;

/// Whether the book is gone, or any of its positions may have been set after that revision by other
/// means than the catalog's present trades.
bool is_restated_after(const Catalog& catalog, const std::string& id, std::uint64_t revision);

/// Whether the change has a trade whose position has been set after the revision that it has seen,
/// or whose book has been held or filled up since.
bool has_late_trades(const wire::CatalogChange& change, const Catalog& catalog);

}  // namespace comove::risk
