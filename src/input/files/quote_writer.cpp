#include "files/quote_writer.hpp"

#include <fmt/compile.h>

#include <vector>

#include "base/csv.hpp"
#include "files/read/price_text.hpp"
#include "files/table_file.hpp"

namespace comove {
namespace {

void append_side(std::string& text, Price side, Price other) {
  if (side.nanos == 0 && other.nanos != 0) {
    text += kEmptySide;
  } else {
    append_price(text, side);
  }
}

}  // namespace

std::uint64_t write_quote_file(const std::filesystem::path& path, QuoteSource& source) {
  const auto output = create_table(path);
  output->write("ts,symbol,bid,ask\n");
  std::uint64_t written = 0;
  std::vector<std::string> cells;
  std::string text;
  for (auto quotes = source.next(); !quotes.empty(); quotes = source.next()) {
    for (const std::string& symbol : source.symbols().subspan(cells.size())) {
      cells.push_back(csv_cell(symbol));
    }
    text.clear();
    for (const Quote& quote : quotes) {
      fmt::format_to(std::back_inserter(text), FMT_COMPILE("{},{},"), count(quote.time),
                     cells[index(quote.symbol)]);
      append_side(text, quote.bid, quote.ask);
      text += ',';
      append_side(text, quote.ask, quote.bid);
      text += '\n';
    }
    output->write(text);
    written += quotes.size();
  }
  output->close();
  return written;
}

}  // namespace comove
