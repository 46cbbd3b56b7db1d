#include "files/lists/symbol_list.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <fstream>

namespace comove {
namespace {

namespace json = boost::json;
using Names = std::vector<std::string>;
using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::HasSubstr;
using testing::ThrowsMessage;

template <typename Value>
Value field(const json::value& each, std::string_view name) {
  const json::value* found = each.as_object().if_contains(name);
  return found == nullptr ? Value{} : json::value_to<Value>(*found);
}

TEST(SymbolList, IsReadAsPeoplePasteOrSaveIt) {
  std::ifstream file{COMOVE_TRACES "/lists/cases.json"};
  const json::value cases = json::parse(std::string{std::istreambuf_iterator<char>{file}, {}});
  for (const json::value& each : cases.as_array()) {
    SCOPED_TRACE(field<std::string>(each, "name"));
    const auto read = [&](const Names& market) {
      return parse_symbol_list(field<std::string>(each, "text"), market,
                               field<std::string>(each, "column"))
          .symbols;
    };
    const auto market = field<Names>(each, "market");
    if (const auto refusal = field<std::string>(each, "refusal"); !refusal.empty()) {
      EXPECT_THAT([&] { read(market); }, ThrowsMessage<Error>(HasSubstr(refusal)));
      continue;
    }
    const auto symbols = field<Names>(each, "symbols");
    EXPECT_THAT(read(market), ElementsAreArray(symbols));
    EXPECT_THAT(read(symbols), ElementsAreArray(symbols));
  }
}

TEST(SymbolList, NamesWhatTheMarketLacks) {
  EXPECT_THAT(parse_symbol_list("XOM, CVX, xom", Names{"XOM", "JPM"}).unknown,
              ElementsAre("CVX", "xom"));
}

TEST(SymbolList, OneThatIsFarTooLongIsRefusedUnread) {
  for (const char separator : {'\n', ','}) {
    std::string text;
    for (int cell = 0; cell < 600'000; ++cell) (text += "A") += separator;
    EXPECT_THAT([&] { parse_symbol_list(text); }, ThrowsMessage<Error>(HasSubstr("at most")));
  }
}

TEST(SymbolList, OneThatPandasHasCutIsRefused) {
  EXPECT_THAT(
      [] {
        parse_symbol_list("0  XOM\n   ... \n91  CVX\nName: Ticker, Length: 92, dtype: object");
      },
      ThrowsMessage<Error>(HasSubstr("only a part")));
}

TEST(SymbolList, ARefusalListsTheColumns) {
  EXPECT_THAT([] { parse_symbol_list("Old Symbol,Qty,New Symbol\nFB,1,META\nSQ,2,XYZ"); },
              ThrowsMessage<UnclearColumn>(HasSubstr(R"(1 "Old Symbol", 3 "New Symbol")")));
}

}  // namespace
}  // namespace comove
