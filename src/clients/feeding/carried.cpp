#include "feeding/carried.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <sstream>
#include <unordered_map>
#include <utility>

namespace comove::feeding {
namespace {

constexpr std::string_view kMark = "\ncarried ";
constexpr std::uint64_t kProbes = 4;

/// The word and the bit of a filter that one probe for a symbol meets.
std::pair<std::size_t, std::uint64_t> probe(std::string_view symbol, std::uint64_t turn,
                                            std::size_t words) {
  const std::uint64_t hash = fold(hash_of(symbol), turn);
  return {hash / 64 % words, std::uint64_t{1} << hash % 64};
}

}  // namespace

Carried::Carried(std::string_view cursor) {
  forget_symbols();
  const std::size_t mark = cursor.find(kMark);
  if (mark == std::string_view::npos) return;
  cursor.remove_prefix(mark + kMark.size());
  std::istringstream words{std::string{cursor.substr(0, cursor.find('\n'))}};
  std::int64_t newest_ns = 0;
  words >> std::hex >> newest_ns >> at_newest_.quotes >> at_newest_.trail >>
      before_newest_.quotes >> before_newest_.trail;
  newest_ = to_time(newest_ns);
  for (std::uint64_t& word : symbol_bits_) words >> word;
  if (!words) forget_symbols();
}

std::string Carried::to_text() const {
  std::string text =
      fmt::format("{}{:x} {:x} {:x} {:x} {:x}", kMark, count(newest_), at_newest_.quotes,
                  at_newest_.trail, before_newest_.quotes, before_newest_.trail);
  std::size_t bits = 0;
  for (const std::uint64_t word : symbol_bits_) bits += std::popcount(word);
  // A filter that is half full rules out too little to be worth its room.
  if (bits < 32 * symbol_bits_.size()) text += fmt::format(" {:x}", fmt::join(symbol_bits_, " "));
  return text;
}

void Carried::add(std::span<const Quote> quotes, std::span<const std::string> symbols,
                  UnixNanos limit) {
  while (symbols_added_ < symbols.size()) add_symbol(symbols[symbols_added_++]);
  for (const Quote& quote : quotes) {
    if (quote.time < newest_ || quote.time > limit) continue;
    if (quote.time > newest_)
      before_newest_ = std::exchange(at_newest_, {.trail = at_newest_.trail});
    newest_ = quote.time;
    at_newest_.add(hash_(quote, symbols));
  }
}

void Carried::add_symbol(std::string_view symbol) {
  for (std::uint64_t turn = 0; turn < kProbes; ++turn) {
    const auto [word, bit] = probe(symbol, turn, symbol_bits_.size());
    symbol_bits_.at(word) |= bit;
  }
}

bool Carried::may_have(std::string_view symbol) const {
  for (std::uint64_t turn = 0; turn < kProbes; ++turn) {
    const auto [word, bit] = probe(symbol, turn, symbol_bits_.size());
    if ((symbol_bits_.at(word) & bit) == 0) return false;
  }
  return true;
}

/// The newest time proves nothing: a file may be cut between two like trades, and a last bar is
/// often revised. A straggler may be like a quote before that, but not several in their order.
bool Carried::is_repeated_by(std::span<const Quote> quotes,
                             std::span<const std::string> symbols) const {
  QuoteHasher hash;
  Moment own;
  UnixNanos time;
  for (const Quote& quote : quotes) {
    if (quote.time >= newest_) break;
    if (quote.time < time) continue;
    if (quote.time > std::exchange(time, quote.time)) own.quotes = 0;
    own.add(hash(quote, symbols));
  }
  return own.quotes != 0 && own.quotes >= before_newest_.quotes &&
         own.trail == before_newest_.trail && has_series(quotes, newest_);
}

bool has_series(std::span<const Quote> quotes, UnixNanos end) {
  std::unordered_map<SymbolId, UnixNanos> first_times;
  std::size_t all = 0;
  std::size_t further = 0;
  for (const Quote& quote : quotes) {
    if (quote.time >= end) continue;
    ++all;
    if (first_times.try_emplace(quote.symbol, quote.time).first->second != quote.time) ++further;
  }
  return further != 0 && 2 * further >= all;
}

}  // namespace comove::feeding
