#include "roles/publisher/topic.hpp"

#include <gmock/gmock.h>

#include <thread>
#include <vector>

#include "roles/publisher/change_log.hpp"

namespace comove::publisher {
namespace {

void count_up(ListTopic& topic) {
  ++topic.serial;
  ++topic.revision;
}

TEST(LiveTopic, IsChangedInPlaceUnlessAReaderHoldsIt) {
  LiveTopic live;
  EXPECT_EQ(live.read(), nullptr);
  live.queue(count_up);
  const ListTopic* const first = live.read().get();
  live.queue(count_up);
  const ListTopicPtr held = live.read();
  EXPECT_EQ(held.get(), first);
  live.queue(count_up);
  EXPECT_EQ(live.read()->serial, 3);
  EXPECT_EQ(held->serial, 2);
}

TEST(LiveTopic, ReadersOnOtherThreadsSeeWholeChangesInOrder) {
  constexpr std::uint64_t kChanges = 2000;
  LiveTopic live;
  live.queue(count_up);
  std::vector<std::jthread> readers(3);
  for (std::jthread& reader : readers) {
    reader = std::jthread{[&live] {
      for (std::uint64_t seen = 0; seen < kChanges; std::this_thread::yield()) {
        const ListTopicPtr topic = live.read();
        ASSERT_GE(topic->serial, seen);
        seen = topic->serial;
        ASSERT_EQ(topic->revision, seen);
      }
    }};
  }
  for (std::uint64_t made = 1; made < kChanges; ++made) live.queue(count_up);
}

TEST(ChangeLog, SaysWhenItHasForgottenSome) {
  const auto log = std::make_unique<ChangeLog>();
  std::vector<std::size_t> slots;
  const auto note = [&](std::size_t slot) { slots.push_back(slot); };
  for (std::size_t slot = 0; slot < ChangeLog::kKept; ++slot) log->add(slot);
  EXPECT_TRUE(log->for_each(0, 2, note));
  EXPECT_THAT(slots, testing::ElementsAre(0, 1));
  log->add(7);
  EXPECT_FALSE(log->for_each(0, 2, note));
  EXPECT_TRUE(log->for_each(1, ChangeLog::kKept + 1, note));
  EXPECT_EQ(slots.back(), 7);
}

}  // namespace
}  // namespace comove::publisher
