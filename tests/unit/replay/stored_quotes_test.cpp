#include "replay/stored_quotes.hpp"

#include <gtest/gtest.h>

#include "market/quote_codec.hpp"

namespace comove {
namespace {

/// One quote of symbol 0, which the record first names `name` unless that is empty.
wire::Record quote_record(const std::string& name = "") {
  wire::Record record;
  wire::QuotesRecord& batch = *record.mutable_quotes();
  if (!name.empty()) {
    batch.add_new_ids(0);
    batch.add_new_symbols(name);
  }
  const Quote quote{.time = to_version(100), .symbol = {}, .bid = {1}, .ask = {2}};
  batch.set_packed(pack_quotes({&quote, 1}));
  return record;
}

wire::Record seal_record(std::int64_t version) {
  wire::Record record;
  record.mutable_seal()->set_version(version);
  return record;
}

Archive::RecordsStart after_loss() {
  return {.is_after_loss = true, .sealed = to_version(200), .symbols = {"LATER"}};
}

TEST(StoredQuotes, AQuoteHasTheNameThatItsNumberHadThen) {
  StoredQuotes stored;
  stored.start({.is_whole = false, .sealed = to_version(99), .symbols = {"OLD"}});
  EXPECT_EQ(stored.cell(stored.take(quote_record())[0]), "OLD");
  EXPECT_EQ(stored.sealed(), to_version(99));
  EXPECT_TRUE(stored.take(seal_record(100)).empty());
  EXPECT_EQ(stored.sealed(), to_version(100));
  EXPECT_EQ(stored.cell(stored.take(quote_record("A,B"))[0]), "\"A,B\"");
  stored.start(after_loss());
  EXPECT_EQ(stored.cell(stored.take(quote_record())[0]), "LATER");
}

TEST(StoredQuotes, ALossLastsUntilARecordComes) {
  StoredQuotes stored;
  stored.start({});
  stored.take(quote_record("A"));
  EXPECT_FALSE(stored.is_in_loss());
  stored.start(after_loss());
  stored.start(after_loss());
  EXPECT_TRUE(stored.is_in_loss());
  stored.take({});
  EXPECT_FALSE(stored.is_in_loss());
}

}  // namespace
}  // namespace comove
