#include "events/omissions.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace comove::events {
namespace {

using Cause = Gap::Cause;

void add(Omissions& omissions, std::int64_t from, std::int64_t to, Cause cause) {
  omissions.add(std::vector<Gap>{{to_version(from), to_version(to), cause}}, 10s);
}

std::string text_of(const Omissions& omissions) {
  std::string text;
  for (const Gap& gap : omissions.after({})) {
    text += fmt::format("{}-{}{} ", count(gap.from), count(gap.to),
                        gap.cause == Cause::kNoGraph ? "g" : "q");
  }
  return text;
}

TEST(Omissions, JoinsOnlyNeighboursOfOneCauseInWhateverOrderTheyCome) {
  Omissions omissions;
  add(omissions, 50, 60, Cause::kNoQuotes);
  add(omissions, 10, 20, Cause::kNoQuotes);
  add(omissions, 40, 40, Cause::kNoGraph);
  add(omissions, 30, 30, Cause::kNoGraph);
  add(omissions, 60, 70, Cause::kNoQuotes);
  add(omissions, 90, 90, Cause::kNoQuotes);
  add(omissions, 30, 40, Cause::kNoGraph);
  EXPECT_EQ(text_of(omissions), "10-20q 30-40g 50-70q 90-90q ");

  wire::Omissions listed;
  omissions.save(listed);
  Omissions restored;
  restored.add(Omissions::listed_in(listed), 10s);
  EXPECT_EQ(text_of(restored), text_of(omissions));
}

TEST(Omissions, ForgetsTheOldestBeyondItsBound) {
  Omissions omissions;
  for (std::size_t i = 1; i <= Omissions::kMaxGaps + 1; ++i) {
    add(omissions, 20 * i, 20 * i, Cause::kNoGraph);
  }
  EXPECT_EQ(omissions.after({}).size(), Omissions::kMaxGaps);
  EXPECT_EQ(count(omissions.after({}).front().from), 40);
}

}  // namespace
}  // namespace comove::events
