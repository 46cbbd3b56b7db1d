#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "files/bytes/csv.hpp"
#include "files/read_options.hpp"

/// The parts of a written time: its date, its clock and its offset.
namespace comove::written {

/// Text that is read from the left.
class Cursor {
 public:
  explicit Cursor(std::string_view text) : rest_(text) {}

  std::string_view rest() const { return rest_; }

  std::size_t digits_ahead() const { return leading_digits(rest_); }

  /// The value of the next `count` characters, which must be digits.
  int take_number(std::size_t count) {
    int value = 0;
    for (const char c : take(count)) {
      value = 10 * value + (c - '0');
    }
    return value;
  }

  /// The next run of digits, or -1 if there is none or it is longer than `max_digits`.
  int take_field(std::size_t max_digits) {
    const std::size_t count = digits_ahead();
    return count == 0 || count > max_digits ? -1 : take_number(count);
  }

  /// A run of digits as the part of a unit after the decimal mark, in billionths.
  std::int64_t take_fraction() {
    const std::size_t count = digits_ahead();
    const std::size_t kept = std::min<std::size_t>(count, 9);
    std::int64_t value = take_number(kept);
    for (std::size_t place = kept; place < 9; ++place) {
      value *= 10;
    }
    take(count - kept);
    return value;
  }

  /// Passes over one of `characters`, and returns it or 0.
  char skip_one_of(std::string_view characters) {
    const bool found =
        !rest_.empty() && std::ranges::find(characters, rest_.front()) != characters.end();
    return found ? take(1).front() : '\0';
  }

  /// `word` is in lower case, and the text in any.
  bool skip_word(std::string_view word) {
    const auto same = [](char a, char b) { return (a | ' ') == b; };
    return std::ranges::equal(rest_.substr(0, word.size()), word, same) &&
           !take(word.size()).empty();
  }

  void skip_all(std::string_view characters) {
    while (skip_one_of(characters) != 0) {
    }
  }

 private:
  std::string_view take(std::size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::string_view rest_;
};

/// What dates with the year last have shown of the order of their day and month.
struct DateEvidence {
  bool day_first = false;
  bool month_first = false;
  /// The first date that has two readings. It was read day first for the time being.
  std::string unclear;

  /// Unknown unless one order was proved and the other was not.
  DateOrder proven() const {
    if (day_first == month_first) return DateOrder::kUnknown;
    return day_first ? DateOrder::kDayFirst : DateOrder::kMonthFirst;
  }
};

/// Whether a run of so many digits can be YYYYMMDD, YYYYMMDDhhmm or YYYYMMDDhhmmss.
constexpr bool has_compact_size(std::size_t digits) {
  return digits == 8 || digits == 12 || digits == 14;
}

/// 2022-02-08, 20220208, 8/2/2022, 08.02.22, 8-Feb-2022 or February 8, 2022. Throws Error for a
/// date that only the other `order` can read.
std::optional<std::chrono::sys_days> take_date(Cursor& text, DateOrder order,
                                               DateEvidence& evidence);

/// 9:30, 09:30:00.123, 093000 or 9:30:00 AM, and also 0930 if `may_be_short`.
std::optional<Duration> take_clock(Cursor& text, bool may_be_short = false);

/// Z, UTC, -05:00, +0530 or GMT+1, if that is all that is left.
std::optional<std::chrono::minutes> to_offset(Cursor text);

}  // namespace comove::written
