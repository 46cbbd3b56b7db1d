/// A folder gives each row once, however many of its files hold it.
#include <fmt/format.h>

#include <random>

#include "base/random.hpp"
#include "fixture.hpp"

namespace comove {
namespace {

using Copies = FileTest;

std::string table(int rows) {
  std::string text = "ts,symbol,price\n";
  for (int i = 0; i < rows; ++i) text += fmt::format("{},A,100.{}5\n", 1'739'284'200 + i, i % 10);
  return text;
}

TEST_F(Copies, TheShorterOfTwoIsReadOnceWhicheverComesFirst) {
  // The larger take several blocks.
  for (const auto& [few, many] : {std::pair{3, 3}, {3, 8}, {3, 150'000}, {120'000, 150'000}}) {
    for (const bool is_short_first : {false, true}) {
      write("days/a.csv", table(is_short_first ? few : many));
      const auto days = write("days/b.csv", table(is_short_first ? many : few)).parent_path();
      EXPECT_EQ(read(days).size(), many) << few << " and " << many;
    }
  }
}

TEST_F(Copies, AnArchiveBesideItsOwnFilesAddsWhatTheyLack) {
  const auto days = write("days/a.csv", table(5)).parent_path();
  pack("days/all.zip", {{"a.csv", table(5)}, {"b.csv", table(7)}});
  EXPECT_EQ(read(days).size(), 7);
}

TEST_F(Copies, FilesThatOnlyBeginAlikeAreBothRead) {
  write("days/a.csv", table(1) + "1739284300,A,100\n");
  EXPECT_EQ(read(write("days/b.csv", table(3)).parent_path()).size(), 5);
}

/// The rows of table() from `first` on, newest first and under other headings.
std::string other_form(int first, int end) {
  std::string text = "last;ticker;time\n";
  for (int i = end; i-- > first;) {
    text += fmt::format("100,{}5;A;{}000\n", i % 10, 1'739'284'200 + i);
  }
  return text;
}

TEST_F(Copies, TheSameQuotesInAnotherFormAndOrderAreReadOnce) {
  for (const int rows : {30, 150'000}) {
    write("days/a.csv", table(rows));
    EXPECT_EQ(read(write("days/b.csv", other_form(0, rows)).parent_path()).size(), rows);
    EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("b.csv repeats")));
  }
}

TEST_F(Copies, FilesThatShareAStretchOfTicksNeedAChoice) {
  for (const auto& [first, end] : {std::pair{500, 600}, {140'000, 160'000}}) {
    write("days/a.csv", table(150'000));
    const auto days = write("days/b.csv", other_form(first, end)).parent_path();
    options.repeats = RepeatRule::kAsk;
    EXPECT_THAT(error_of(days), testing::HasSubstr("both have the same quotes"));
    options.repeats = RepeatRule::kLast;
    EXPECT_EQ(read(days).size(), 150'000 + end - first);
  }
}

TEST_F(Copies, PiecesWhoseTradesAreAlikeByChanceAreAllRead) {
  std::mt19937 dice{1};
  std::array<std::string, 3> pieces;
  pieces.fill("ts,symbol,price\n");
  for (int i = 0; i < 30'000; ++i) {
    pieces.at(dice() % 3) += fmt::format("{},A,100.0{}\n", 1'739'284'200 + i / 40, dice() % 2);
  }
  for (int i = 0; i < 3; ++i) write(fmt::format("days/part-{}.csv", i), pieces.at(i));
  EXPECT_EQ(read(folder / "days").size(), 30'000);
}

TEST_F(Copies, ABarThatSeveralFilesHaveIsReadOnce) {
  options.step = 24h;
  write("days/a.csv", "date,A,B\n2025-03-10,10,50\n2025-03-11,11,51\n");
  write("days/b.csv", "date,symbol,close\n2025-03-11,A,11\n2025-03-12,A,12\n");
  EXPECT_EQ(read(folder / "days").size(), 5);
}

TEST_F(Copies, EqualTextUnderTwoSymbolsNamesIsNoCopy) {
  const auto file = write("days/AAPL.csv", "ts,price\n1739284200,100\n1739284201,101\n");
  std::filesystem::create_hard_link(file, file.parent_path() / "MSFT.csv");
  std::filesystem::create_symlink("AAPL.csv", file.parent_path() / "latest.csv");
  EXPECT_EQ(read(file.parent_path()).size(), 4);
}

TEST_F(Copies, ANameThatAnArchiveHoldsTwiceLosesAndDoublesNoRow) {
  const auto archive = pack("q.tar", {{"a.csv", table(3)}, {"a.csv", table(8)}});
  EXPECT_THAT(error_of(archive), testing::HasSubstr("both have the same quotes"));
  options.repeats = RepeatRule::kLast;
  EXPECT_EQ(read(archive).size(), 11);
}

TEST_F(Copies, OneThatStopsWithinARowGivesThatRowOnceOrIsRefused) {
  const std::string whole =
      "ts,symbol,price,size\n1739284200,A,100.25,500\n1739284201,A,100.75,500\n";
  const auto days = write("days/b.csv", whole).parent_path();
  write("days/a.csv", whole.substr(0, whole.size() - 2));
  EXPECT_EQ(read(days).size(), 2);
  write("days/b.csv", table(5));
  write("days/a.csv", table(3).substr(0, table(3).size() - 2));
  EXPECT_THAT([&] { read(days); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("stops within a row")));
}

TEST_F(Copies, JsonWithRoundedTimesBesideItsCsvIsRefused) {
  write("day/q.csv", "ts,symbol,price\n1739284200.0004,A,100\n1739284201.0004,A,101\n");
  write("day/q.jsonl", R"({"ts":1739284200,"symbol":"A","price":100})"
                       "\n"
                       R"({"ts":1739284201,"symbol":"A","price":101})"
                       "\n");
  EXPECT_THAT(error_of(folder / "day"), testing::HasSubstr("one may be made from the other"));
}

TEST_F(Copies, ManyPiecesOfAShuffledTableAreNone) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    std::vector<std::string> pieces(200, "ts,symbol,price\n");
    for (std::uint64_t row = 0; row < 3000; ++row) {
      const std::uint64_t dice = mix(seed * 3000 + row + 1);
      pieces[dice % 200] += fmt::format("{},F,10.0{}\n", 1'739'284'200 + row / 5, dice >> 63U);
    }
    for (std::size_t i = 0; i < pieces.size(); ++i)
      write(fmt::format("t/part-{}.csv", i), pieces[i]);
    EXPECT_EQ(read(folder / "t").size(), 3000) << seed;
  }
}

TEST_F(Copies, LinesMayEndInCarriageReturns) {
  const auto old_mac = [](std::string text) {
    std::ranges::replace(text, '\n', '\r');
    return text;
  };
  write("days/a.csv", old_mac(table(3)));
  EXPECT_EQ(read(write("days/b.csv", old_mac(table(8))).parent_path()).size(), 8);
}

TEST_F(Copies, ALinkNamesAFileThatIsNamedByItsHash) {
  const auto days =
      write("days/blobs/3fa9", "ts,price\n1739284200,100\n").parent_path().parent_path();
  std::filesystem::create_symlink("blobs/3fa9", days / "AAPL.csv");
  EXPECT_THAT(read(days), testing::ElementsAre(testing::HasSubstr("AAPL")));
}

TEST_F(Copies, ASymbolOfEarlyLettersIsNoHash) {
  const auto days = write("days/bac", "ts,price\n1739284200,100\n").parent_path();
  std::filesystem::create_symlink("bac", days / "latest");
  EXPECT_THAT(read(days), testing::ElementsAre(testing::HasSubstr("bac")));
}

}  // namespace
}  // namespace comove
