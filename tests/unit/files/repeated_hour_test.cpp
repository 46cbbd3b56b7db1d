/// A stream hands out no row of an hour that comes twice until its pass is known.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.hpp"
#include "files/quote_stream.hpp"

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

  QuoteStream stream{"q.csv", {.zone = "America/New_York"}};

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

}  // namespace
}  // namespace comove
