#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace comove {

/// The most instruments that can have edges at one time.
inline constexpr std::uint32_t kMaxInstruments = 131'072;
/// The most symbols in the table of one feed connection, and in that of the log.
inline constexpr std::uint32_t kMaxLineSymbols = 262'144;
inline constexpr std::uint32_t kMaxSymbols = 524'288;
inline constexpr std::size_t kMaxSymbolBytes = 64;

/// A price with nine decimal places.
struct Price {
  static constexpr std::int64_t kOne = 1'000'000'000;
  std::int64_t nanos = 0;
  auto operator<=>(const Price&) const = default;
};

/// A symbol's place in the table of whoever hands over the quote: a file, a feed line or the log.
/// The log gives the place of a symbol that it has forgotten to a new one.
enum class SymbolId : std::uint32_t {};

constexpr std::uint32_t index(SymbolId symbol) { return static_cast<std::uint32_t>(symbol); }

struct Quote {
  UnixNanos time;
  SymbolId symbol{};
  Price bid;
  Price ask;
  bool operator==(const Quote&) const = default;
};

}  // namespace comove
