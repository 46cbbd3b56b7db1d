#include "files/describe/opening.hpp"

#include <algorithm>
#include <utility>

#include "files/blocks.hpp"
#include "files/describe/describe.hpp"
#include "files/read/best_quotes.hpp"

namespace comove {
namespace {

/// A book with one side, as before the open, seldom loses it and gains the other.
bool changes_sides(const Batch& batch) {
  std::map<SymbolId, bool> lacked_bid;
  return 8 <= std::ranges::count_if(batch.quotes, [&](const Quote& quote) {
           const bool lacks_bid = quote.bid == kUnchanged;
           return (lacks_bid || quote.ask == kUnchanged) &&
                  std::exchange(lacked_bid.try_emplace(quote.symbol, lacks_bid).first->second,
                                lacks_bid) != lacks_bid;
         });
}

}  // namespace

std::optional<Misreading> Opening::find_unclear_price(std::string_view rows) {
  for (CsvRows csv{rows, layout_.separator}; !given_.decimal_mark && csv.next();) {
    std::vector<std::string_view> storage;
    if (csv.cells().size() < layout_.width() ||
        !layout_.wants(layout_.complete(csv.cells(), storage))) {
      continue;
    }
    try {
      const Row row = csv.row();
      // A price that proves the other mark is a bad row.
      const std::optional<char> mark = prove_decimal_mark(layout_, {&row, 1});
      if (mark == layout_.price_style.decimal_mark) given_.decimal_mark = mark;
    } catch (const Error& error) {
      return Misreading{csv.line(), error.what()};
    }
  }
  return std::nullopt;
}

void Opening::check(const Census& census, bool is_end) {
  if (is_over_) return;
  is_over_ = is_end || text_.size() >= BlockReader::kBlockBytes;
  if (!is_over_ && text_.size() <= checked_ * 3 / 2) return;
  checked_ = text_.size();
  // Many books are crossed before the open, so only swapped sides stop a live line.
  census.check_crossed(0.8);
  check_as_file(is_over_ ? std::exchange(text_, {}) : text_);
}

void Opening::check_as_file(std::string_view text) const {
  const std::string& name = layout_.file;
  auto header = find_header(name, text, given_);
  if (!header) return;
  const Layout layout = describe_table(name, false, *header, given_);
  NamedFiles{}.add_words(layout);
  const Batch batch = parse_batch(layout, text.substr(header->bytes), given_);
  if (const std::string change = find_change(layout, *header, batch); !change.empty()) {
    throw Error("{}: {}", layout_.place(header->lines + batch.lines), change);
  }
  // Each look is another chance for a few rows to mislead, and more are on their way.
  if (batch.misread && (is_over_ || batch.quotes.size() >= 20 * batch.listings.size())) {
    throw Error("{}: {}", layout_.place(header->lines + batch.misread->first),
                batch.misread->second);
  }
}

std::string Opening::find_change(const Layout& layout, const Header& header,
                                 const Batch& batch) const {
  if (layout.symbol && layout.symbol != layout_.symbol) {
    return fmt::format("the symbols may be under {0}; give --symbol-column {0}, or --symbol",
                       shown(layout.name_of(*layout.symbol)));
  }
  const auto [taken, proven] = std::ranges::mismatch(layout_.series, layout.series, {},
                                                     &Layout::Series::bid, &Layout::Series::bid);
  if (taken != layout_.series.end() &&
      (proven == layout.series.end() || proven->symbol != taken->symbol)) {
    return fmt::format("the column {0} holds no prices; give --ignore-column {0}",
                       shown(taken->symbol));
  }
  if (taken != layout_.series.end()) {
    return fmt::format(
        "the adjusted prices start after the first row; give --price-column {} or {}",
        shown(header.name_of_prices(proven->bid)), shown(header.name_of_prices(taken->bid)));
  }
  if (layout.missing_side != layout_.missing_side && changes_sides(batch)) {
    return fmt::format("most rows so far have a bid or an ask alone; {}", kMissingSideAdvice);
  }
  if (given_.bar_seconds || batch.bars.delay(given_) == 0s) return "";
  return fmt::format(
      "the rows are bars, which count when they end; give --bar-seconds {} if they are stamped "
      "with their start, or --bar-seconds 0 to take the times as they are written",
      batch.bars.length() / 1s);
}

}  // namespace comove
