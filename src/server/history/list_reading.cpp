#include "files/lists/symbol_list.hpp"
#include "history/history.hpp"
#include "screen/json.hpp"

namespace comove::history {

void History::read_list(std::string text, std::string column, Reply reply) {
  const auto begun = begin(std::move(reply), {.heavy = true});
  if (!begun) return;
  const auto query = *begun;
  const auto market = std::make_shared<std::vector<std::string>>();
  const auto take = [market](wire::Summary& summary) {
    std::ranges::move(*summary.mutable_symbols(), std::back_inserter(*market));
  };
  const auto make = [market, text = std::move(text), column = std::move(column)]() -> Answer {
    try {
      const SymbolList list = parse_symbol_list(text, *market, column);
      return {.text = screen::compact(
                  boost::json::object{{"symbols", screen::array_of(list.symbols)},
                                      {"unknown", screen::array_of(list.unknown)}})};
    } catch (const UnclearColumn& error) {
      return {Answer::Status::kRefused, error.what(), "unclear column"};
    } catch (const Error& error) {
      return {Answer::Status::kRefused, error.what()};
    }
  };
  const auto parse = [this, query, make] {
    query->is_lent = true;
    run(*lane_, make, {[this, query](Answer answer) { finish(query, std::move(answer)); }});
  };
  query->reading = archive_.summary(take, then(query, parse));
}

}  // namespace comove::history
