#include "roles/gateway/sites/handover.hpp"

#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using Claims = SealBench;

TEST_F(Claims, ARunThatMayBeOneOfTwinsIsClaimedOnceItHasQuotes) {
  const auto claimed_run = [&](const std::string& line) {
    wire::SiteLine claim;
    describe_claim(ledger, *ledger.find_line(line), claim);
    return claim.twin_run();
  };
  wire::Record of_format_3;
  of_format_3.set_format(3);
  of_format_3.mutable_run()->set_line("old");
  of_format_3.mutable_run()->set_run(77);
  ledger.apply(of_format_3);
  EXPECT_EQ(claimed_run("old"), 0U);
  open("new");
  for (const char* line : {"old", "new"}) quote(line, -1s);
  EXPECT_EQ(claimed_run("old"), 77U);
  EXPECT_EQ(claimed_run("new"), 0U);
}

}  // namespace
}  // namespace comove
