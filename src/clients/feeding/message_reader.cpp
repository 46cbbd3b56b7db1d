#include "feeding/message_reader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/json_rows.hpp"

namespace comove::feeding {
namespace {

/// A stream whose rows have no symbol takes its name for one.
constexpr std::string_view kNameless = "the message";
/// With this many bad messages and no good one, it is the flags that are wrong.
constexpr std::uint64_t kMostBadAtFirst = 1000;

/// A stream's error, without the name and the line that it starts with.
std::string_view cause_in(std::string_view text) {
  return text.starts_with(kNameless) ? text.substr(text.find(": ") + 2) : text;
}

}  // namespace

std::span<const Quote> MessageReader::read(std::int64_t offset, std::string_view message) try {
  if (message.find_first_not_of(" \t\r\n") == message.npos) return {};
  const std::span<const Quote> quotes = parse(message);
  has_quotes_ |= !quotes.empty();
  for (const auto& [why, skipped] : stream_->report().skipped) {
    if (why == Skip::kUnwanted || why == Skip::kNotData) continue;
    const std::uint64_t before = std::exchange(rows_skipped_[why], skipped.count);
    if (before == skipped.count) continue;
    const bool has_cause = why == Skip::kBadRow && before == 0;
    note_skipped(offset, has_cause ? std::string{cause_in(skipped.first)}
                                   : fmt::format("a row {}", to_string(why)));
  }
  return quotes;
} catch (const Error& error) {
  if (!options_.skip_bad_rows || has_quotes_ || skipped_ >= kMostBadAtFirst) {
    throw Error("{}, offset {}: {}", name_, offset, cause_in(error.what()));
  }
  // The layout is chosen from the first message, so the next must be taken for that.
  note_skipped(offset, cause_in(error.what()));
  stream_.reset();
  rows_skipped_.clear();
  return {};
}

std::span<const Quote> MessageReader::parse(std::string_view message) {
  // A schema registry's serialiser puts a zero and the schema's number in front.
  if (message.starts_with('\0') && message.size() > 5 && message[5] == '{')
    message.remove_prefix(5);
  if (!stream_) {
    if (message.starts_with('['))
      throw Error("is a JSON array; give each quote a line or a message");
    is_json_ = is_json_lines(message);
    if (!is_json_ && options_.header.empty()) {
      throw Error("{} is no JSON object; for CSV, name the columns with --header", shown(message));
    }
    stream_.emplace(std::string{kNameless}, options_);
  }
  text_ = message;
  // A message may be one object over several lines, or several objects with a line each.
  for (std::size_t end = text_.find('\n'); is_json_ && end != text_.npos;
       end = text_.find('\n', end + 1)) {
    const std::size_t before = text_.find_last_not_of(" \r\n", end);
    if (before == text_.npos || text_[before] != '}' || text_[end + 1] != '{') text_[end] = ' ';
  }
  if (!text_.ends_with('\n')) text_ += '\n';
  const std::span<const Quote> quotes = stream_->add_whole(text_);
  stream_->check();
  if (!has_quotes_ && !quotes.empty() && symbols().front() == kNameless) {
    throw Error("found no symbol; give --symbol-column, or --symbol");
  }
  if (!stream_->splits().empty()) throw Error("announce splits with `comove split`");
  return quotes;
}

/// Ever more rarely, so that a flood of them does not fill the log.
void MessageReader::note_skipped(std::int64_t offset, std::string_view why) {
  ++skipped_;
  if (skipped_ > 16 && !std::has_single_bit(skipped_)) return;
  spdlog::warn("{}, offset {}: skipped ({} so far): {}", name_, offset, skipped_, why);
}

}  // namespace comove::feeding
