/// No row of an hour that comes twice is handed out unless its pass is known.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.hpp"
#include "files/blocks.hpp"
#include "files/quote_stream.hpp"
#include "fixture.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A night on which New York's clocks go back, after its row of 00:59.
class Night {
 public:
  explicit Night(std::string date = "2023-11-05", std::string_view price = "100")
      : date_(std::move(date)) {
    stream.add("time,symbol,price\n");
    add("00:59", price);
  }

  /// Gives the minutes after the first 01:00 of the quotes that come out.
  std::vector<std::int64_t> add(std::string_view clock, std::string_view price = "100") {
    std::vector<std::int64_t> minutes;
    for (const Quote& quote : stream.add(fmt::format("{} {}:07,A,{}\n", date_, clock, price))) {
      minutes.push_back((quote.time.time_since_epoch() % 24h - 5h) / 1min);
    }
    return minutes;
  }

  QuoteStream stream{"q.csv", {{.zone = "America/New_York"}}};

 private:
  std::string date_;
};

TEST(RepeatedHour, RowsWaitUntilTheClockStepsBack) {
  Night night;
  EXPECT_THAT(night.add("01:10"), IsEmpty());
  EXPECT_THAT(night.add("01:50"), IsEmpty());
  EXPECT_TRUE(night.stream.holds_rows());
  EXPECT_THAT(night.add("01:05"), ElementsAre(10, 50, 65));
  EXPECT_THAT(night.add("01:06"), ElementsAre(66));
}

TEST(RepeatedHour, TheRowsThatShowTheStepBackNeedNoPrice) {
  Night night;
  night.add("01:50");
  EXPECT_THAT(night.add("01:05", ""), ElementsAre(50));
  EXPECT_THAT(night.add("01:45"), ElementsAre(105));
  EXPECT_THAT(night.add("02:00"), ElementsAre(120));

  Night quiet;
  quiet.add("01:50", "");
  EXPECT_THAT(quiet.add("01:05"), ElementsAre(65));
}

TEST(RepeatedHour, NorDoesTheRowBeforeTheHour) {
  Night night{"2023-11-05", ""};
  EXPECT_THAT(night.add("01:50"), IsEmpty());
  EXPECT_THAT(night.add("01:05"), ElementsAre(50, 65));
}

TEST(RepeatedHour, OnePassAloneIsRefusedIfItHasAPrice) {
  Night night;
  night.add("01:10");
  EXPECT_THROW(night.stream.stop(), Error);
  EXPECT_THROW(night.add("02:00"), Error);

  Night quiet;
  quiet.add("01:10", "");
  EXPECT_THAT(quiet.add("02:00"), ElementsAre(120));
}

TEST(RepeatedHour, ARowWhoseSecondReadingIsYetToComeDoesNotWait) {
  Night night{"2098-11-02"};
  EXPECT_THAT(night.add("01:50"), ElementsAre(50));
  EXPECT_THAT(night.add("01:05"), ElementsAre(65));
}

class RepeatedHourInAFile : public FileTest {
 protected:
  /// Reads the rows in one block, and again with a block for each.
  std::vector<std::string> outcomes(const Lines& clocks) {
    options.zone = "America/New_York";
    std::vector<std::string> said;
    for (const std::size_t filler : {std::size_t{1}, 2 * BlockReader::kBlockBytes}) {
      std::string text = "time,symbol,price\n";
      for (const std::string& clock : clocks) {
        text += fmt::format("2023-11-05 {},A,100\n", clock);
        if (&clock != clocks.data()) text += std::string(filler, '#') + '\n';
      }
      said.push_back(error_in(text));
    }
    return said;
  }
};

TEST_F(RepeatedHourInAFile, ARowThatMayBeLateOrFollowASilenceIsRefused) {
  const auto is_refused = testing::Each(testing::HasSubstr("comes twice"));
  EXPECT_THAT(outcomes({"00:59", "01:30", "01:02", "01:55", "02:01"}), is_refused);
  EXPECT_THAT(outcomes({"00:59", "01:30", "01:02", "01:55"}), is_refused);
  EXPECT_THAT(outcomes({"00:59", "01:30", "01:02", "02:01", "00:59", "01:30", "02:01"}),
              is_refused);
}

TEST_F(RepeatedHourInAFile, TheNextRowShowsThatOneWasLate) {
  EXPECT_THAT(outcomes({"00:59", "01:59:58", "01:00:00", "01:59:59", "01:00:01", "02:01"}),
              testing::Each("no error"));
}

}  // namespace
}  // namespace comove
