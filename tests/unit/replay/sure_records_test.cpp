#include "replay/sure_records.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string>

#include "market/quote_codec.hpp"
#include "replay/stored_quotes.hpp"

namespace comove {
namespace {

/// Names the quotes that are passed on, as `export quotes` does.
struct Export {
  explicit Export(std::size_t held_bytes = 1 << 20)
      : records([this](const auto& start) { is_sure = stored.start(start) && is_sure; },
                [this](const wire::Record& record) {
                  for (const Quote& quote : stored.take(record)) printed += stored.cell(quote);
                },
                held_bytes) {}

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
  bool is_sure = true;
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
    EXPECT_TRUE(out.is_sure);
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
    EXPECT_TRUE(out.is_sure);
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
  EXPECT_TRUE(out.is_sure);
}

TEST(SureRecords, AfterALossWhatCannotBeHeldIsLeftOutButStillNamesLaterQuotes) {
  Export out(1000);
  out.lose("A");
  out.quote(std::string(1000, 'B'));
  out.quote();
  out.seal(201);
  EXPECT_EQ(out.printed, std::string(1000, 'B'));
  EXPECT_TRUE(out.records.has_left_out());
}

TEST(SureRecords, InALogThatSeemsSoundItIsPassedOnBeforeItsNamesAreSure) {
  Export out(0);
  out.start_late();
  out.quote();
  EXPECT_EQ(out.printed, "A");
  EXPECT_FALSE(out.records.has_left_out());
  out.lose("B");
  // Expected to fail, as the README's known issues say: the loss is not known in time.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(out.is_sure), "is_sure");
}

}  // namespace
}  // namespace comove
