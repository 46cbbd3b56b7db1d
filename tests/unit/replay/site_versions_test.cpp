#include "replay/site_versions.hpp"

#include <gtest/gtest.h>

namespace comove {
namespace {

TEST(SiteVersions, AQuoteWhosePartIsNoLongerRecordedHasNoVersion) {
  wire::SitePart part;
  part.set_number(2);
  part.set_version(20);
  part.set_closes(true);
  SiteVersions versions;
  versions.add(part, to_version(25), {"A"});
  EXPECT_EQ(versions.find(to_version(20), 1, {}, "A"), to_version(25));
  EXPECT_EQ(versions.find(to_version(19), 0, {}, "A"), std::nullopt);
}

TEST(SiteVersions, AnArrivalThatIsDatedAfterItsPartCountsUnlessTheSiteWasRestored) {
  const auto version_after = [](Duration previous) {
    SiteVersions versions;
    wire::SitePart part;
    part.set_closes(true);
    part.set_version(20);
    part.set_number(Duration{20s}.count());
    versions.add(part, to_version(20), {"A"});
    part.set_version(30);
    part.set_number(Duration{30s}.count());
    part.set_previous(previous.count());
    versions.add(part, to_version(30), {"A"});
    return versions.find(to_version(20), Duration{19s}.count(), to_version(22), "A");
  };
  EXPECT_EQ(version_after(20s), to_version(20));
  EXPECT_EQ(version_after(19s), std::nullopt);
}

}  // namespace
}  // namespace comove
