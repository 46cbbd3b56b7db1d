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

}  // namespace
}  // namespace comove
