#include "risk/checking/closes.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <utility>

namespace comove::risk {
namespace {

using std::chrono::days;
using IsOpen = std::function<bool(Version)>;

/// 7 February 2022, at midnight in UTC.
const Version kMonday = to_version(1'644'192'000);

std::int64_t day_of(Version time) { return std::chrono::floor<days>(time - kMonday).count(); }
bool is_weekday(Version time) { return (day_of(time) + 70) % 7 < 5; }
auto time_of_day(Version time) { return time - kMonday - days{day_of(time)}; }

bool new_york(Version time) {
  return is_weekday(time) && time_of_day(time) >= 14h + 30min && time_of_day(time) <= 21h;
}

/// As the log of such a market, which began at `first`, would answer.
std::optional<Version> opening(Version stop, const IsOpen& is_open, Version first = {}) {
  first = std::max(first, stop - days{20});
  std::vector<std::int64_t> starts;
  for (Version time = first, last; time <= stop; time += 1min) {
    if (is_open(time) && time - std::exchange(last, time) > 4h) starts.push_back(count(time));
  }
  wire::Usual usual;
  usual.set_day(starts.back());
  usual.mutable_past_days()->Add(starts.end() - std::min<std::ptrdiff_t>(std::ssize(starts), 6),
                                 starts.end() - 1);
  std::vector<EarlierDay> earlier = days_before(stop, usual);
  for (EarlierDay& day : earlier) {
    const Version then = day.then;
    day.outlasted = then >= first && is_open(then + 1min);
    for (Version time = first; time <= stop && day.next == Version{}; time += 1min) {
      if (!is_open(time) || time < then - 15min) continue;
      if (time < then + 20min) (time <= then + 2min ? day.was_open : day.went_on) = true;
      if (time > then + 13min) day.next = time;
    }
  }
  return usual_opening(stop, earlier, usual, 60s);
}

TEST(AUsualClose, LastsUntilTheNextMorning) {
  EXPECT_EQ(opening(kMonday + 21h, new_york), kMonday + days{1} + 14h + 30min);
  EXPECT_EQ(opening(kMonday + days{1} + 21h, new_york, kMonday), kMonday + days{2} + 14h + 30min);
}

TEST(AUsualClose, LastsOverAWeekendAlsoInTheFirstWeek) {
  const Version friday = kMonday + days{4} + 21h;
  EXPECT_EQ(opening(friday, new_york), kMonday + days{7} + 14h + 30min);
  EXPECT_EQ(opening(friday, new_york, kMonday), kMonday + days{7} + 14h + 30min);
}

TEST(AUsualClose, IsNoStopAtAnotherTimeOrOnTheFirstDay) {
  for (const auto time : {15h + 0min, 20h + 57min, 21h + 16min}) {
    EXPECT_EQ(opening(kMonday + time, new_york), std::nullopt) << time.count();
  }
  EXPECT_EQ(opening(kMonday + 21h, new_york, kMonday), std::nullopt);
}

TEST(AUsualClose, IsNoStopJustBeforeItAlsoAfterOneSuchStop) {
  const Version stop = kMonday + days{2} + 21h - 1min;
  EXPECT_EQ(opening(stop, new_york), std::nullopt);
  const auto died_yesterday = [&](Version time) {
    return new_york(time) && time != stop - days{1} + 1min;
  };
  EXPECT_EQ(opening(stop, died_yesterday), std::nullopt);
}

TEST(AUsualClose, MayVaryFromDayToDay) {
  const auto ragged = [](Version time) {
    return new_york(time) || (day_of(time) % 2 != 0 && new_york(time - 1min));
  };
  EXPECT_EQ(opening(kMonday + days{2} + 21h, ragged), kMonday + days{3} + 14h + 30min);
}

TEST(AUsualClose, MovesWithTheClocks) {
  for (const auto change : {-1h, 1h}) {
    const auto changed = [&](Version time) {
      return new_york(time >= kMonday ? time - change : time);
    };
    for (const int day : {0, 1, 2, 3, 4, 7, 8, 11, 14, 18}) {
      const Version midnight = kMonday + days{day} + change;
      EXPECT_EQ(opening(midnight + 21h, changed), midnight + days{day % 7 == 4 ? 3 : 1} + 870min)
          << day << " " << change.count();
      EXPECT_EQ(opening(midnight + 20h, changed), std::nullopt) << day << " " << change.count();
    }
  }
}

TEST(AUsualClose, IsNotLearntFromOneOutageOrLengthenedByOneHoliday) {
  const Version stop = kMonday + days{2} + 17h;
  const auto with_outage = [&](Version time) {
    return new_york(time) && (time <= stop - days{1} || time > stop - days{1} + 1h);
  };
  EXPECT_EQ(opening(stop, with_outage), std::nullopt);
  const auto with_holiday = [](Version time) { return new_york(time) && day_of(time) != -4; };
  EXPECT_EQ(opening(kMonday + days{2} + 21h, with_holiday), kMonday + days{3} + 14h + 30min);
}

TEST(AUsualClose, MayBeALunchBreakOrComeOnceAWeek) {
  const auto tokyo = [](Version time) {
    const auto of_day = time_of_day(time);
    return is_weekday(time) && of_day <= 6h && (of_day <= 150min || of_day >= 210min);
  };
  EXPECT_EQ(opening(kMonday + days{1} + 150min, tokyo, kMonday), kMonday + days{1} + 210min);
  const auto currencies = [](Version time) { return is_weekday(time + 2h); };
  const Version friday = kMonday + days{4} + 22h - 1min;
  EXPECT_EQ(opening(friday, currencies), kMonday + days{6} + 22h);
  EXPECT_EQ(opening(friday - days{1}, currencies), std::nullopt);
}

}  // namespace
}  // namespace comove::risk
