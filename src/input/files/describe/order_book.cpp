#include "files/describe/order_book.hpp"

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/read/columns.hpp"

namespace comove {
namespace {

using Words = std::initializer_list<std::string_view>;

/// The first column with one of these headings that holds one of these values, or any if none is
/// given.
FoundColumn column_with(const Header& header, Words keys, Words values = {}) {
  for (std::size_t column = 0; column < header.keys.size(); ++column) {
    const auto holds = [&](std::string_view cell) { return is_among(heading_key(cell), {values}); };
    if (is_among(header.keys[column], {keys}) &&
        (values.size() == 0 || header.any_in(column, holds))) {
      return column;
    }
  }
  return std::nullopt;
}

FoundColumn proof_of_book(const Header& header, bool has_sides) {
  FoundColumn column = column_with(header, {"level", "booklevel", "pricelevel"}, {"2"});
  if (column || has_sides) return column;
  column = column_with(header, {"issnapshot", "updatetype", "updateaction", "mdupdateaction"});
  if (column) return column;
  return column_with(header, {"action", "type", "event", "eventtype", "messagetype"},
                     {"a", "add", "new", "insert", "c", "cancel", "m", "modify", "delete"});
}

/// A few vendors' trades have these marks too.
FoundColumn sign_of_book(const Header& header) {
  if (has_key(header, "tradeid")) return std::nullopt;
  const FoundColumn side =
      column_with(header, {"side", "type", "bidask"}, {"bid", "bids", "ask", "asks", "offer"});
  if (side) return side;
  // Databento's trades have the sides A and B too, beside the action that says what they are.
  const FoundColumn letters =
      has_key(header, "action") ? std::nullopt : column_with(header, {"side"}, {"a"});
  return letters ? letters : column_with(header, {"orderid", "orderref", "orderno"});
}

}  // namespace

void refuse_order_book(const Header& header, const ReadOptions& options, bool has_sides) {
  if (!options.price_column.empty() || !options.bid_column.empty()) return;
  const FoundColumn proof = proof_of_book(header, has_sides);
  const FoundColumn column = proof || has_sides ? proof : sign_of_book(header);
  if (!column) return;
  throw Error(
      "the column {} shows that the rows are single levels or orders of an order book, and not the "
      "market's price; export the top of the book (best bid and ask) or the trades instead{}",
      shown(header.headings[*column]),
      proof ? "" : ", or give --price-column if every row is a trade");
}

}  // namespace comove
