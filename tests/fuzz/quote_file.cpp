// A file that opens gives quotes in time order, whose symbols are valid and known.

#include "files/quote_file.hpp"

#include "fuzz/support/input.hpp"
#include "market/symbol_table.hpp"

namespace comove::fuzz {

void run(Input& input) {
  // A seed's last byte is a line feed, which this turns into the default options.
  const unsigned choices = input.ConsumeIntegral<std::uint8_t>() ^ '\n';
  const auto chosen = [choices](int bit) { return (choices >> bit & 1) != 0; };
  ReadOptions options{.skip_bad_rows = chosen(0), .in_order = chosen(1), .threads = 1};
  if (chosen(2)) options.zone = "Asia/Kolkata";
  if (chosen(3)) options.date_order = DateOrder::kDayFirst;
  if (chosen(4)) options.header = "time,price";
  if (chosen(5)) options.shape = chosen(6) ? Shape::kWide : Shape::kLong;
  if (chosen(6) && !chosen(5)) options.step = 24h;
  if (chosen(7)) options.price_column = "3";
  if (input.remaining_bytes() % 2 == 0) options.jumps = JumpRule::kRescale;
  const auto path = scratch_file("ABC_2021-06-11.csv", input.ConsumeRemainingBytesAsString());

  const auto file = open_quote_file(path, options);
  UnixNanos last = UnixNanos::min();
  for (auto quotes = file->next(); !quotes.empty(); quotes = file->next()) {
    for (const Quote& quote : quotes) {
      invariant(std::exchange(last, quote.time) <= quote.time, "quotes come in time order");
      invariant(index(quote.symbol) < file->symbols().size(), "a quote's symbol is listed");
    }
  }
  for (const std::string& symbol : file->symbols()) must_succeed([&] { validate_symbol(symbol); });
  to_string(file->report());
}

}  // namespace comove::fuzz
