#include "files/quote_stream.hpp"

#include <optional>

#include "files/csv.hpp"
#include "files/input.hpp"
#include "files/market_stages.hpp"

namespace comove {

class QuoteStream::Reader {
 public:
  Reader(std::string name, ReadOptions options)
      : name_(std::move(name)), options_(std::move(options)), census_(name_, options_) {
    options_.in_order = false;
    options_.row_order = RowOrder::kOldestFirst;
    options_.bar_seconds = options_.bar_seconds.value_or(0);
  }

  std::span<const Quote> add(std::string_view bytes, bool is_end) {
    quotes_.clear();
    text_ += bytes;
    if (is_end && !text_.empty() && !text_.ends_with('\n')) text_ += '\n';
    if (layout_ || find_layout(is_end)) {
      const std::size_t whole = is_end ? text_.size() : whole_rows_size(text_);
      if (whole != 0) parse(std::string_view{text_}.substr(0, whole));
      text_.erase(0, whole);
    }
    if (text_.size() > LineReader::kMaxLineBytes) {
      throw Error("{}: the row that starts {} has no end within {} bytes; is a quote left open?",
                  name_, shown(text_), LineReader::kMaxLineBytes);
    }
    return quotes_;
  }

  std::span<const std::string> symbols() const {
    return stages_ ? stages_->symbols() : std::span<const std::string>{};
  }
  const ReadReport& report() const { return census_.report(); }

 private:
  /// Tries ever more of the first lines, until they hold the headings and one row.
  bool find_layout(bool is_end) {
    const std::string_view text = without_byte_order_mark(text_);
    std::size_t lines = 0;
    for (std::size_t end = text.find('\n'); end != text.npos; end = text.find('\n', end + 1)) {
      const auto header = find_header(name_, text.substr(0, end + 1), options_);
      if (header && !header->sample.empty()) {
        layout_ = choose_layout(name_, false, *header, options_);
        census_.start_file(*layout_, header->lines);
        text_.erase(0, text_.size() - text.size() + header->bytes);
        return true;
      }
      if (++lines > kMaxTitleRows) break;
    }
    const bool has_headings = is_end && find_header(name_, text, options_);
    if (lines > kMaxTitleRows || !is_text(text) || (is_end && !text.empty() && !has_headings)) {
      throw Error("{}: {}", name_, why_no_header(text, options_));
    }
    return false;
  }

  void parse(std::string_view rows) {
    Batch batch = parse_batch(*layout_, rows, options_, BatchOrder::kAsWritten);
    census_.take(*layout_, batch);
    census_.check_sides();
    quotes_ = std::move(batch.quotes);
    if (quotes_.empty()) return;
    if (!stages_) stages_.emplace(census_);
    stages_->apply(quotes_, census_);
  }

  std::string name_;
  ReadOptions options_;
  Census census_;
  std::optional<Layout> layout_;
  std::optional<MarketStages> stages_;
  /// What has arrived and is not yet parsed.
  std::string text_;
  std::vector<Quote> quotes_;
};

QuoteStream::QuoteStream(std::string name, ReadOptions options)
    : reader_(std::make_unique<Reader>(std::move(name), std::move(options))) {}

QuoteStream::~QuoteStream() = default;

std::span<const Quote> QuoteStream::add(std::string_view bytes) {
  return reader_->add(bytes, false);
}
std::span<const Quote> QuoteStream::finish() { return reader_->add({}, true); }
std::span<const std::string> QuoteStream::symbols() const { return reader_->symbols(); }
const ReadReport& QuoteStream::report() const { return reader_->report(); }

}  // namespace comove
