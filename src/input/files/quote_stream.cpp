#include "files/quote_stream.hpp"

#include <exception>
#include <optional>

#include "files/bytes/csv.hpp"
#include "files/bytes/input.hpp"
#include "files/checks/split_check.hpp"
#include "files/describe/describe.hpp"
#include "files/describe/opening.hpp"
#include "files/json/json_rows.hpp"
#include "files/read/market_stages.hpp"
#include "files/read/repeated_hour.hpp"

namespace comove {
namespace {

std::string_view before_line(std::string_view text, std::uint64_t line) {
  std::size_t size = 0;
  while (--line > 0) size = text.find('\n', size) + 1;
  return text.substr(0, size);
}

}  // namespace

class QuoteStream::Reader {
 public:
  Reader(std::string name, ReadOptions options, RowCheck check_row)
      : name_(std::move(name)),
        options_(std::move(options)),
        check_row_(std::move(check_row)),
        census_(name_, options_) {
    options_.in_order = false;
    options_.is_followed = options_.takes_splits = true;
    given_ = options_;
    if (options_.step != 24h && options_.rows != RowContent::kDailyBars)
      options_.bar_seconds = options_.bar_seconds.value_or(0);
  }

  std::span<const Quote> add(std::string_view bytes, bool is_end, bool is_whole) {
    check();
    earlier_quotes_ += quotes_.size();
    quotes_.clear();
    try {
      const std::exception_ptr bad_message = append(bytes, is_end);
      read(is_end, is_whole);
      if (bad_message) std::rethrow_exception(bad_message);
    } catch (const Error&) {
      fault_ = std::current_exception();
      if (quotes_.empty()) throw;
    }
    return quotes_;
  }

  void keep_to(std::optional<JsonShape> earlier) { earlier_shape_ = std::move(earlier); }
  void watch_parts(OnPart on_part) { on_part_ = std::move(on_part); }
  void skip_bad_rows(bool skips) {
    options_.skip_bad_rows = skips;
    if (json_) json_->skip_bad_rows(skips);
  }
  std::optional<JsonShape> json_shape() const { return json_ ? json_->shape() : std::nullopt; }

  void check() const {
    if (fault_) std::rethrow_exception(fault_);
  }

  void end() {
    if (holds_rows()) refuse_held_rows();
    if (jumps_) jumps_->finish(census_);
  }

  std::string_view unfinished() const { return json_ ? messages_ : text_; }
  bool holds_rows() const { return held_bytes_ != 0; }
  bool joins_rows() const { return census_.has_parts(); }
  bool remembers_rows() const { return joins_rows() || jumps_; }
  const BestQuotes& best() const { return stages_.best(); }
  Duration bar_delay() const { return stages_.bar_delay(); }

  std::span<const std::string> symbols() const { return stages_.symbols(); }
  std::span<const ShareSplit> splits() const { return census_.splits(); }
  const ReadReport& report() const { return census_.report(); }

 private:
  /// Returns the fault in a JSON message, since the rows before that are to be read first.
  std::exception_ptr append(std::string_view bytes, bool is_end) try {
    (json_ ? messages_ : text_) += bytes;
    if (!json_ && !layout_ && is_json_lines(text_)) {
      json_.emplace(name_, options_, census_.report(), earlier_shape_);
      messages_ = std::exchange(text_, {});
    }
    if (!json_) return {};
    const std::size_t whole = is_end ? messages_.size() : messages_.rfind('\n') + 1;
    json_->convert(std::string_view{messages_}.substr(0, whole), text_);
    messages_.erase(0, whole);
    return {};
  } catch (const Error&) {
    return std::current_exception();
  }

  void read(bool is_end, bool is_whole) {
    if (layout_ || find_layout(is_end)) {
      text_.erase(0, parse_whole_rows(is_whole));
      // Rows that prove to be misread are not handed out.
      std::vector<Quote> unproven = std::exchange(quotes_, {});
      opening_->check(census_, is_end);
      quotes_ = std::move(unproven);
    }
    if (holds_rows() && (is_end || held_bytes_ > std::uint64_t{options_.memory_mib} << 20)) {
      refuse_held_rows();
    }
    if (const auto row = unfinished().substr(json_ ? 0 : held_bytes_);
        row.size() > LineReader::kMaxLineBytes) {
      throw Error("{}: the row that starts {} has no end within {} bytes; is a quote left open?",
                  name_, shown(row), LineReader::kMaxLineBytes);
    }
    if (is_end && layout_ && text_.find_first_not_of(" \t\r") != std::string::npos) {
      throw Error("{}:{}: the input ends in the middle of the row {}, which was left out", name_,
                  lines_ + 1, shown(text_));
    }
    if (is_end) end();
  }

