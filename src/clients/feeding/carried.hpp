#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/quote.hpp"
#include "feeding/quote_hasher.hpp"

namespace comove::feeding {

/// What a line has carried in all its sources together. A bookmark knows one source, and only by
/// its start. This shows the same quotes when they come in another, such as one file of a folder.
/// `symbols` is always the whole table of this run's source.
class Carried {
 public:
  /// Of a line that has carried nothing.
  Carried() = default;
  /// From a cursor with bookmarks. If it does not say, the line may have carried any symbol.
  explicit Carried(std::string_view cursor);
  /// A row for the cursor, which starts with its line end.
  std::string to_text() const;

  /// Quotes after `limit` may be refused, and must not put all later sources in the past.
  void add(std::span<const Quote> quotes, std::span<const std::string> symbols, UnixNanos limit);
  /// From now on it may have any.
  void forget_symbols() { symbol_bits_.fill(~std::uint64_t{0}); }

  /// The time of the newest quote, or 0.
  UnixNanos newest() const { return newest_; }
  /// It may err, but only to true.
  bool may_have(std::string_view symbol) const;
  /// Whether these quotes go once more through the line's last times.
  bool is_repeated_by(std::span<const Quote> quotes, std::span<const std::string> symbols) const;

 private:
  /// The quotes of one time.
  struct Moment {
    std::uint64_t quotes = 0;
    /// 16 bits of the hash of each of the last four, which may reach into earlier times.
    std::uint64_t trail = 0;

    void add(std::uint64_t hash) {
      ++quotes;
      trail = trail << 16 | (hash & 0xffff);
    }
  };

  void add_symbol(std::string_view symbol);

  UnixNanos newest_;
  Moment at_newest_;
  Moment before_newest_;
  std::array<std::uint64_t, 8> symbol_bits_{};  ///< A Bloom filter.
  std::size_t symbols_added_ = 0;
  QuoteHasher hash_;
};

/// Whether half of the quotes before `end` are at a further time of their symbol. Those of a
/// snapshot of last quotes are not, even if stragglers follow it.
bool has_series(std::span<const Quote> quotes, UnixNanos end);

}  // namespace comove::feeding
