#include "feeding/followed_file.hpp"

#include <charconv>
#include <utility>

#include "base/error.hpp"

namespace comove::feeding {

std::span<const Quote> FollowedFile::next() {
  while (!has_ended_) {
    const std::optional<std::string_view> bytes = input_.read();
    has_ended_ = !bytes || bytes->empty();
    // The last row of a pipe needs no line end, but a row that is still being written is left.
    if (!bytes) break;
    const auto read_plain = [&] { return has_ended_ ? stream_.finish() : stream_.add(*bytes); };
    const std::span<const Quote> quotes = is_numbered_ ? read_numbered(*bytes) : read_plain();
    if (!quotes.empty()) return quotes;
  }
  return {};
}

/// A row may give no quote, so only reading one at a time shows which number each quote has.
std::span<const Quote> FollowedFile::read_numbered(std::string_view bytes) {
  quotes_.clear();
  numbers_.clear();
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, std::min(bytes.find('\n'), bytes.size()) + 1);
    bytes.remove_prefix(part.size());
    row_ += part;
    const std::span<const Quote> quotes = stream_.add(part);
    if (part.ends_with('\n')) take_row(quotes);
  }
  if (has_ended_) take_row(stream_.finish());
  return quotes_;
}

void FollowedFile::take_row(std::span<const Quote> quotes) {
  const std::string row = std::exchange(row_, {});
  ++lines_;
  if (quotes.empty()) return;
  if (quotes.size() > 1) {
    throw Error("{}:{}: the row has {} quotes, and --numbered needs a row for each", input_.name(),
                lines_, quotes.size());
  }
  std::uint64_t number = 0;
  const char* digits = row.c_str() + std::min(row.find_first_not_of(" \""), row.size());
  const char* end = std::from_chars(digits, row.c_str() + row.size(), number).ptr;
  if (end == digits || std::string_view{",;|\t\" "}.find(*end) == std::string_view::npos) {
    throw Error("{}:{}: with --numbered, the first column must be a whole number", input_.name(),
                lines_);
  }
  if (number <= last_number_) {
    throw Error("{}:{}: the rows' numbers must rise from 1, but {} follows {}", input_.name(),
                lines_, number, last_number_);
  }
  quotes_.push_back(quotes.front());
  numbers_.push_back(last_number_ = number);
}

}  // namespace comove::feeding
