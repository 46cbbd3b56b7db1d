#include "files/bytes/csv.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/error.hpp"
#include "base/quoted.hpp"

namespace comove {
namespace {

constexpr std::size_t kNone = std::string_view::npos;

bool is_blank(char c) { return c == ' ' || c == '\t' || c == '\r'; }

/// The high bit of the first byte of `word` that is `byte`, and perhaps of later ones.
constexpr std::uint64_t mark_byte(std::uint64_t word, char byte) {
  static_assert(std::endian::native == std::endian::little);
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  const std::uint64_t zeroed = word ^ (kOnes * static_cast<std::uint8_t>(byte));
  return (zeroed - kOnes) & ~zeroed & (kOnes << 7);
}

/// The first separator or newline from `at` on, or the end. Cells are too short for memchr to pay.
std::size_t cell_end(std::string_view text, std::size_t at, char separator) {
  for (std::uint64_t word = 0; at + sizeof word <= text.size(); at += sizeof word) {
    std::memcpy(&word, text.data() + at, sizeof word);
    if (const std::uint64_t marks = mark_byte(word, separator) | mark_byte(word, '\n')) {
      return at + std::countr_zero(marks) / 8;
    }
  }
  while (at < text.size() && text[at] != separator && text[at] != '\n') {
    ++at;
  }
  return at;
}

/// The quote that closes the one at `open`.
std::size_t closing_quote(std::string_view text, std::size_t open) {
  std::size_t at = text.find('"', open + 1);
  while (at != kNone && at + 1 < text.size() && text[at + 1] == '"') {
    at = text.find('"', at + 2);
  }
  return at;
}

/// Where the cell that has its closing quote at `close` ends. If other text comes first, there is
/// no such place, and the opening quote was an ordinary character.
std::size_t quoted_cell_end(std::string_view text, std::size_t close, std::string_view separators) {
  for (std::size_t end = close + 1; end < text.size(); ++end) {
    if (text[end] == '\n' || separators.find(text[end]) != kNone) return end;
    if (!is_blank(text[end])) return kNone;
  }
  return text.size();
}

/// Whether only spaces are between the start of a cell and `at`. `text` starts with a row.
bool starts_cell(std::string_view text, std::size_t at, std::string_view separators) {
  for (; at > 0 && separators.find(text[at - 1]) == kNone; --at) {
    if (text[at - 1] != ' ') return false;
  }
  return true;
}

/// Whether any whole line that starts after `newline` and before `end` passes the test.
bool any_line(std::string_view text, std::size_t newline, std::size_t end, const auto& test) {
  while (newline < end) {
    const std::size_t start = newline + 1;
    newline = text.find('\n', start);
    if (newline != kNone && test(text.substr(start, newline + 1 - start))) return true;
  }
  return false;
}

}  // namespace

bool CsvRows::next() {
  while (at_ < text_.size()) {
    if (read_row()) {
      return true;
    }
  }
  return false;
}

bool CsvRows::read_row() {
  cells_.clear();
  if (!unescaped_.empty()) {
    unescaped_.clear();
  }
  line_ = ++lines_read_;
  bool any = false;
  for (bool more = true; more;) {
    while (at_ < text_.size() && text_[at_] == ' ') {
      ++at_;
    }
    std::optional<std::string_view> cell;
    if (at_ < text_.size() && text_[at_] == '"') {
      cell = read_quoted();
    }
    std::string_view text = cell ? *cell : read_plain();
    const bool trims = !cell || !is_exact_;
    while (trims && !text.empty() && is_blank(text.back())) {
      text.remove_suffix(1);
    }
    while (trims && !text.empty() && is_blank(text.front())) {
      text.remove_prefix(1);
    }
    any |= !text.empty();
    cells_.emplace_back(text.data(), text.size());
    more = at_ < text_.size() && text_[at_] == separator_;
    at_ = std::min(at_ + 1, text_.size());
  }
  return any;
}

std::string_view CsvRows::read_plain() {
  const std::size_t start = std::exchange(at_, cell_end(text_, at_, separator_));
  return {text_.data() + start, at_ - start};
}

std::optional<std::string_view> CsvRows::read_quoted() {
  const std::size_t close = closing_quote(text_, at_);
  if (close == kNone) {
    return std::nullopt;
  }
  const std::size_t end = quoted_cell_end(text_, close, {&separator_, 1});
  if (end == kNone) {
    return std::nullopt;
  }
  const std::string_view cell = text_.substr(at_ + 1, close - at_ - 1);
  lines_read_ += std::ranges::count(cell, '\n');
  at_ = end;
  if (cell.find('"') == kNone) {
    return cell;
  }
  return unescaped_.emplace_back(absl::StrReplaceAll(std::string{cell}, {{"\"\"", "\""}}));
}

std::size_t first_row_size(std::string_view text, std::string_view separators,
                           const std::function<bool(std::string_view)>& is_row) {
  std::size_t from = 0;
  for (std::size_t newline = text.find('\n'); newline != kNone;) {
    const std::size_t quote = text.substr(0, newline).find('"', from);
    if (quote == kNone) return newline + 1;
    from = quote + 1;
    if (!starts_cell(text, quote, separators)) continue;
    const std::size_t close = closing_quote(text, quote);
    const std::size_t end = close == kNone ? text.size() : quoted_cell_end(text, close, separators);
    if (end == kNone || (is_row && any_line(text, newline, end, is_row))) continue;
    from = end;
    if (end > newline) newline = text.find('\n', end);
  }
  return 0;
}

std::size_t whole_rows_size(std::string_view text, std::string_view separators) {
  for (std::size_t size = 0;;) {
    // Up to the next quote, every line is a row.
    const std::string_view plain = text.substr(size, text.find('"', size) - size);
    size += plain.rfind('\n') + 1;
    const std::size_t row = first_row_size(text.substr(size), separators);
    if (row == 0) return size;
    size += row;
  }
}

void end_lines_with_lf(std::string& text) {
  if (text.find('\n') == kNone) {
    std::ranges::replace(text, '\r', '\n');
  }
}

std::string_view without_byte_order_mark(std::string_view start) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return start.substr(start.starts_with(kMark) ? kMark.size() : 0);
}

