#include "files/quote_stream.hpp"

#include "files/blocks.hpp"

namespace comove {

QuoteStream::QuoteStream(std::string name, ReadOptions options)
    : name_(std::move(name)), options_(std::move(options)), census_(name_, options_) {
  options_.in_order = false;
  options_.row_order = RowOrder::kOldestFirst;
  options_.bar_seconds = options_.bar_seconds.value_or(0);
}

std::span<const Quote> QuoteStream::take(std::string_view bytes, bool is_end) {
  quotes_.clear();
  text_ += bytes;
  if (is_end && !text_.empty() && !text_.ends_with('\n')) text_ += '\n';
  if (layout_ || find_layout(is_end)) {
    const std::size_t whole = is_end ? text_.size() : whole_rows_size(text_);
    if (whole != 0) parse(std::string_view{text_}.substr(0, whole));
    text_.erase(0, whole);
    const bool is_last_look = is_end || opening_.size() >= BlockReader::kBlockBytes;
    if (!opening_.empty() && (is_last_look || opening_.size() > judged_ * 3 / 2))
      judge(is_last_look);
    if (is_last_look) opening_ = std::string{};
  }
  if (text_.size() > LineReader::kMaxLineBytes) {
    throw Error("{}: the row that starts {} has no end within {} bytes; is a quote left open?",
                name_, shown(text_), LineReader::kMaxLineBytes);
  }
  return quotes_;
}

/// Tries ever more of the first lines, until they hold the headings and one row.
bool QuoteStream::find_layout(bool is_end) {
  const std::string_view text = without_byte_order_mark(text_);
  std::size_t lines = 0;
  for (std::size_t end = text.find('\n'); end != text.npos; end = text.find('\n', end + 1)) {
    const auto header = find_header(name_, text.substr(0, end + 1), options_);
    if (header && !header->sample.empty()) {
      layout_ = choose_layout(name_, false, *header, options_);
      census_.start_file(*layout_, header->lines);
      opening_ = text.substr(0, header->bytes);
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

void QuoteStream::parse(std::string_view rows) {
  Batch batch = parse_batch(*layout_, rows, options_, BatchOrder::kAsWritten, census_.last_time());
  census_.take(*layout_, batch);
  census_.check_sides();
  if (judged_ < BlockReader::kBlockBytes) opening_ += rows;
  quotes_ = std::move(batch.quotes);
  stages_.apply(quotes_, census_);
}

/// Makes the checks that a file of the rows so far would get.
void QuoteStream::judge(bool is_last_look) {
  judged_ = opening_.size();
  // Many books are crossed before the open, so only swapped sides stop a live line.
  census_.check_crossed(0.8);
  const auto header = find_header(name_, opening_, options_);
  if (!header) return;
  const Layout layout = choose_layout(name_, false, *header, options_);
  const auto [taken, kept] = std::ranges::mismatch(
      layout_->series, layout.series, {}, &Layout::Series::symbol, &Layout::Series::symbol);
  if (taken != layout_->series.end()) {
    throw Error("{0}: the column {1} holds no prices; give --ignore-column {1}", name_,
                shown(taken->symbol));
  }
  Batch batch = parse_batch(layout, std::string_view{opening_}.substr(header->bytes), options_);
  // Each look is another chance for a few rows to mislead, and more are on their way.
  if (!is_last_look && batch.quotes.size() < 20 * batch.listings.size()) batch.misread.reset();
  Census census{name_, options_};
  census.start_file(layout, header->lines);
  census.take(layout, batch);
}

}  // namespace comove
