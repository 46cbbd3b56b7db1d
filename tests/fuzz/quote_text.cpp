// One cell, or a time and a date with a line break between them, in every style.

#include "files/read/price_text.hpp"
#include "files/read/time_text.hpp"
#include "fuzz/support/input.hpp"

namespace comove::fuzz {
namespace {

void try_to(const auto& action) {
  try {
    action();
  } catch (const Error& error) {
    invariant(*error.what() != '\0', "a refusal has a cause");
  }
}

void read_price(std::string_view text, PriceStyle style) {
  const PriceCell cell = parse_price(text, style);
  if (cell.status != PriceStatus::kPrice) return;
  std::string written;
  append_price(written, cell.price);
  invariant(must_succeed([&] { return parse_price(written, {}); }).price == cell.price,
            "a price reads back as it was written");
}

}  // namespace

void run(Input& input) {
  const std::string text = input.ConsumeRemainingBytesAsString();
  const std::string cell = text.substr(0, text.find('\n'));
  const std::string date = text.substr(std::min(cell.size() + 1, text.size()));
  proven_decimal_mark(cell);
  for (const PriceStyle style : {PriceStyle{}, {',', 0}, {'.', 4}, {'.', 9}}) {
    try_to([&] { read_price(cell, style); });
  }
  try_to([&] { parse_date(cell, DateOrder::kDayFirst); });

  static const TimeStyle styles[] = {
      {},
      {.zone = parse_zone("America/New_York"),
       .day = std::chrono::sys_days{std::chrono::days{19'000}},
       .date_order = DateOrder::kMonthFirst},
      {.zone = parse_zone("-11:30"), .date_order = DateOrder::kDayFirst, .unit_ns = 1'000'000'000},
      {.day = std::chrono::sys_days{}, .clock_digits = 6},
      {.unit_ns = kSpreadsheetDayNs},
      {.format = "%Y/%m/%d %H.%M.%E*S"},
      {.zone = parse_zone("+05:30"), .format = "%s", .unit_ns = 1},
  };
  for (const TimeStyle& style : styles) {
    try_to([&] {
      const auto time = TimeParser(style).parse(cell, date);
      invariant(time.value_or(UnixNanos{}) >= UnixNanos{}, "no time is before 1970");
    });
  }
}

}  // namespace comove::fuzz
