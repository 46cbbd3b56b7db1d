#include "roles/gateway/lists/stored_batch.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace comove {
namespace {

std::string sound_batch() {
  wire::ListResult result;
  result.set_view("oil@desk");
  result.set_definition(7);
  result.set_version(1'800'000'001);
  result.set_follows(1'800'000'000);
  result.set_next_group_id(300);
  result.add_gaps()->set_until(5);
  result.set_fingerprint(9);
  result.set_edit(std::string(130, 'e'));
  result.set_check(0xfeedbeef);
  wire::ListBatch rest;
  rest.set_decided_at_ns(11);
  std::string bytes;
  append_batch_of(result, bytes);
  append_batch_of(result, bytes);
  return bytes + rest.SerializeAsString();
}

void expect_alike(const StoredBatch& batch, const wire::ListBatch& parsed) {
  EXPECT_EQ(batch.decided_at_ns, parsed.decided_at_ns());
  ASSERT_EQ(batch.results.size(), parsed.results_size());
  std::string passed_on;
  for (int i = 0; const StoredBatch::Result& own : batch.results) {
    const wire::ListResult& it = parsed.results(i++);
    EXPECT_EQ(std::tuple(own.view, own.definition, own.version, own.follows, own.next_group_id,
                         own.check, own.is_edit),
              std::tuple(std::string_view(it.view()), it.definition(), it.version(), it.follows(),
                         it.next_group_id(), it.check(), !it.edit().empty()));
    own.append_message(passed_on);
  }
  wire::ListMessage message;
  ASSERT_TRUE(message.ParseFromString(passed_on));
  EXPECT_EQ(message.committed().results_size(), parsed.results_size());
}

TEST(StoredBatch, ReadsWhateverTheGeneratedParserTakesAlike) {
  const std::string sound = sound_batch();
  int taken = 0;
  int refused = 0;
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string bytes = sound;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8);
    wire::ListBatch parsed;
    const bool is_sound = parsed.ParseFromString(bytes);
    taken += is_sound ? 1 : 0;
    try {
      const StoredBatch batch(bytes);
      if (is_sound) expect_alike(batch, parsed);
    } catch (const Error&) {
      EXPECT_FALSE(is_sound) << bit;
      ++refused;
    }
  }
  EXPECT_GT(taken, 1000);
  EXPECT_GT(refused, 10);
}

}  // namespace
}  // namespace comove
