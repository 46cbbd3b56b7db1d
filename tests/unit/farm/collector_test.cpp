#include "farm/collector.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "graph/edge_set.hpp"
#include "sim/world/world.hpp"
#include "unit/groups/graphs.hpp"

namespace comove::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

class CollectorTest : public ::testing::Test {
 protected:
  static constexpr Duration kPatience = 30ms;

  CollectorTest() {
    machine.boot([](Env&) { return std::make_shared<int>(); });
    world.run_for(1ms);
  }

  /// Opens a round for reporters "a" and "b", on a graph whose cliques are 0-3 and 4-6.
  void open(std::int64_t version) {
    Graph graph(8);
    plant(graph, range(0, 4));
    plant(graph, range(4, 7));
    wire::GraphUpdate update;
    update.set_version(version);
    update.set_instruments(graph.size());
    update.set_groups(2);
    update.set_min_size(3);
    update.add_parts()->set_flips(encode_edges(graph));
    copy.apply(update);
    tally.reset();
    collector.open(copy, {"a", "b"}, machine.now() + kPatience);
  }

  void report(const std::string& name, std::int64_t version, const Groups& cliques = {}) {
    wire::Cliques message = pack_cliques("default", to_version(version), cliques);
    message.set_searchers(5);
    collector.take(name, message);
  }

  bool closes_within(Duration limit) {
    return world.run_until([&] { return tally.has_value(); }, limit);
  }

  sim::World world{1};
  sim::Machine& machine = world.machine("relay");
  GraphCopy copy{1};
  std::optional<Tally> tally;
  Collector collector{machine, [this] { tally = collector.close(); }};
};

TEST_F(CollectorTest, ClosesOnceAllAreHeardAndCountsEachOnce) {
  report("a", 1, {range(0, 4)});
  open(1);
  report("a", 1);
  EXPECT_FALSE(closes_within(5ms));
  report("b", 1, {range(4, 7)});
  ASSERT_TRUE(closes_within(1ms));
  EXPECT_EQ(tally->searchers, 10);
  EXPECT_THAT(tally->cliques, UnorderedElementsAre(range(0, 4), range(4, 7)));
}

TEST_F(CollectorTest, DropsFalseAndOutdatedCliques) {
  open(2);
  report("a", 1, {range(0, 4)});
  report("a", 2, {range(0, 5), range(4, 7), {0, 1, 60'000}});
  report("b", 2);
  ASSERT_TRUE(closes_within(1ms));
  EXPECT_THAT(tally->cliques, ElementsAre(range(4, 7)));
}

TEST_F(CollectorTest, RefusesMalformedReports) {
  open(1);
  EXPECT_THROW(report("a", 1, {{0, 1, 4'000'000'000}}), Error);
  EXPECT_THROW(report("a", 1, Groups(1000, range(0, 4))), Error);
}

TEST_F(CollectorTest, WaitsForAStalledReporterUntilTheDeadlineOrUntilItLeaves) {
  open(1);
  report("a", 1);
  EXPECT_FALSE(closes_within(kPatience - 1ms));
  ASSERT_TRUE(closes_within(2ms));
  EXPECT_EQ(tally->searchers, 5);

  open(2);
  report("a", 2);
  report("b", 1);
  EXPECT_FALSE(closes_within(5ms));
  collector.forget("b");
  ASSERT_TRUE(closes_within(1ms));
  EXPECT_EQ(tally->searchers, 5);
}

TEST(Cliques, LeaveOutWhatDoesNotFit) {
  const Groups groups{range(0, 50), range(100, 300), {7, 500, 65'000}};
  EXPECT_EQ(unpack_cliques(pack_cliques("default", Version{}, groups)), groups);
  EXPECT_THAT(unpack_cliques(pack_cliques("default", Version{}, groups, 100)),
              ElementsAre(groups[0], groups[2]));
}

}  // namespace
}  // namespace comove::testing
