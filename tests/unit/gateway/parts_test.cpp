#include "wire/parts.hpp"

#include <gtest/gtest.h>

#include "comove/list_view.pb.h"

namespace comove::wire {
namespace {

constexpr int kResults = ListBatch::kResultsFieldNumber;

bool is_of_b(std::string_view result) {
  return part_of(result, ListResult::kViewFieldNumber) == "b";
}

std::string batch_of(std::initializer_list<const char*> views) {
  ListBatch batch;
  batch.set_open_from(7);
  for (const char* view : views) batch.add_results()->set_view(view);
  return batch.SerializeAsString();
}

TEST(Parts, ComeInOrderAlsoIfTheyAreEmpty) {
  const std::string batch = batch_of({"a", "", "b"});
  std::string_view rest = batch;
  for (const std::string_view view : {"a", "", "b"}) {
    EXPECT_EQ(part_of(take_part(rest, kResults).value(), ListResult::kViewFieldNumber), view);
  }
  EXPECT_FALSE(take_part(rest, kResults));
}

TEST(Parts, AreFilteredWithoutHarmToOtherFields) {
  EXPECT_EQ(filter_parts(batch_of({"a", "b", "c", "b"}), kResults, is_of_b), batch_of({"b", "b"}));
}

TEST(Parts, OfAMessageThatIsCutShortStayMalformed) {
  const std::string batch = batch_of({"a", "b", "c"});
  for (std::size_t size = 0; size < batch.size(); ++size) {
    const std::string cut = batch.substr(0, size);
    EXPECT_EQ(ListBatch().ParseFromString(filter_parts(cut, kResults, is_of_b)),
              ListBatch().ParseFromString(cut));
  }
}

}  // namespace
}  // namespace comove::wire
