#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "log/storage/history_file.hpp"
#include "log/storage/segment.hpp"
#include "log/storage/store.hpp"
#include "sim/world/world.hpp"

namespace comove::log {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Every third entry is marked with ten times its index.
Entries make_entries(Index first, Index last, Term term) {
  Entries entries;
  for (Index index = first; index <= last; ++index) {
    wire::LogEntry entry;
    entry.set_index(index);
    entry.set_term(term);
    entry.set_payload(fmt::format("entry {:03} of term {}", index, term));
    if (index % 3 == 0) {
      entry.set_stream("thirds");
      entry.set_key(static_cast<std::int64_t>(index) * 10);
    }
    entries.push_back(share(std::move(entry)));
  }
  return entries;
}

std::vector<std::string> payloads(const Entries& entries) {
  std::vector<std::string> texts;
  for (const Entry& entry : entries) texts.push_back(entry->payload());
  return texts;
}

bool is_prefix(const Entries& part, const Entries& whole) {
  return part.size() <= whole.size() &&
         payloads(part) == payloads(Entries(whole.begin(), whole.begin() + std::ssize(part)));
}

class Storage : public testing::Test {
 protected:
  Storage() { spdlog::set_level(spdlog::level::off); }

  void write_open(const Entries& entries, std::uint64_t segment_bytes = 1 << 20) {
    TailFiles tail(folder, segment_bytes);
    tail.cut(kOrigin);
    tail.append(kOrigin, entries);
  }

  SegmentName write_sealed(const Entries& entries) {
    write_open(entries);
    TableBuilder table(folder);
    for (const Entry& entry : entries) table.add(*entry);
    const SegmentName name{kOrigin, position_of(*entries.back())};
    table.seal(*disk.open(SegmentName{kOrigin}.text()), name, UnixNanos{});
    disk.rename(SegmentName{kOrigin}.text(), name.text());
    return name;
  }

  Entries recover() { return TailFiles(folder, 1 << 20).recover(kOrigin, list_segments(disk)); }

