#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace comove {

inline constexpr std::uint32_t kMaxInstruments = 65'536;
inline constexpr std::size_t kMaxSymbolBytes = 64;

/// A price with nine decimal places.
struct Price {
  static constexpr std::int64_t kOne = 1'000'000'000;
  std::int64_t nanos = 0;
  auto operator<=>(const Price&) const = default;
};

/// A symbol's place in the table of whoever hands over the quote: a file, a feed line or the log.
/// Tables only grow, in order of first use.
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
