#include "risk/delivery/inbox.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace comove::risk {
namespace {

using testing::ElementsAre;
using wire::Alert;
using State = Inbox::State;

constexpr std::int64_t kNoon = 1'700'000'000;

class AnInbox : public testing::Test {
 protected:
  Alert& add(Alert::Kind kind, std::int64_t second, const std::string& rule = "r",
             const std::string& book = "") {
    Alert& alert = alerts_.emplace_back();
    alert.set_id(10 * alerts_.size());
    alert.set_kind(kind);
    alert.set_version(kNoon + second);
    alert.set_rule(rule);
    alert.set_book(book);
    alert.set_lasting(kind == Alert::PNL || kind == Alert::MOVE);
    own_.push_back(&alert);
    return alert;
  }

  Inbox inbox(std::int64_t second = 0) const {
    return {own_, memo_, marks_, catalog_, to_version(kNoon + second)};
  }

  /// Oldest first.
  template <typename Field>
  std::vector<Field> all(Field Inbox::Item::*field, std::int64_t second = 0) const {
    const Inbox now = inbox(second);
    std::vector<Field> fields;
    for (const Inbox::Item* item : now.select({})) fields.insert(fields.begin(), item->*field);
    return fields;
  }

  std::size_t mark(const Inbox::Filter& filter, State state, std::int64_t until = 0) {
    Inbox now = inbox();
    const std::size_t marked = now.mark(filter, state, kNoon + until);
    marks_ = now.marks();
    return marked;
  }

  Catalog catalog_;
  std::deque<Alert> alerts_;
  AlertLog::Alerts own_;
  wire::InboxMarks marks_;
  mutable Inbox::Memo memo_;
};

TEST_F(AnInbox, GivesEachBreachItsOwnEnd) {
  add(Alert::PNL, 0, "r", "a");
  add(Alert::PNL, 0, "r", "b");
  add(Alert::PNL, 0, "other", "a");
  add(Alert::MOVE, 5).set_group(1);
  add(Alert::MOVE, 5).set_group(2);
  add(Alert::ENDED, 7, "r", "a").set_since(kNoon);
  Alert& end = add(Alert::ENDED, 9);
  end.set_since(kNoon + 5);
  end.set_group(2);
  add(Alert::PNL, 50, "r", "a");
  EXPECT_THAT(all(&Inbox::Item::ended), ElementsAre(kNoon + 7, 0, 0, 0, kNoon + 9, 0));
}

TEST_F(AnInbox, EndsAnOutageThatWasToldTwiceAndNoRulesOwnNotice) {
  add(Alert::INTERRUPTED, 0, "");
  add(Alert::INTERRUPTED, 0, "r");
  add(Alert::INTERRUPTED, 90, "");
  add(Alert::RESUMED, 100, "").set_since(kNoon - 1);
  add(Alert::INTERRUPTED, 200, "");
  EXPECT_THAT(all(&Inbox::Item::ended), ElementsAre(kNoon + 100, 0, kNoon + 100, 0));
}

TEST_F(AnInbox, GroupsAlertsOfOneKindUntilAPauseOrAnHour) {
  for (const int minute : {0, 10, 20, 30, 40, 50, 60, 61, 72}) {
    add(Alert::PNL, 60L * minute, std::to_string(minute));
    if (minute == 10) add(Alert::CROWD, 600);
  }
  EXPECT_THAT(all(&Inbox::Item::burst), ElementsAre(10, 10, 30, 10, 10, 10, 10, 10, 90, 100));
  const Inbox now = inbox();
  std::vector<std::size_t> sizes;
  for (const auto& burst : Inbox::bursts_of(now.select({}))) sizes.push_back(burst.size());
  EXPECT_THAT(sizes, ElementsAre(1, 1, 7, 1));
}

TEST_F(AnInbox, ThatIsLargeFollowsItsAlertsAsTheyMoveEndAndAreDropped) {
  for (int second = 0; second < 5000; ++second) add(Alert::PNL, second);
  mark({.through = 10}, State::kAcknowledged);
  Alert moved = alerts_.front();
  own_.front() = &moved;
  EXPECT_EQ(all(&Inbox::Item::alert).front(), &moved);
  add(Alert::ENDED, 6000).set_since(kNoon + 1);
  EXPECT_EQ(all(&Inbox::Item::ended)[1], kNoon + 6000);
  own_.erase(own_.begin());
  EXPECT_EQ(all(&Inbox::Item::ended)[0], kNoon + 6000);
  EXPECT_EQ(inbox().open(), 4999);
}

TEST_F(AnInbox, OpensASnoozedAlertAgainAndNeverMarksALaterOne) {
  add(Alert::PNL, 0);
  add(Alert::PNL, 1);
  EXPECT_EQ(mark({.through = UINT64_MAX}, State::kAcknowledged), 2);
  EXPECT_EQ(mark({.ids = {{20, 21}}}, State::kSnoozed, 60), 1);
  add(Alert::PNL, 2);
  EXPECT_THAT(all(&Inbox::Item::state, 59),
              ElementsAre(State::kAcknowledged, State::kSnoozed, State::kOpen));
  EXPECT_THAT(all(&Inbox::Item::state, 60),
              ElementsAre(State::kAcknowledged, State::kOpen, State::kOpen));
}

TEST_F(AnInbox, KeepsAnyMarksAsAListOfStatesWould) {
  std::mt19937 random{1};
  std::vector<State> expected;
  for (int round = 0; round < 500; ++round) {
    add(Alert::PNL, round, "r", std::to_string(random() % 3));
    expected.push_back(State::kOpen);
    const auto state = static_cast<State>(random() % 3);
    const Inbox::Filter filter{.book = std::to_string(random() % 3),
                               .from = kNoon + static_cast<std::int64_t>(random() % (round + 1)),
                               .through = random() % 5000};
    mark(filter, state, 60);
    for (std::size_t at = 0; at < expected.size(); ++at) {
      const Alert& alert = alerts_[at];
      if (alert.book() == filter.book && alert.version() >= filter.from &&
          alert.id() <= filter.through) {
        expected[at] = state;
      }
    }
    ASSERT_EQ(all(&Inbox::Item::state), expected) << round;
  }
  mark({}, State::kAcknowledged);
  EXPECT_EQ(marks_.runs_size(), 1);
}

}  // namespace
}  // namespace comove::risk