  Random random{1};
  sim::Disk disk{random};
  Folder folder{disk, "ours"};
};

TEST_F(Storage, NamesRoundTripAndStrangersAreIgnored) {
  const SegmentName sealed{{.term = 3, .index = 40}, Position{.term = 12, .index = 977}};
  EXPECT_EQ(sealed.text(), "segment-0000000000000040.3-0000000000000977.12");
  EXPECT_EQ(SegmentName::parse(sealed.text()), sealed);
  EXPECT_EQ(SegmentName::parse("segment-0000000000000001.1-open"), SegmentName{kOrigin});
  for (const char* other : {"vote", "segment-1.1-open", "segment-0000000000000001.1-open.bak",
                            "segment-0000000000000001.99999999999999999999-open"}) {
    EXPECT_EQ(SegmentName::parse(other), std::nullopt) << other;
  }
}

TEST_F(Storage, RefusesFilesOfAnotherClusterOrFormat) {
  wire::StoredVote vote;
  Folder(disk, "theirs").save("vote", vote);
  EXPECT_THAT([&] { folder.load("vote", vote); },
              ThrowsMessage<Error>(HasSubstr("belongs to cluster theirs")));

  wire::FileHeader header;
  header.set_format(kFormat + 1);
  std::string bytes;
  put_block(bytes, header);
  disk.create("vote")->write(0, bytes);
  EXPECT_THAT([&] { folder.load("vote", vote); }, ThrowsMessage<Error>(HasSubstr("has format 2")));
}

TEST_F(Storage, OneFileCopiedOverAnotherCountsAsDamage) {
  wire::StoredVote vote;
  vote.set_term(7);
  folder.save("vote", vote);
  disk.rename("vote", "checkpoint");
  wire::LogCheckpoint checkpoint;
  EXPECT_FALSE(folder.load("checkpoint", checkpoint));
}

TEST_F(Storage, ReadsRangesAndMarksWithinAByteBound) {
  const SegmentName name = write_sealed(make_entries(2, 30, 1));
  EXPECT_EQ(payloads(read_segment(folder, name, {5, 9, 1 << 20}).entries),
            payloads(make_entries(5, 9, 1)));
  EXPECT_EQ(read_segment(folder, name, {5, 9, 1}).next, 6U);

  const SegmentRead marked = read_segment(folder, name, {2, 30, 1 << 20, "thirds", 61, 120});
  EXPECT_THAT(payloads(marked.entries),
              testing::ElementsAre("entry 009 of term 1", "entry 012 of term 1"));
  EXPECT_EQ(marked.next, 31U);
  EXPECT_EQ(read_segment(folder, name, {2, 30, 1, "thirds", 61, 120}).next, 10U);

  KeyIndex keys;
  keys.add(inspect_segment(folder, name));
  EXPECT_EQ(keys.seek({.stream = "thirds", .first_key = 300, .last_key = 400}), 2U);
  EXPECT_EQ(keys.seek({.stream = "thirds", .first_key = 301, .last_key = 400}), std::nullopt);
}

TEST_F(Storage, FilesWithAnyNumberOfStreamsAreReadAsTheyWereWritten) {
  Entries entries;
  for (const Entry& plain : make_entries(2, 40'000, 1)) {
    wire::LogEntry entry = *plain;
    entry.set_stream(fmt::format("definition/{}", entry.index()));
    entry.set_key(1'700'000'000 + static_cast<std::int64_t>(entry.index()));
    entries.push_back(share(std::move(entry)));
  }
  const SegmentName name{kOrigin, position_of(*entries.back())};
  write_sealed_segment(folder, name, entries, "draft", UnixNanos{});
  const Range range{2, 40'000};
  write_history(folder, range, {pack_piece(entries, range.last)}, UnixNanos{});

  const Selection one{2, 40'000, 1000, "definition/777", 0, 2'000'000'000};
  for (const std::string& file : {name.text(), history_name(range)}) {
    const Inspection found = inspect_file(folder, file);
    ASSERT_FALSE(found.damaged) << file;
    EXPECT_GT(found.summary->ByteSizeLong(), 1U << 20);
  }
  for (const SegmentRead& read :
       {read_segment(folder, name, one), read_history(folder, range, one)}) {
    EXPECT_FALSE(read.damaged);
    EXPECT_THAT(payloads(read.entries), testing::ElementsAre("entry 777 of term 1"));
  }
}

TEST_F(Storage, EveryFlippedBitOfASealedSegmentIsNoticedAndNoneIsReturned) {
  const Entries entries = make_entries(2, 8, 1);
  const SegmentName name = write_sealed(entries);
  for (std::uint64_t bit = 0; bit < disk.open(name.text())->size() * 8; ++bit) {
    disk.flip_bit(name.text(), bit);
    const SegmentRead read = read_segment(folder, name, {2, 8, 1 << 20});
    ASSERT_TRUE(read.damaged) << "bit " << bit;
    ASSERT_TRUE(is_prefix(read.entries, entries)) << "bit " << bit;
    ASSERT_EQ(read.next, 2 + read.entries.size());
    disk.flip_bit(name.text(), bit);
  }
}

TEST_F(Storage, ATailTornAtAnyByteKeepsItsWholeEntries) {
  const Entries entries = make_entries(2, 8, 1);
  write_open(entries);
  const auto [name, content] = *disk.durable_image().begin();
  std::size_t last_count = 0;
  for (std::size_t bytes = 0; bytes <= content.size(); ++bytes) {
    disk.restore({{name, content.substr(0, bytes)}});
    const Entries kept = recover();
    ASSERT_TRUE(is_prefix(kept, entries));
    ASSERT_LE(kept.size() - std::exchange(last_count, kept.size()), 1U);
  }
  EXPECT_EQ(last_count, entries.size());
}

TEST_F(Storage, APowerCutWhileOverwritingLeavesTheOldLogOrTheNewButNoMixture) {
  const Entries old_log = make_entries(2, 30, 2);
  Entries new_log = make_entries(2, 8, 2);
  const Entries suffix = make_entries(9, 25, 3);
  new_log.insert(new_log.end(), suffix.begin(), suffix.end());
  write_open(old_log, 200);
  const sim::DiskImage image = disk.durable_image();
  for (int round = 0; round < 2000; ++round) {
    disk.restore(image);
    TailFiles tail(folder, 200);
    tail.recover(kOrigin, list_segments(disk));
    disk.faults.calls_until_power_cut = 1 + round % 50;
    bool finished = false;
    try {
      tail.cut({.term = 2, .index = 8});
      tail.append({.term = 2, .index = 8}, suffix);
      finished = true;
    } catch (const sim::PowerCut&) {
      finished = false;
    }
    disk.lose_power();
    const Entries kept = recover();
    ASSERT_GE(kept.size(), finished ? new_log.size() : 7U);
    ASSERT_TRUE(is_prefix(kept, new_log) || (!finished && is_prefix(kept, old_log)));
  }
}

TEST_F(Storage, EntriesWhoseSyncFailedDoNotSurviveARestart) {
  TailFiles tail(folder, 1 << 20);
  tail.cut(kOrigin);
  disk.faults.syncs_fail = true;
  EXPECT_THROW(tail.append(kOrigin, make_entries(2, 8, 1)), Error);
  disk.faults = {};
  EXPECT_THAT(recover(), testing::IsEmpty());
}

TEST_F(Storage, AHeaderWhoseSyncFailedIsWrittenAgainAfterARestart) {
  const auto file = disk.create(SegmentName{kOrigin}.text());
  file->write(0, folder.header());
  disk.faults.syncs_fail = true;
  EXPECT_THROW(file->sync(), Error);
  disk.faults = {};
  disk.settle();
  TailFiles tail(folder, 1 << 20);
  tail.recover(kOrigin, list_segments(disk));
  tail.append(kOrigin, make_entries(2, 8, 1));
  disk.lose_power();
  EXPECT_EQ(recover().size(), 7U);
}

TEST_F(Storage, EntriesThatADeadProcessFailedToSyncAreWrittenAgain) {
  write_open(make_entries(2, 4, 1));
  std::string blocks;
  for (const Entry& entry : make_entries(5, 8, 1)) put_block(blocks, *entry);
  const auto file = disk.open(SegmentName{kOrigin}.text());
  file->write(file->size(), blocks);
  disk.faults.syncs_fail = true;
  EXPECT_THROW(file->sync(), Error);
  disk.faults = {};
  disk.settle();
  EXPECT_EQ(recover().size(), 7U);
  disk.lose_power();
  EXPECT_EQ(recover().size(), 7U);
}

TEST(Store, AWriteInProgressDoesNotVouchForEntriesThatReplacedItsOwn) {
  sim::World world(1);
  sim::Machine& machine = world.machine("a");
  machine.boot([](Env&) { return Handle(); });
  const Config config;
  std::vector<Position> stored;
  Store store(machine, config, [&] { stored.push_back(store.stored()); });
  for (const Entry& entry : make_entries(2, 9, 2)) store.put(entry);
  store.flush();
  for (const Entry& entry : make_entries(5, 12, 3)) store.put(entry);
  world.run_for(1s);
  EXPECT_THAT(stored, testing::ElementsAre(Position{2, 4}, Position{3, 12}));
}

}  // namespace
}  // namespace comove::log
