// The scrub checks the medium, and not the system's copy of it in memory.
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

using Scrub = Keeping;

TEST_F(Scrub, DamageBeneathTheCacheIsRepaired) {
  start(3, [](Config& config) { config.retention.unmarked.max_bytes = 20'000; });
  rest();
  for (const std::string& name : {cluster->sealed_segments(0).back(), std::string("vote"),
                                  cluster->history_files(0).front(), std::string("checkpoint")}) {
    SCOPED_TRACE(name);
    cluster->disk(0).flip_bit_beneath_cache(name, content(0, name).size() / 2 * 8);
    const std::string damaged = content(0, name);
    run_for(20s);
    EXPECT_NE(content(0, name), damaged);
    EXPECT_EQ(cluster->status(0).damaged_segments, 0U);
  }
}

}  // namespace
}  // namespace comove::log
