// A place that hangs holds nobody up for long, and is used again once it is back.
#include "objects/watched_store.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <map>
#include <thread>

#include "log/archive/blobs.hpp"

namespace comove::objects {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Its reads block until it is back.
class HangingStore final : public ObjectStore {
 public:
  void put(const std::string& name, std::string_view content) override { objects_[name] = content; }
  void create(const std::string& name, std::string_view content) override { put(name, content); }
  std::optional<std::uint64_t> size(const std::string&) override { return {}; }
  void remove(const std::string&) override {}

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    ++reads;
    is_away.wait(true);
    return objects_.at(name).substr(offset, bytes);
  }

  void come_back() {
    is_away = false;
    is_away.notify_all();
  }

  std::atomic<bool> is_away = true;
  std::atomic<int> reads = 0;

 private:
  std::map<std::string, std::string> objects_;
};

class WatchedStore : public testing::Test {
 protected:
  WatchedStore() { place->put("name", "content"); }
  ~WatchedStore() override { place->come_back(); }

  std::shared_ptr<HangingStore> place = std::make_shared<HangingStore>();
};

TEST_F(WatchedStore, ACallIsLeftAtItsDeadlineAndTheNextOnesDoNotWait) {
  const auto store = watch_store(place, "here", {.call = 500ms, .prompt = 1ms, .silence = 500ms});
  EXPECT_THAT([&] { store->get("name", 0, 7); },
              ThrowsMessage<Error>(HasSubstr("here does not answer")));
  // These would not hang, so they fail only because they are not made.
  EXPECT_THROW(store->put("other", "content"), Error);
  EXPECT_THROW(store->remove("other"), Error);
  place->come_back();
  const auto is_back = [&] {
    try {
      return store->get("name", 0, 7) == "content";
    } catch (const Error&) {
      return false;
    }
  };
  while (!is_back()) std::this_thread::yield();
}

TEST_F(WatchedStore, AnInterruptEndsACallThatHasNoDeadline) {
  const auto store = watch_store(place, "here", {});
  auto reading = std::async(std::launch::async, [&] { store->get("name", 0, 7); });
  while (place->reads == 0) std::this_thread::yield();
  store->interrupt();
  EXPECT_THROW(reading.get(), Error);
}

TEST_F(WatchedStore, ReadsGoOverToTheSecondPlaceAndStayThere) {
  const auto second = std::make_shared<HangingStore>();
  second->come_back();
  archive::Draft object{"blob"};
  wire::ArchiveRun run;
  run.set_stem("stem");
  const wire::ArchiveBlob blob = object.add(run);
  for (const auto& each : {place, second}) each->put(object.name, object.content);
  const archive::Blobs blobs({watch_store(place, "first", {.prompt = 10ms}), second});
  for (int reads = 0; reads < 5; ++reads) {
    wire::ArchiveRun read;
    blobs.fetch(blob, read);
    EXPECT_EQ(read.stem(), "stem");
  }
  EXPECT_LE(place->reads, 1);
}

}  // namespace
}  // namespace comove::objects
