#include "risk/books/trades_body.hpp"

#include <map>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "documents/request_body.hpp"
#include "risk/json.hpp"

namespace comove::risk {
namespace {

constexpr std::string_view kNoStream = "unnamed";
/// Any reader of JSON holds such numbers exactly.
constexpr std::int64_t kLastSequence = std::int64_t{1} << 53;

}  // namespace

TradesBody parse_trades(std::string_view text, const Aliases& aliases) {
  const documents::RequestBody fields(text, "a batch of trades", {"books", "stream", "sequence"},
                                      R"({"books":{"alpha":{"XOM":1250000}}})");
  TradesBody body{.stream = std::string{kNoStream}};
  if (const boost::json::value* sequence = fields.find("sequence");
      sequence != nullptr || fields.find("stream") != nullptr) {
    body.stream = fields.text("stream");
    if (body.stream.empty() || body.stream == kNoStream || sequence == nullptr ||
        !sequence->is_int64() || sequence->get_int64() < 1 ||
        sequence->get_int64() > kLastSequence) {
      throw Error(
          "stream and sequence go together: a name other than {}, and a whole number from "
          "1 that rises with each batch",
          kNoStream);
    }
    body.sequence = sequence->get_int64();
  }
  const boost::json::value* books = fields.find("books");
  if (books == nullptr || !books->is_object() || books->get_object().empty()) {
    throw Error(R"(books must give some books' new values, as in {{"alpha":{{"XOM":1250000}}}})");
  }
  std::map<std::string_view, const boost::json::value*> by_name;
  for (const auto& book : books->get_object()) by_name[book.key()] = &book.value();
  for (const auto& [name, positions] : by_name) {
    const Values values = by_symbol(parse_positions(*positions), aliases);
    if (values.empty()) throw Error("book {} has no trade; leave it out", name);
    wire::Trades::OfBook& own = *body.trades.add_books();
    own.set_book(std::string{name});
    *own.mutable_positions() = pack(values);
    body.positions += values.size();
    body.bytes += name.size() + bytes_of(own.positions());
  }
  body.hash = lists::stable_hash(body.trades.SerializeAsString());
  return body;
}

}  // namespace comove::risk
