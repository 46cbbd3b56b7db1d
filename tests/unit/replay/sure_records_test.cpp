#include "replay/sure_records.hpp"

#include <gtest/gtest.h>

#include <string>

#include "market/quote_codec.hpp"
#include "replay/stored_quotes.hpp"

namespace comove {
namespace {

/// Names the quotes that are passed on, as `export quotes` does.
struct Export {
  Export()
      : records([this](const auto& start) { stored.start(start); },
                [this](const wire::Record& record) {
                  for (const Quote& quote : stored.take(record)) printed += stored.cell(quote);
                }) {}

  /// One quote of symbol 0, which the record first names `name` unless that is empty.
  void quote(const std::string& name = "") {
    wire::Record record;
    if (!name.empty()) {
      record.mutable_quotes()->add_new_ids(0);
      record.mutable_quotes()->add_new_symbols(name);
    }
    const Quote one{.time = to_version(100), .symbol = {}, .bid = {1}, .ask = {2}};
    record.mutable_quotes()->set_packed(pack_quotes({&one, 1}));
    records.take(record);
  }

  void seal(std::int64_t version) {
    wire::Record record;
    record.mutable_seal()->set_version(version);
    records.take(record);
  }

  /// The next sound seal follows that of version 200.
  void lose(const std::string& name) {
    records.start({.is_after_loss = true, .sealed = to_version(200), .symbols = {name}});
  }

  void start_late() {
    records.start({.is_whole = false, .sealed = to_version(200), .symbols = {"A"}});
  }

  StoredQuotes stored;
  SureRecords records;
  std::string printed;
};

TEST(SureRecords, QuotesBetweenTwoLossesAreLeftOutOnlyIfASealIsLost) {
  for (const std::int64_t last_seal : {199, 200}) {
    Export out;
    out.records.start({});
    out.quote("A");
    out.seal(last_seal);
    out.lose("B");
    out.quote();
    out.lose("C");
    out.quote();
    out.seal(201);
    EXPECT_EQ(out.printed, last_seal == 200 ? "ABC" : "AC");
    EXPECT_EQ(out.records.has_left_out(), last_seal != 200);
  }
}

TEST(SureRecords, SoAreThoseBetweenALateStartAndALossWhateverDamageLiesBetween) {
  for (const bool is_lost : {false, true}) {
    Export out;
    out.start_late();
    out.quote();
    out.records.start({.is_after_damage = true, .sealed = to_version(200), .symbols = {"B"}});
    out.quote();
    if (is_lost) out.lose("C");
    out.quote("D");
    out.records.finish();
    EXPECT_EQ(out.printed, is_lost ? "D" : "ABD");
  }
}

TEST(SureRecords, AndThoseBetweenAStartThatWasAskedForAndALoss) {
  Export out;
  out.records.start({.sealed = to_version(200), .symbols = {"A"}});
  out.quote();
  out.lose("B");
  out.quote();
  out.seal(201);
  EXPECT_EQ(out.printed, "B");
}

TEST(SureRecords, ALossDoesNoHarmToRecordsWithoutQuotes) {
  Export out;
  out.lose("A");
  out.records.take({});
  out.lose("A");
  EXPECT_FALSE(out.records.has_left_out());
  out.quote("B");
  out.lose("C");
  out.quote();
  out.seal(201);
  EXPECT_EQ(out.printed, "C");
  EXPECT_TRUE(out.records.has_left_out());
}

TEST(SureRecords, AStepOfAnyLengthWaitsForItsSeal) {
  for (const bool is_lost : {false, true}) {
    Export out;
    out.start_late();
    wire::Record bulk;
    bulk.mutable_quotes()->set_cursor(std::string(1 << 20, 'x'));
    for (int mib = 0; mib < 260; ++mib) {
      out.quote();
      out.records.take(bulk);
    }
    EXPECT_EQ(out.printed, "");
    is_lost ? out.lose("B") : out.seal(201);
    EXPECT_EQ(out.printed, std::string(is_lost ? 0 : 260, 'A'));
  }
}

}  // namespace
}  // namespace comove