  [[noreturn]] void refuse_held_rows() const {
    throw Error(
        "{}: the rows from here on were left out, since they start in an hour that comes twice, "
        "{}",
        layout_->place(lines_ + 1), kUnclearHour);
  }

  /// Returns their length.
  std::size_t parse_whole_rows(bool is_end) {
    bool has_stray_quote = false;
    const std::function is_row = [&](std::string_view line) {
      const bool has_quotes = !parse_batch(*layout_, line, options_).quotes.empty();
      has_stray_quote |= has_quotes;
      return has_quotes;
    };
    const std::string_view text = text_;
    std::size_t parsed = 0;
    std::size_t whole = held_bytes_;
    const auto parse_until = [&](std::size_t end) {
      parse(text.substr(parsed, end - parsed));
      parsed = end;
    };
    std::size_t row = 0;
    const std::function is_passed = [&](UnixNanos time) {
      parse_until(whole);
      const std::uint64_t place = earlier_quotes_ + quotes_.size() + 1;
      return options_.is_passed && options_.is_passed(time, text.substr(whole, row), place);
    };
    while (true) {
      row = first_row_size(text.substr(whole), {&layout_->separator, 1}, is_row);
      if (row == 0 && is_end) row = text.substr(whole).find('\n') + 1;
      if (hour_ && !hour_->take(text.substr(whole, row), is_passed)) refuse_held_rows();
      if (hour_ && hour_->is_waiting()) {
        if (row == 0) return parsed;
        parse_until(whole - held_bytes_);
        held_bytes_ += held_rows_.emplace_back(row);
        whole += row;
        continue;
      }
      held_bytes_ = 0;
      for (const std::size_t held : std::exchange(held_rows_, {})) parse_until(parsed + held);
      whole += row;
      if (row == 0 || check_row_ || jumps_ || std::exchange(has_stray_quote, false)) {
        parse_until(whole);
      }
      if (row == 0) return whole;
    }
  }

  /// Tries ever more of the first lines, until they hold the headings and one row.
  bool find_layout(bool is_end) {
    if (json_) {
      const std::size_t left_out = std::min(text_.find_first_not_of('\n'), text_.size());
      lines_ += left_out;
      if (text_.erase(0, left_out).empty()) return false;
      json_->describe(options_);
      json_->describe(given_);
    }
    const std::string_view text = without_byte_order_mark(text_);
    std::size_t lines = 0;
    for (std::size_t end = text.find('\n'); end != text.npos; end = text.find('\n', end + 1)) {
      auto header = find_header(name_, text.substr(0, end + 1), options_);
      if (header && !header->sample.empty()) {
        layout_ = describe_table(name_, false, *header, options_);
        if (json_) layout_->row_lines = json_->lines();
        if (RepeatedHour::concerns(*layout_)) hour_.emplace(*layout_, options_);
        lines_ += header->lines;
        census_.start_file(*layout_, lines_);
        if (census_.has_bars() && (SplitCheck::follows_jumps(options_) || census_.has_ratios() ||
                                   !options_.splits.empty())) {
          jumps_.emplace(options_);
        }
        opening_.emplace(*layout_, text.substr(0, header->bytes), given_);
        text_.erase(0, text_.size() - text.size() + header->bytes);
        return true;
      }
      if (++lines > kMaxTitleRows) break;
    }
    const auto headings = is_end ? find_header(name_, text, options_) : std::nullopt;
    if (headings && !headings->sample.empty()) {
      throw Error("{}: the input ends in the middle of its first row, which was left out", name_);
    }
    const bool has_headings = headings.has_value();
    if (lines > kMaxTitleRows || !is_text(text) || (is_end && !text.empty() && !has_headings)) {
      throw Error("{}: {}", name_, why_no_header(name_, text, options_));
    }
    return false;
  }

  /// The first line that the census will refuse, or 0.
  std::uint64_t first_fault(const Batch& batch) const {
    const Batch::Tally& bad = batch.skipped[static_cast<std::size_t>(Skip::kBadRow)];
    std::uint64_t first = 0;
    for (const std::uint64_t line :
         {options_.skip_bad_rows ? 0 : bad.first_line, batch.unclear_date_line,
          batch.misread ? batch.misread->first : 0, census_.first_joined_line(batch)}) {
      if (line != 0 && (first == 0 || line < first)) first = line;
    }
    return first;
  }

  void parse(std::string_view rows) {
    const std::optional<Misreading> doubt = opening_->find_unclear_price(rows);
    parse_up_to_fault(doubt ? before_line(rows, doubt->first) : rows);
    if (doubt) throw Error("{}: {}", layout_->place(lines_ + 1), doubt->second);
  }

