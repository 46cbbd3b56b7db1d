#include "runtime/backlog_watch.hpp"

#include <gtest/gtest.h>

#include "unit/correlator/clog_link.hpp"

namespace comove {
namespace {

/// A link that takes `bytes_per_s`, and is sent 30 a second once it has had a catch-up of 1,000.
/// Returns the second in which its peer was found slow, or 0.
int found_slow(std::size_t bytes_per_s) {
  test::ClogLink link;
  BacklogWatch watch(20);
  wire::Message snapshot;
  snapshot.mutable_farm()->mutable_stripe_update()->mutable_flips()->resize(1000);
  watch.catch_up(link, wire::encode(snapshot));
  link.backlog = 1000;
  for (int second = 1; second < 200; ++second) {
    link.backlog -= std::min(link.backlog, bytes_per_s);
    for (int view = 0; view < 3; ++view, link.backlog += 10) {
      if (!watch.keeps_up(link, Instant{} + second * 1s + view * 10ms)) return second;
    }
  }
  return 0;
}

TEST(BacklogWatch, LetsAPeerCatchUpIfItsLinkCarriesTheSteadyLoad) { EXPECT_EQ(found_slow(40), 0); }

TEST(BacklogWatch, FindsAPeerSlowThatFallsFurtherBehind) {
  EXPECT_EQ(found_slow(0), 2);
  EXPECT_GT(found_slow(25), 2);
}

}  // namespace
}  // namespace comove
