#include <gtest/gtest.h>

#include <random>

#include "files/bytes/csv.hpp"

namespace comove {
namespace {

std::vector<std::vector<std::string>> rows_of(std::string_view text) {
  std::vector<std::vector<std::string>> rows;
  for (CsvRows csv{text, ','}; csv.next();)
    rows.emplace_back(csv.cells().begin(), csv.cells().end());
  return rows;
}

TEST(RowEnds, TextIsCutOnlyWhereTheParserEndsARow) {
  std::mt19937 chance{1};  // NOLINT(cert-msc51-cpp)
  for (int turn = 0; turn < 100'000; ++turn) {
    std::string text(24, ' ');
    for (char& c : text) c = "aa,, \"\"\n\n;"[chance() % 10];
    const std::size_t size = whole_rows_size(text.substr(0, chance() % text.size()), ",");
    auto apart = rows_of(text.substr(0, size));
    for (auto& row : rows_of(text.substr(size))) apart.push_back(std::move(row));
    ASSERT_EQ(apart, rows_of(text)) << text;
  }
}

TEST(RowEnds, AQuoteInsideACellHoldsNothingBack) {
  const std::string text = "1,Acme \"A shares\n2,\"B\" shares\n3,Acme\n";
  EXPECT_EQ(whole_rows_size(text, ","), text.size());
}

}  // namespace
}  // namespace comove
