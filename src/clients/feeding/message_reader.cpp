#include "feeding/message_reader.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/bytes/other_formats.hpp"
#include "files/json/json_columns.hpp"
#include "files/json/json_rows.hpp"
#include "files/read/best_quotes.hpp"
#include "files/read/columns.hpp"
#include "files/read/price_text.hpp"

namespace comove::feeding {
namespace {

/// A stream whose rows have no symbol takes its name for one.
constexpr std::string_view kNameless = "the message";
/// With this many bad messages and no good one, it is the flags that are wrong.
constexpr std::uint64_t kMostBadAtFirst = 1000;
/// How many messages a run reads again at least, if quotes or splits depend on earlier rows.
constexpr std::int64_t kLeastLeadIn = 100'000;
constexpr std::int64_t kOffsetsPerMark = 50'000;

/// A stream's error, without the name and the line that it starts with.
std::string_view cause_in(std::string_view text) {
  return text.starts_with(kNameless) ? text.substr(text.find(": ") + 2) : text;
}

/// A schema registry's serialiser puts a mark and the schema's number in front. Nothing if what
/// follows that is not JSON.
std::optional<std::string_view> without_registry_prefix(std::string_view message) {
  using namespace std::string_view_literals;
  struct Prefix {
    std::string_view mark;
    std::size_t size;
  };
  // Those of Confluent, Apicurio and AWS Glue.
  static constexpr std::array kPrefixes{Prefix{"\0"sv, 5}, Prefix{"\0"sv, 9}, Prefix{"\3\0"sv, 18}};
  if (!message.starts_with('\0') && !message.starts_with('\3')) return message;
  for (const auto& [mark, size] : kPrefixes) {
    if (message.starts_with(mark) && message.size() > size && is_json_lines(message.substr(size))) {
      return message.substr(size);
    }
  }
  return std::nullopt;
}

std::uint64_t count_out_of_range(const ReadReport& report) {
  std::uint64_t rows = 0;
  for (const auto& [fault, found] : report.unusable) {
    if (fault == PriceFault::kHuge || fault == PriceFault::kTiny) rows += found.quotes;
  }
  return rows;
}

/// PING can be a stock, so the shorter words count only where a message tells its kind.
bool says_heartbeat(std::string_view key, std::string_view text) {
  static constexpr auto kKinds = std::to_array<std::string_view>(
      {"type", "msgtype", "messagetype", "event", "eventtype", "kind", "op", "action", "method"});
  static constexpr auto kWords = std::to_array<std::string_view>({"ping", "pong", "hb", "alive"});
  const std::string word = heading_key(text);
  return word == "heartbeat" || word == "keepalive" ||
         (is_among(key, {kKinds}) && is_among(word, {kWords}));
}

/// Any digit outside its time and its counter may be a price, unless it calls itself a heartbeat
/// and has neither a symbol nor a fraction.
bool may_be_quote(std::string_view json) try {
  static constexpr auto kCounters = std::to_array<std::string_view>(
      {"seq", "seqno", "seqnum", "sequence", "sequencenumber", "msgseqnum", "counter", "nonce"});
  bool has_sign = false;
  const auto take = [&](JsonFields::Record record) {
    bool has_digit = false;
    bool is_heartbeat = false;
    for (const JsonFields::Field* field : record) {
      const std::string key = heading_key(last_name_of(field->path));
      if (is_among(key, {headings::kTime, kCounters})) continue;
      const bool has_fraction = field->text.find('.') != field->text.npos && is_number(field->text);
      has_sign |= has_fraction || is_among(key, {headings::kSymbol});
      has_digit |= field->text.find_first_of("0123456789") != field->text.npos;
      is_heartbeat |= says_heartbeat(key, field->text);
    }
    has_sign |= has_digit && !is_heartbeat;
  };
  for (const auto line : std::views::split(json, '\n')) {
    if (!line.empty()) JsonFields{}.read({line.begin(), line.end()}, nullptr, take);
  }
  return has_sign;
} catch (const Error&) {
  return true;
}

/// The fields of which each could be the quote's one price.
Row rival_prices(const JsonShape& shape) {
  Row prices;
  for (const std::string& path : shape.fields) {
    const std::string key = heading_key(last_name_of(path));
    if (is_among(key, {headings::kBid, headings::kAsk})) return {};
    if (is_among(key, {headings::kAdjusted, headings::kPrice})) prices.push_back(path);
  }
  return prices;
}

}  // namespace

std::optional<JsonShape> MessageReader::shape() const {
  return guesses_price() ? std::nullopt : stream_->json_shape();
}

/// A cursor of release 0.8.0 has no shape. The last quote then stands in for the first, and may
/// have a price that the first lacked.
bool MessageReader::guesses_price() const {
  if (!trusts_flags_ || earlier_shape_ ||
      !(options_.price_column + options_.bid_column + options_.header).empty()) {
    return false;
  }
  const std::optional<JsonShape> own = stream_->json_shape();
  return own && rival_prices(*own).size() > 1;
}

void MessageReader::refuse_other_price() const {
  try {
    if (QuoteStream{std::string{kNameless}, options_}.add_whole(text_).empty()) return;
  } catch (const Error&) {
    return;
  }
  throw Error(
      "has only some of the prices {}, and the line's cursor does not say which was read "
      "so far; give --price-column",
      fmt::join(rival_prices(*stream_->json_shape()), ", "));
}

std::span<const Quote> MessageReader::read(std::int64_t offset, std::string_view message) try {
  is_lead_in_ = false;
  note_offset(offset);
  return parse(message);
} catch (const Error& error) {
  const bool is_other_kind = trusts_flags_ && dynamic_cast<const NoQuote*>(&error) != nullptr;
  if (!(options_.skip_bad_rows || is_other_kind) || has_quotes_ ||
      skipped_.count() >= kMostBadAtFirst) {
    throw Error("{}, offset {}: {}", name_, offset, cause_in(error.what()));
  }
  // The layout is chosen from the first message, so the next must be taken for that.
  note_skipped(cause_in(error.what()));
  restart();
  return {};
}

void MessageReader::lead_in(std::int64_t offset, std::string_view message) try {
  is_lead_in_ = true;
  note_offset(offset);
  parse(message);
} catch (const Error& error) {
  // That run had other flags.
  if (has_rows() && stream_->joins_rows()) {
    spdlog::warn("{}, offset {}: {}; so any side or venue's quote from before it is forgotten",
                 name_, offset, cause_in(error.what()));
  }
  restart();
}

/// Tells of each row of the last message that was left out.
void MessageReader::account_for_rows(std::size_t quotes) {
  const ReadReport& report = stream_->report();
  // A file is asked about once it has many. Here the first would be passed for good by then.
  if (std::exchange(lone_sides_, report.lone_sides) != report.lone_sides &&
      !options_.skip_bad_rows && !is_lead_in_) {
    throw Error("messages have a bid or an ask alone; {}", kMissingSideAdvice);
  }
  if (const auto rows = count_out_of_range(report); std::exchange(out_of_range_, rows) != rows) {
    note_skipped("a row with a price that is too large or too small");
  }
  for (const auto& [why, skipped] : report.skipped) {
    const std::uint64_t before = std::exchange(rows_skipped_[why], skipped.count);
    // Rows of CSV may come under their headings each time.
    if (before == skipped.count || why == Skip::kUnwanted ||
        (why == Skip::kNotData && quotes != 0)) {
      continue;
    }
    const bool has_cause = before == 0 && skipped.first.find(": ") != std::string::npos;
    note_skipped(has_cause ? std::string{cause_in(skipped.first)}
                           : fmt::format("a row {}", to_string(why)));
  }
}

void MessageReader::note_offset(std::int64_t offset) {
  offset_ = offset;
  if (!stream_ || offset < marks_.back().offset + kOffsetsPerMark || holds_rows()) return;
  marks_.push_back({offset, stream_->best().rows()});
  const std::uint64_t spent = stream_->best().spent_rows();
  while (marks_.size() > 1 && marks_[1].rows <= spent) marks_.pop_front();
}

std::int64_t MessageReader::lead_in_offset() const {
  if (!stream_->remembers_rows()) return offset_;
  return std::max(first_offset_, std::min(offset_ - kLeastLeadIn, marks_.front().offset));
}

void MessageReader::start(std::string_view message) {
  restart();
  is_json_ = is_json_lines(message);
  if (!is_json_ && options_.header.empty()) {
    if (const std::string_view why = other_format(message); !why.empty()) throw Error("{}", why);
    throw Error("{} is no JSON object; for CSV, name the columns with --header", shown(message));
  }
  marks_ = {{first_offset_ = offset_}};
  stream_.emplace(std::string{kNameless}, options_);
  stream_->keep_to(earlier_shape_);
  stream_->watch_parts([this](std::string_view symbol, std::string_view listing, const Quote& row) {
    joined_rows_.push_back({std::string{symbol}, std::string{listing}, row.time,
                            row.bid == kUnchanged || row.ask == kUnchanged, is_lead_in_});
  });
}

void MessageReader::restart() {
  stream_.reset();
  rows_skipped_.clear();
  lone_sides_ = out_of_range_ = 0;
  has_quotes_ = false;
}

std::span<const Quote> MessageReader::parse(std::string_view message) {
  const std::optional<std::string_view> plain = without_registry_prefix(message);
  message_ = plain.value_or(message);
  if (!plain) {
    constexpr std::string_view kWhy =
        "has a schema registry's prefix and no plain JSON; Avro and Protobuf are not read";
    // The stream has not seen it, and so can go on.
    if (!is_lead_in_ && !(options_.skip_bad_rows && has_rows())) throw Error("{}", kWhy);
    note_skipped(kWhy);
    return {};
  }
  message = without_byte_order_mark(*plain);
  if (message.find_first_not_of(" \t\r\n") == message.npos) return {};
  // A message that gave no row does not settle whether the topic has JSON or CSV.
  if (!stream_ || (!has_rows() && !options_.header.empty() && is_json_lines(message) != is_json_)) {
    start(message);
  }
  text_ = message;
  // A message may be one object over several lines, or several objects with a line each.
  for (std::size_t end = text_.find('\n'); is_json_ && end != text_.npos;
       end = text_.find('\n', end + 1)) {
    const std::size_t before = text_.find_last_not_of(" \r\n", end);
    const std::string sides{before == text_.npos ? ' ' : text_[before], text_[end + 1]};
    if (sides != "}{" && sides != "][") text_[end] = ' ';
  }
  if (!text_.ends_with('\n')) text_ += '\n';
  // The run that got past a bad row has skipped it, whatever this one is told.
  stream_->skip_bad_rows(options_.skip_bad_rows || is_lead_in_);
  const std::span<const Quote> quotes = stream_->add_whole(text_);
  stream_->check();
  if (!has_quotes_ && !quotes.empty() && symbols().front() == kNameless) {
    throw Error("found no symbol; give --symbol-column, or --symbol");
  }
  has_quotes_ |= !quotes.empty();
  if (quotes.empty() && has_quotes_ && !is_lead_in_ && !holds_rows() && guesses_price())
    refuse_other_price();
  account_for_rows(quotes.size());
  return quotes;
}

void MessageReader::note_skipped(std::string_view why) {
  if (!has_quotes_ && !may_have_skipped_quote_) may_have_skipped_quote_ = may_be_quote(message_);
  if (is_lead_in_ || !skipped_.add()) return;
  spdlog::warn("{}, offset {}: skipped ({} so far): {}", name_, offset_, skipped_.count(), why);
}

}  // namespace comove::feeding
