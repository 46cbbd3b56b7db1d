#include "files/batch.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/headings.hpp"

namespace comove {
namespace {

void check_symbol(std::string_view symbol) {
  if (!is_utf8(symbol)) {
    throw Error("the symbol {} is not UTF-8; save the file as UTF-8", shown(symbol));
  }
  if (symbol.size() > kMaxSymbolBytes || std::ranges::any_of(symbol, absl::ascii_iscntrl)) {
    throw Error("the symbol {} is over {} bytes long or holds a control character", shown(symbol),
                kMaxSymbolBytes);
  }
}

class BatchParser {
 public:
  BatchParser(const Layout& layout, std::string_view text)
      : layout_(layout), rows_(text, layout.separator), times_(layout.time_style) {
    constexpr std::size_t kShortRowBytes = 32;
    batch_.quotes.reserve(text.size() / kShortRowBytes);
  }

  Batch parse(bool skip_bad_rows) && {
    while ((skip_bad_rows || batch_.bad_row.empty()) && rows_.next()) {
      try {
        parse_row(rows_.cells());
      } catch (const Error& error) {
        reject_row(rows_.cells(), error);
      }
    }
    if (batch_.steps_back.count != 0) {
      std::ranges::stable_sort(batch_.quotes, {}, &Quote::time);
    }
    if (batch_.quotes.size() < batch_.quotes.capacity() / 2) {
      batch_.quotes.shrink_to_fit();
    }
    batch_.lines = rows_.lines_read();
    batch_.assumed_utc = times_.assumed_utc();
    batch_.saw_absolute = times_.saw_absolute();
    return std::move(batch_);
  }

 private:
  using Cells = std::span<const std::string_view>;

  void parse_row(Cells cells) {
    check_width(cells);
    const auto time = times_.parse(cells[layout_.time], layout_.date ? cells[*layout_.date] : "");
    if (!time) {
      return skip(Skip::kNoTime);
    }
    if (*time < kEarliestRealTime && layout_.time_style.unit_ns == 0) {
      return skip(Skip::kDated1970);
    }
    for (const Layout::Series& series : layout_.series) {
      const PriceCell bid = price_in(cells, series.bid);
      const PriceCell ask = series.ask == series.bid ? bid : price_in(cells, series.ask);
      const std::string_view symbol = layout_.symbol ? symbol_of(cells) : series.symbol;
      if (bid.status == PriceStatus::kMissing || ask.status == PriceStatus::kMissing) {
        skip(Skip::kNoPrice);
      } else if (bid.status == PriceStatus::kHuge || ask.status == PriceStatus::kHuge) {
        skip(Skip::kHugePrice);
      } else if (symbol.empty()) {
        skip(Skip::kNoSymbol);
      } else {
        add({*time, id_of(symbol), bid.price, ask.price});
      }
    }
  }

  PriceCell price_in(Cells cells, std::size_t column) const try {
    return parse_price(cells[column], layout_.price_style);
  } catch (const Error& error) {
    throw Error("under {}: {}", shown(layout_.headings[column]), error.what());
  }

  void check_width(Cells cells) const {
    const std::size_t width = layout_.headings.size();
    if (cells.size() < width) {
      throw Error("the row has {} of its {} cells; is it cut short?", cells.size(), width);
    }
    if (!std::ranges::all_of(cells.subspan(width), &std::string_view::empty)) {
      throw Error("{} cells under {} headings; a cell that holds {} needs double quotes",
                  cells.size(), width, shown({&layout_.separator, 1}));
    }
  }

  /// A comment, TAQ's trailer, or the headings again where two files were joined.
  bool is_not_data(Cells cells) const {
    if (cells[0].starts_with('#') || cells[0] == "END") {
      return true;
    }
    const std::string key = layout_.time < cells.size() ? heading_key(cells[layout_.time]) : "";
    const bool alone = std::ranges::all_of(cells.subspan(1), &std::string_view::empty);
    const auto same_key = [](std::string_view a, std::string_view b) {
      return heading_key(a) == heading_key(b);
    };
    return (alone && std::ranges::count(headings::kTime, key) != 0) ||
           std::ranges::equal(cells, layout_.headings, same_key);
  }

  void reject_row(Cells cells, const Error& error) {
    if (is_not_data(cells)) {
      return skip(Skip::kNotData);
    }
    skip(Skip::kBadRow);
    if (batch_.bad_row.empty()) {
      batch_.bad_row = error.what();
    }
  }

  std::string_view symbol_of(Cells cells) {
    if (!layout_.suffix || cells[*layout_.suffix].empty()) {
      return cells[*layout_.symbol];
    }
    return joined_ = fmt::format("{}.{}", cells[*layout_.symbol], cells[*layout_.suffix]);
  }

  SymbolId id_of(std::string_view symbol) {
    const absl::string_view key{symbol.data(), symbol.size()};
    if (const auto found = ids_.find(key); found != ids_.end()) {
      return found->second;
    }
    check_symbol(symbol);
    batch_.symbols.emplace_back(symbol);
    return ids_[key] = static_cast<SymbolId>(batch_.symbols.size() - 1);
  }

  void add(const Quote& quote) {
    if (batch_.quotes.empty()) {
      batch_.opening = quote.time;
      batch_.opening_line = rows_.line();
    } else if (quote.time < batch_.closing) {
      tally(batch_.steps_back);
    }
    batch_.closing = quote.time;
    batch_.unusable += quote.bid.nanos <= 0 || quote.ask < quote.bid ? 1 : 0;
    batch_.quotes.push_back(quote);
  }

  void skip(Skip why) { tally(batch_.skipped[static_cast<std::size_t>(why)]); }

  void tally(Batch::Tally& counter) const {
    if (counter.count++ == 0) {
      counter.first_line = rows_.line();
    }
  }

  const Layout& layout_;
  CsvRows rows_;
  TimeParser times_;
  absl::flat_hash_map<std::string, SymbolId> ids_;
  std::string joined_;
  Batch batch_;
};

}  // namespace

Batch parse_batch(const Layout& layout, std::string_view text, bool skip_bad_rows) {
  return BatchParser{layout, text}.parse(skip_bad_rows);
}

}  // namespace comove
