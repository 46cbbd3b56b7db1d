#include "feeding/earlier_inputs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>
#include <utility>

#include "feeding/quote_hasher.hpp"

namespace comove::feeding {
namespace {

using std::chrono::seconds;

constexpr std::string_view kSymbols = "\nsymbols";
constexpr std::string_view kInputs = "\ninputs";

constexpr std::size_t kMaxSymbols = 8;
/// A fingerprint ends with this many changes of a symbol's prices, so a file keeps it as it grows.
/// One with fewer may be a snapshot, which is the same on two days if nothing has traded.
constexpr int kTellingMoves = 8;

std::uint32_t short_hash(std::string_view symbol) {
  return static_cast<std::uint32_t>(hash_of(symbol));
}

std::optional<EarlierInputs::Fingerprint> fingerprint(const FirstRow& row,
                                                      std::span<const Quote> first,
                                                      std::span<const std::string> symbols) {
  struct Last {
    UnixNanos time;
    std::uint64_t prices;
  };
  std::map<SymbolId, Last> lasts;
  std::uint64_t hash = row.own_hash;
  QuoteHasher hasher;
  int moves = 0;
  for (Quote quote : first) {
    const std::uint64_t own = fold(fold(0, quote.bid.nanos), quote.ask.nanos);
    const Last seen{quote.time, own};
    const Last last = std::exchange(lasts.try_emplace(quote.symbol, seen).first->second, seen);
    quote.time -= first.front().time.time_since_epoch();
    hash = fold(hash, hasher(quote, symbols));
    // Several rows of one time are a snapshot's venues.
    if (last.prices == own || last.time == seen.time || ++moves < kTellingMoves) continue;
    return {{static_cast<std::uint32_t>(hash), std::chrono::floor<seconds>(row.time)}};
  }
  return std::nullopt;
}

std::istringstream words_after(std::string_view label, std::string_view cursor) {
  const std::size_t start = cursor.find(label);
  cursor.remove_prefix(start == cursor.npos ? cursor.size() : start + label.size());
  std::istringstream words{std::string{cursor.substr(0, cursor.find('\n'))}};
  words >> std::hex;
  return words;
}

}  // namespace

EarlierInputs::EarlierInputs(std::string_view cursor) {
  std::istringstream words = words_after(kSymbols, cursor);
  for (std::uint32_t hash = 0; words >> hash;) symbols_.push_back(hash);
  words = words_after(kInputs, cursor);
  for (std::uint32_t hash = 0, time = 0; words >> hash >> time;) {
    inputs_.push_back({hash, std::chrono::sys_seconds{seconds{time}}});
  }
}

void EarlierInputs::add(const FirstRow& row, std::span<const Quote> first,
                        std::span<const std::string> symbols, std::size_t kept) {
  const std::optional<Fingerprint> own = fingerprint(row, first, symbols);
  std::erase_if(inputs_, [&](const Fingerprint& each) { return own && each.hash == own->hash; });
  if (inputs_.size() > kept) inputs_.resize(kept);
  if (own) inputs_.insert(inputs_.begin(), *own);
  symbols_.clear();
  // Those at the block's end are the busy ones, and at its start are those that open the market.
  for (std::size_t i = 0; i < first.size() && symbols_.size() < kMaxSymbols; ++i) {
    const Quote& quote = first[i % 2 == 0 ? i / 2 : first.size() - 1 - i / 2];
    const std::uint32_t hash = short_hash(symbols[index(quote.symbol)]);
    if (std::ranges::count(symbols_, hash) == 0) symbols_.push_back(hash);
  }
}

std::optional<Duration> EarlierInputs::moved_by(const FirstRow& row, std::span<const Quote> first,
                                                std::span<const std::string> symbols) const {
  const std::optional<Fingerprint> own = fingerprint(row, first, symbols);
  if (!own) return std::nullopt;
  const auto same = std::ranges::find(inputs_, own->hash, &Fingerprint::hash);
  return same == inputs_.end() ? std::nullopt : std::optional<Duration>{own->time - same->time};
}

bool EarlierInputs::has_any_of(std::span<const std::string> symbols) const {
  return std::ranges::find_first_of(symbols, symbols_, {}, short_hash) != symbols.end();
}

std::string EarlierInputs::note(std::size_t bytes) const {
  std::string text;
  const auto append = [&](bool is_first, std::string_view label, const std::string& words) {
    const std::size_t size = (is_first ? label.size() : 0) + words.size();
    if (text.size() + size > bytes) return false;
    (text += is_first ? label : "") += words;
    return true;
  };
  for (const std::uint32_t& hash : symbols_) {
    if (!append(&hash == symbols_.data(), kSymbols, fmt::format(" {:x}", hash))) return text;
  }
  for (const Fingerprint& each : inputs_) {
    const auto time = static_cast<std::uint32_t>(each.time.time_since_epoch().count());
    if (!append(&each == inputs_.data(), kInputs, fmt::format(" {:x} {:x}", each.hash, time)))
      break;
  }
  return text;
}

}  // namespace comove::feeding