bool is_text(std::string_view start) { return start.substr(0, 1024).find('\0') == kNone; }

std::string heading_key(std::string_view heading) {
  std::string key;
  for (const char c : heading) {
    if (absl::ascii_isalnum(c)) {
      key += absl::ascii_tolower(c);
    }
  }
  return key;
}

Row keys_of(const Row& headings) {
  Row keys;
  std::ranges::transform(headings, std::back_inserter(keys), heading_key);
  return keys;
}

std::optional<std::size_t> find_heading(std::span<const std::string> keys,
                                        std::span<const std::string_view> wanted) {
  for (const std::string_view key : wanted) {
    if (const auto found = std::ranges::find(keys, key); found != keys.end()) {
      return found - keys.begin();
    }
  }
  return std::nullopt;
}

bool is_missing(std::string_view cell) {
  static constexpr auto kWords = std::to_array<std::string_view>(
      {"",     "-",   "--", ".",  "nan", "nat", "na",  "n/a", "#n/a", "<na>", "null",
       "none", "\\n", "0n", "0w", "-0w", "0np", "0nt", "0nn", "0nz",  "inf",  "-inf"});
  return cell.size() <= 4 &&
         std::ranges::find(kWords, absl::AsciiStrToLower(std::string{cell})) != kWords.end();
}

std::string shown(std::string_view cell) {
  constexpr std::size_t kMaxBytes = 60;
  return in_quotes(cell.substr(0, kMaxBytes)) + (cell.size() > kMaxBytes ? "..." : "");
}

}  // namespace comove
