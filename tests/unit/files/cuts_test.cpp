/// How rows are cut into files and blocks changes nothing: not the splits that are seen, the
/// prices that result, or when a bar counts.
#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <cmath>

#include "base/random.hpp"
#include "files/blocks.hpp"
#include "files/quote_stream.hpp"
#include "fixture.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

const std::string kSplitHeadings = "date,ticker,close,splitFactor\n";

std::string date(int day) {
  return in_utc(UnixNanos{std::chrono::days{19'000 + day}}).substr(0, 10);
}

class Cuts : public FileTest {
 protected:
  Cuts() { options.step = 24h; }

  /// A folder of the rows, with a new file after each with a chance of one in `every`.
  std::filesystem::path cut(const std::string& headings, const Lines& rows, std::uint64_t every) {
    const std::string name = fmt::format("cut{}", ++folders_);
    std::string text = headings;
    for (std::size_t i = 0; i < rows.size(); ++i) {
      text += rows[i];
      if (i + 1 < rows.size() && random.below(every) != 0) continue;
      write(fmt::format("{}/{:04}.csv", name, i), std::exchange(text, headings));
    }
    return folder / name;
  }

  /// Closes of three symbols, of which the first splits at least once.
  Lines splitting_market() {
    constexpr std::array kRatios{1.25, 1.5, 2.0, 2.5, 7.0, 1 / 3.0, 1 / 12.0, 1 / 35.0};
    std::array<double, 3> prices{100, 50, 20};
    Lines rows;
    for (int day = 0; day < 20; ++day) {
      for (std::size_t i = 0; i < prices.size(); ++i) {
        const bool splits = (i == 0 && day == 10) || (day > 0 && random.below(25) == 0);
        const double ratio = splits ? kRatios[random.below(kRatios.size())] : 1;
        prices[i] *= (1 + static_cast<double>(random.below(21)) / 1e3 - 0.01) / ratio;
        rows.push_back(fmt::format("{},S{},{:.6f},{:.6f}\n", date(day), i, prices[i], ratio));
      }
    }
    return rows;
  }

  Random random{1};

 private:
  int folders_ = 0;
};

TEST_F(Cuts, TheSameSplitsAreSeenAndTheSamePricesResult) {
  for (int market = 0; market < 15; ++market) {
    const Lines rows = splitting_market();
    const Lines whole = read(cut(kSplitHeadings, rows, 1'000'000));
    std::map<std::string, double> last;
    for (const std::string& quote : whole) {
      const double price = std::stod(quote.substr(quote.rfind(' ')));
      const double before = std::exchange(last[quote.substr(quote.find('S'), 2)], price);
      EXPECT_NEAR(before == 0 ? 1 : price / before, 1, 0.0101) << quote;
    }
    EXPECT_DOUBLE_EQ(last["S2"], std::stod(rows.back().substr(14)));
    for (const std::uint64_t every : {1, 3, 10}) {
      EXPECT_EQ(read(cut(kSplitHeadings, rows, every)), whole);
    }
  }
}

TEST_F(Cuts, TheSamePricesResultWhereverABlockEnds) {
  // A comment fills a block, so that the row after it is in another.
  const std::string filler = std::string(BlockReader::kBlockBytes, '#') + '\n';
  for (int market = 0; market < 8; ++market) {
    Lines rows = splitting_market();
    const Lines whole = read(cut(kSplitHeadings, rows, 1'000'000));
    for (int i = 0; i < 4; ++i) rows[6 + random.below(rows.size() - 6)] += filler;
    EXPECT_EQ(read(cut(kSplitHeadings, rows, 1'000'000)), whole);
  }
}

TEST_F(Cuts, AStatedSplitIsSeenAcrossBlocksInAnyOrderOfRows) {
  std::string filler;
  while (filler.size() < 2 * BlockReader::kBlockBytes) filler += date(0) + ",B,5,1\n";
  const std::string before = date(0) + ",A,150,1\n";
  const std::string after = date(1) + ",A,100,3:2\n";
  for (const std::string& rows :
       {absl::StrCat(before, filler, after), absl::StrCat(after, filler, before)}) {
    EXPECT_THAT(read_text(kSplitHeadings + rows),
                testing::Contains(EndsWith("A 100 100")).Times(2));
  }
}

TEST_F(Cuts, AStreamSeesAStatedSplitInARowThatComesAlone) {
  QuoteStream told{"pipe", options};
  told.add(kSplitHeadings + date(0) + ",A,150,1\n");
  const Quote after = told.add(date(1) + ",A,100,1.5\n").front();
  EXPECT_THAT(told.splits(), ElementsAre(testing::FieldsAre("A", after.time, 3, 2, true)));
}

TEST_F(Cuts, RescalingLeavesTheNewestPricesAsTheyTrade) {
  options.splits = write("table.csv", "symbol,date,ratio\nA,2025-03-04,2\nA,2025-03-05,0.1\n");
  const std::string text = "date,A\n2025-03-03,100\n2025-03-04,51\n2025-03-05,520\n";
  for (const bool in_order : {false, true}) {
    options.in_order = in_order;
    EXPECT_THAT(read_text(text),
                ElementsAre(EndsWith(" 500 500"), EndsWith(" 510 510"), EndsWith(" 520 520")));
  }
}

TEST_F(Cuts, PricesThatRescalingWouldSpoilAreRefusedAndTheRemedyWorks) {
  const auto state = [&](const char* ratio) {
    options.splits =
        write("table.csv", fmt::format("symbol,date,ratio\nA,{1},{0}\nA,{2},{0}\nA,{3},{0}", ratio,
                                       date(31), date(62), date(93)));
  };
  // The price drifts from 2 to 0.002, and is back at 2 after each of three reverse splits.
  std::string reverse_splits = "date,A\n";
  std::string splits = reverse_splits;
  for (int day = 0; day <= 3 * 31; ++day) {
    const double price = std::pow(0.001, day % 31 / 30.0) * 2;
    reverse_splits += fmt::format("{},{:.6f}\n", date(day), price);
    splits += fmt::format("{},{:.6f}\n", date(day), 4 / price);
  }
  state("1:1000");
  EXPECT_THAT(error_in(reverse_splits), HasSubstr("--price-decimals 1 "));
  state("1000:1");
  EXPECT_THAT(error_in(splits), HasSubstr("--price-decimals -4 "));
  options.price_decimals = -4;
  EXPECT_THAT(read_text(splits).front(), EndsWith(" 0.00002"));
  state("1:1000");
  options.price_decimals = 1;
  EXPECT_THAT(read_text(reverse_splits).front(), EndsWith(" 200000000"));
}

TEST_F(Cuts, BarsCountWhenTheyEndHoweverFewEachFileHas) {
  options.step = 60s;
  for (const int second : {0, 3599}) {
    Lines long_rows;
    Lines wide_rows;
    for (int hour = 0; hour < 12; ++hour) {
      const int time = 1'741'564'800 + 3600 * hour + second;
      long_rows.push_back(fmt::format("{},A,{}\n", time, 100 + hour));
      wide_rows.push_back(fmt::format("{},{},{}\n", time, 100 + hour % 5, 10 + hour % 3));
    }
    for (const auto& [headings, rows] :
         {std::pair{"time,symbol,close\n", long_rows}, {"time,AAA,BBB\n", wide_rows}}) {
      const Lines whole = read(cut(headings, rows, 1'000'000));
      EXPECT_THAT(whole.front(), testing::StartsWith("1741568399"));
      for (const std::uint64_t every : {1, 2}) EXPECT_EQ(read(cut(headings, rows, every)), whole);
    }
  }
}

TEST_F(Cuts, SnapshotsThatAreSecondsApartKeepTheirTimes) {
  options.step = 1s;
  Lines rows;
  for (int i = 0; i < 12; ++i)
    rows.push_back(fmt::format("{},10{},7\n", 1'741'564'800 + 5 * i, i % 4));
  EXPECT_EQ(read(cut("time,AAA,BBB\n", rows, 1)), read(cut("time,AAA,BBB\n", rows, 1'000'000)));
}

TEST_F(Cuts, DatesBefore1970AreCountedAndDoNotLandOnItsFirstDay) {
  options.time_unit_ns = 1'000'000'000;
  EXPECT_THAT(read_text("date,symbol,close\n1969-12-30,A,1\n1969-12-31,A,1.1\n1970-01-01,A,1.2\n"
                        "1970-01-02,A,1.3\n"),
              ElementsAre("0 A 1.2 1.2", "86400 A 1.3 1.3"));
  EXPECT_EQ(report.skipped[Skip::kDated1970].count, 2);
}

}  // namespace
}  // namespace comove
