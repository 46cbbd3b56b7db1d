// A gateway's bounds on its readers, which must not catch those that do no wrong.
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

TEST(Queries, ThatAreAnsweredAtOnceGiveTheirPlacesBack) {
  Rig rig(1);
  Producer& producer = rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(4s);
  producer.end();
  rig.world.run_for(3s);
  const std::int64_t newest = watcher.results.back().version();
  for (std::size_t i = 0; i < 4 * ReadService::kMaxQueries; ++i) {
    const auto found = rig.query<wire::Result>([&](Archive& archive, auto each, auto done) {
      return archive.newest_result("default", to_version(newest), each, done);
    });
    ASSERT_TRUE(found) << "query " << i;
    EXPECT_EQ(found->at(0).version(), newest);
  }
}

}  // namespace
}  // namespace comove
