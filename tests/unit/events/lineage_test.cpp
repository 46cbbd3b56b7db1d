#include "events/lineage.hpp"

#include <gtest/gtest.h>

namespace comove::events {
namespace {

std::pair<std::int64_t, Gap::Cause> gap(const Lineage& lineage, std::int64_t from) {
  const Gap found = lineage.gap_from(to_version(from), 1s);
  return {count(found.to), found.cause};
}

TEST(Lineage, CallsANightNoQuotesAlsoBeforeTheOldestResultThatIsKept) {
  const Lineage lineage{to_version(900), to_version(899), {{to_version(100), to_version(900)}}};
  EXPECT_EQ(gap(lineage, 90), std::pair(100L, Gap::Cause::kNotKept));
  EXPECT_EQ(gap(lineage, 101), std::pair(899L, Gap::Cause::kNoQuotes));
}

TEST(Lineage, DoesNotSayThatVersionZeroHadAResult) {
  const Lineage first{to_version(100), Version{}, {{Version{}, to_version(99)}}};
  EXPECT_EQ(gap(first, 0), std::pair(99L, Gap::Cause::kNoQuotes));
}

}  // namespace
}  // namespace comove::events