  void parse_up_to_fault(std::string_view rows) {
    if (rows.empty()) return;
    Batch batch = parse_next(rows);
    if (const std::uint64_t fault = first_fault(batch); fault > 1) {
      // A pipe cannot be read again, so the rows before the fault are taken first.
      const std::string_view good = before_line(rows, fault);
      Batch before = parse_next(good);
      take(good, before);
      rows.remove_prefix(good.size());
      batch = parse_next(rows);
    }
    take(rows, batch);
  }

  Batch parse_next(std::string_view rows) const {
    return parse_batch(*layout_, rows, options_, BatchOrder::kAsWritten, census_.last_time());
  }

  void take(std::string_view rows, Batch& batch) {
    if (batch.times.passes.any() && census_.report().quotes == 0 &&
        !(hour_ && hour_->has_clear_start()) &&
        parse_next(before_line(rows, batch.opening_line + 1)).times.passes.any()) {
      throw Error("{}: starts in an hour that comes twice, {}", name_, kUnclearHour);
    }
    if (on_part_ && layout_->has_parts()) {
      for (const Quote& row : batch.quotes) {
        const Batch::Listing& listing = batch.listings[index(row.symbol)];
        on_part_(listing.symbol(), listing.key, row);
      }
    }
    census_.take(*layout_, batch);
    census_.check_sides();
    const std::uint64_t line = std::exchange(lines_, lines_ + batch.lines) + 1;
    if (jumps_) check_jumps(batch, line);
    stages_.apply(batch.quotes, census_);
    opening_->add(rows);
    if (check_row_) check_row_(rows, line, batch.quotes.size());
    quotes_.insert(quotes_.end(), batch.quotes.begin(), batch.quotes.end());
  }

  void check_jumps(const Batch& row, std::uint64_t line) try {
    for (const Quote& quote : row.quotes) jumps_->take(quote, census_);
    jumps_->settle(census_);
  } catch (const Error& error) {
    throw Error("{}: {}", layout_->place(line), error.what());
  }

  std::string name_;
  ReadOptions options_;
  ReadOptions given_;
  RowCheck check_row_;
  OnPart on_part_;
  std::optional<JsonShape> earlier_shape_;
  Census census_;
  std::optional<Layout> layout_;
  std::optional<Opening> opening_;
  std::optional<SplitCheck> jumps_;
  std::optional<RepeatedHour> hour_;
  MarketStages stages_;
  std::optional<JsonRows> json_;
  /// What has arrived of a JSON message.
  std::string messages_;
  /// What has arrived and is not yet parsed.
  std::string text_;
  std::uint64_t lines_ = 0;  ///< How many came before that.
  /// The sizes of the rows at its start that wait, and their sum.
  std::vector<std::size_t> held_rows_;
  std::size_t held_bytes_ = 0;
  std::vector<Quote> quotes_;
  std::uint64_t earlier_quotes_ = 0;
  std::exception_ptr fault_;
};

QuoteStream::QuoteStream(std::string name, ReadOptions options, RowCheck check_row)
    : reader_(std::make_unique<Reader>(std::move(name), std::move(options), std::move(check_row))) {
}

QuoteStream::~QuoteStream() = default;

void QuoteStream::keep_to(std::optional<JsonShape> earlier) {
  reader_->keep_to(std::move(earlier));
}
void QuoteStream::watch_parts(OnPart on_part) { reader_->watch_parts(std::move(on_part)); }
void QuoteStream::skip_bad_rows(bool skips) { reader_->skip_bad_rows(skips); }
std::optional<JsonShape> QuoteStream::json_shape() const { return reader_->json_shape(); }
std::span<const Quote> QuoteStream::add(std::string_view bytes) {
  return reader_->add(bytes, false, false);
}
std::span<const Quote> QuoteStream::add_whole(std::string_view rows) {
  return reader_->add(rows, false, true);
}
std::span<const Quote> QuoteStream::finish() { return reader_->add({}, true, true); }
void QuoteStream::stop() { reader_->end(); }
bool QuoteStream::holds_rows() const { return reader_->holds_rows(); }
void QuoteStream::check() const { reader_->check(); }
std::string_view QuoteStream::unfinished() const { return reader_->unfinished(); }
Duration QuoteStream::bar_delay() const { return reader_->bar_delay(); }
bool QuoteStream::remembers_rows() const { return reader_->remembers_rows(); }
const BestQuotes& QuoteStream::best() const { return reader_->best(); }
bool QuoteStream::joins_rows() const { return reader_->joins_rows(); }
std::span<const std::string> QuoteStream::symbols() const { return reader_->symbols(); }
std::span<const ShareSplit> QuoteStream::splits() const { return reader_->splits(); }
const ReadReport& QuoteStream::report() const { return reader_->report(); }

}  // namespace comove
