#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "files/read_report.hpp"

namespace comove::feeding {

/// What a line's cursor remembers of the inputs that it has had, whatever times the flags gave
/// their rows. By that a later run can tell the same rows, or the same market, at other times.
class EarlierInputs {
 public:
  /// Knows an input by its first quotes.
  struct Fingerprint {
    /// Of the first row as written, and of the symbols, prices and spacing of those quotes.
    std::uint32_t hash = 0;
    /// When the first row was, as it was read.
    std::chrono::sys_seconds time;
  };

  EarlierInputs() = default;
  /// Reads what note() has put into the cursor.
  explicit EarlierInputs(std::string_view cursor);

  /// Takes in the input that starts with `first`, and keeps at most `kept` others. `symbols` is its
  /// whole table.
  void add(const FirstRow& row, std::span<const Quote> first, std::span<const std::string> symbols,
           std::size_t kept);

  /// How much later that input's rows are than they were in an earlier run, if one had them.
  std::optional<Duration> moved_by(const FirstRow& row, std::span<const Quote> first,
                                   std::span<const std::string> symbols) const;

  /// Whether the last input had any of these near its start.
  bool has_any_of(std::span<const std::string> symbols) const;

  /// Lines for a cursor. It leaves out what is oldest, so as to take at most `bytes`.
  std::string note(std::size_t bytes) const;

 private:
  /// The newest is first.
  std::vector<Fingerprint> inputs_;
  /// Hashes.
  std::vector<std::uint32_t> symbols_;
};

}  // namespace comove::feeding
