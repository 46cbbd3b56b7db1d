#include "feeding/followed_file.hpp"

#include <spdlog/spdlog.h>

#include <charconv>
#include <utility>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"

namespace comove::feeding {

std::pair<std::uint64_t, std::string_view> leading_number(std::string_view row) {
  std::uint64_t number = 0;
  const char* digits = row.data() + std::min(row.find_first_not_of(" \""), row.size());
  const char* end = std::from_chars(digits, row.data() + row.size(), number).ptr;
  return {number, end == digits ? row : row.substr(end - row.data())};
}

FollowedFile::FollowedFile(const std::filesystem::path& path, const ReadOptions& options,
                           FollowedInput::KeepWaiting keep_waiting, bool is_numbered)
    : input_(path, [this, ask = std::move(keep_waiting)](
                       bool has_more) { return ask(has_more || stream_.holds_rows()); }),
      stream_(input_.name(), options,
              is_numbered ? std::bind_front(&FollowedFile::take_number, this)
                          : QuoteStream::RowCheck{}) {}

std::span<const Quote> FollowedFile::next() {
  numbers_.clear();
  stream_.check();
  while (!has_ended_) {
    const std::optional<std::string_view> bytes = input_.read();
    has_ended_ = !bytes || bytes->empty();
    if (!bytes) {
      stream_.stop();
      if (stream_.unfinished().empty()) break;
      spdlog::warn("{}: the row {} is not yet whole, and was left out", input_.name(),
                   shown(stream_.unfinished()));
      break;
    }
    const std::span<const Quote> quotes = has_ended_ ? stream_.finish() : stream_.add(*bytes);
    if (!quotes.empty()) return quotes;
  }
  return {};
}

void FollowedFile::take_number(std::string_view row, std::uint64_t line, std::size_t quotes) {
  if (quotes > 1) {
    throw Error("{}:{}: the row has {} quotes, and --numbered needs a row for each", input_.name(),
                line, quotes);
  }
  const auto [number, rest] = leading_number(row);
  if (first_number_ == 0) first_number_ = number;
  if (quotes == 0) return;
  if (first_number_ > 1 && stream_.joins_rows()) {
    throw Error(
        "{}:{}: each quote depends on earlier rows, for other venues or the other side, so this "
        "twin must read from row 1, and its first is {}; give it all the rows, or whole quotes",
        input_.name(), line, first_number_);
  }
  if (rest == row || rest.find_first_of(",;|\t\" ") != 0) {
    throw Error("{}:{}: with --numbered, the first column must be a whole number", input_.name(),
                line);
  }
  if (number <= last_number_) {
    throw Error(
        "{}:{}: the rows' numbers must rise from 1, but {} follows {}. If the source has started "
        "its numbers again, send the rows from here on with a new --twin name",
        input_.name(), line, number, last_number_);
  }
  numbers_.push_back(last_number_ = number);
}

}  // namespace comove::feeding
