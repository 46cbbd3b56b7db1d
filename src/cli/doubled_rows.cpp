#include "cli/doubled_rows.hpp"

#include "feeding/quote_hasher.hpp"

namespace comove::cli {

bool DoubledRows::repeats(std::string_view line, std::string_view symbol, const Quote& quote) {
  // About 1 GB. Later quotes are not compared.
  constexpr std::size_t kMostRemembered = 24'000'000;
  using feeding::fold;
  std::uint64_t hash = fold(feeding::hash_of(line), feeding::hash_of(symbol));
  hash = fold(fold(fold(hash, count(quote.time)), quote.bid.nanos), quote.ask.nanos);
  if (counts_.size() >= kMostRemembered && !counts_.contains(hash)) return false;
  Count& seen = counts_[hash];
  if (++seen.own > seen.most) {
    seen.most = seen.own;
    return false;
  }
  ++repeated_;
  return true;
}

}  // namespace comove::cli
