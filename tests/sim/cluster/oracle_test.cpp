#include "sim/cluster/oracle.hpp"

#include <gtest/gtest.h>

#include "market/quote_codec.hpp"

namespace comove::sim {
namespace {

constexpr std::int64_t kStart = 1'800'000'000;

/// One symbol, in a window of three steps of trading time.
class OracleTest : public testing::Test {
 protected:
  /// A quote for the version, at a price that no other version has.
  void quote(std::int64_t version) {
    const Price price{(100 + version) * 1'000'000'000};
    const Quote one{.time = to_version(kStart + version) - 500ms, .bid = price, .ask = price};
    wire::QuotesRecord& record = *log.emplace_back().mutable_quotes();
    record.set_line("line");
    record.add_new_symbols("A");
    record.add_new_ids(0);
    record.set_packed(pack_quotes({&one, 1}));
  }

  /// Returns how many late quotes the version's result may name.
  std::int64_t seal(std::int64_t version) {
    wire::Step& step = *log.emplace_back().mutable_seal();
    step.set_version(kStart + version);
    step.mutable_settings()->set_window(3);
    step.mutable_settings()->set_max_gap(60);
    step.mutable_settings()->set_trading_time(true);
    wire::View view;
    view.set_horizon(1);
    return Oracle(log).late_quotes(kStart + version, view, "line");
  }

  std::vector<wire::Record> log;
};

TEST_F(OracleTest, LateQuotesBeforeTheFirstMoveCountUntilTheWindowIsFull) {
  EXPECT_EQ(seal(1), 0);
  quote(1);
  EXPECT_EQ(seal(2), 1);
  for (const int version : {8, 9, 10}) {
    quote(version);
    EXPECT_EQ(seal(version), version < 10 ? 1 : 0);
  }
}

}  // namespace
}  // namespace comove::sim
