#include "log/storage/key_index.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.hpp"

namespace comove::log {
namespace {

constexpr Index kEntries = 10;

/// Some lack the stream, and some have lost their summary.
std::vector<SealedSegment> draw_segments(Random& random) {
  std::vector<SealedSegment> segments;
  std::int64_t key = 0;
  for (Index after = 1; segments.size() < 8; after += kEntries) {
    SealedSegment& segment = segments.emplace_back();
    segment.name = {{1, after}, Position{1, after + kEntries}};
    if (random.chance(0.25)) continue;
    segment.summary.emplace();
    if (random.chance(0.3)) continue;
    auto& range = *segment.summary->add_streams();
    range.set_name("stream");
    range.set_first_key(key += 2 + random.below(3));
    range.set_last_key(key += random.below(3));
  }
  return segments;
}

/// The segment's own keys overlap those wanted or, if they are unknown, no other rules that out.
bool may_hold(const SealedSegment& segment, const std::vector<SealedSegment>& all,
              const Selection& wanted) {
  for (const SealedSegment& other : all) {
    if (!other.summary || other.summary->streams().empty()) continue;
    const auto& keys = other.summary->streams(0);
    if (other.name == segment.name) {
      return keys.first_key() <= wanted.last_key && keys.last_key() >= wanted.first_key;
    }
    if (other.last() < segment.last() ? keys.last_key() >= wanted.last_key
                                      : keys.first_key() <= wanted.first_key) {
      return false;
    }
  }
  return !segment.summary;
}

TEST(KeyIndex, FindsWhatAScanOfEverySegmentFinds) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::vector<SealedSegment> segments = draw_segments(random);
    KeyIndex index;
    for (const std::size_t i : {4, 5, 3, 7, 0, 6, 2, 1}) index.add(segments[i]);
    const auto gone = segments.begin() + random.below(segments.size());
    index.remove(*gone);
    segments.erase(gone);

    Selection wanted{.first = random.below(90), .stream = "stream"};
    wanted.first_key = random.below(25);
    wanted.last_key = wanted.first_key + random.below(8);
    const auto found = std::ranges::find_if(segments, [&](const SealedSegment& segment) {
      return segment.last() >= wanted.first && may_hold(segment, segments, wanted);
    });
    ASSERT_EQ(index.seek(wanted), found == segments.end()
                                      ? std::nullopt
                                      : std::optional(std::max(wanted.first, found->first())))
        << "round " << round;
  }
}

}  // namespace
}  // namespace comove::log
