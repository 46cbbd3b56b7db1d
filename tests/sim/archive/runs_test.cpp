#include "log/archive/runs.hpp"

#include <gmock/gmock.h>

#include "sim/world/object_store.hpp"

namespace comove::archive {
namespace {

/// Each leaf has a quote, a step, and an entry each of three streams that no other leaf has.
class Runs : public testing::Test {
 protected:
  void grow_to(std::int64_t leaves) {
    for (; key < leaves; ++key) {
      Part part{.range = {all.size() + 2, all.size() + 6}};
      for (int i = 0; i < 5; ++i) {
        wire::LogEntry entry;
        entry.set_index(all.size() + 2);
        entry.set_key(key);
        if (i > 0) entry.set_stream(i == 1 ? "step" : fmt::format("view/{}", key * 3 + i));
        part.entries.push_back(all.emplace_back(log::share(std::move(entry))));
      }
      Leaf leaf = pack(part, std::to_string(key));
      Draft& index = leaf.objects.emplace_back(Draft{leaf.run.stem() + kIndex});
      append(runs, leaf.run, index);
      root = index.add_root(runs);
      for (const Draft& object : leaf.objects) object.upload(*store);
    }
  }

  /// Checks the answer, and returns how many calls of the store it took.
  std::uint64_t read(Blobs& blobs, log::Selection selection) {
    std::vector<Index> expected;
    for (Index index = selection.first; index <= selection.last; ++index) {
      if (selection.wants(*all[index - 2])) expected.push_back(index);
    }
    store->reads = 0;
    std::vector<Index> found;
    while (selection.first <= selection.last) {
      const Read some = read_some(blobs, *blobs.get<wire::ArchiveRuns>(root), selection);
      if (!some.error.empty()) throw Error("{}", some.error);
      for (const log::Entry& entry : some.entries) found.push_back(entry->index());
      selection.first = some.next;
    }
    EXPECT_EQ(found, expected) << selection.stream;
    return store->reads;
  }

  Random random{1};
  std::shared_ptr<sim::ObjectStore> store = std::make_shared<sim::ObjectStore>(random);
  std::int64_t key = 0;
  log::Entries all;
  wire::ArchiveRuns runs;
  wire::ArchiveBlob root;
};

TEST_F(Runs, GiveWhatAScanGivesAlsoOnceStreamsAreTooManyToList) {
  grow_to(1100);
  EXPECT_EQ(runs.runs(0).level(), 2U);
  EXPECT_LE(runs.runs(0).spans_size(), 2048);
  Blobs blobs({store});
  for (int i = 0; i < 300; ++i) {
    const Index first = 2 + random.below(all.size() / 2);
    const std::array<std::string, 3> streams{"", "step",
                                             fmt::format("view/{}", random.below(3400))};
    read(blobs, {first, first + random.below(all.size() / 2), 1 + random.below(5000),
                 streams[i % 3], static_cast<std::int64_t>(random.below(400)), 1000});
  }
}

TEST_F(Runs, ALookupTakesOneMoreCallIn32TimesAsMuch) {
  for (const auto& [leaves, calls] : {std::pair{33, 3U}, {33 * 32, 4U}}) {
    grow_to(leaves);
    Blobs cold({store});
    EXPECT_EQ(read(cold, {2, all.size(), 1 << 20, "step", 7, 7}), calls);
  }
}

TEST_F(Runs, TheCacheKeepsOnlyWhatFits) {
  grow_to(100);
  const log::Selection everything{2, all.size() + 1, 1 << 20};
  Blobs large({store});
  read(large, everything);
  EXPECT_EQ(read(large, everything), 0U);
  Blobs small({store}, 16 << 10);
  read(small, everything);
  EXPECT_GE(read(small, everything), 100U);
}

}  // namespace
}  // namespace comove::archive
