#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// g1 is down while a gateway with a tight limit leads, and thins past its end. g3 has no limit.
TEST(LongOutage, AnExportTakesEachQuoteFromWhicheverGatewayHasIt) {
  Rig rig(1, [](Cluster& cluster) {
    cluster.settings.set_step_s(60);
    cluster.settings.set_window(2);
    cluster.tuning.election_timeout = 1500ms;
  });
  Cluster limited = rig.cluster;
  limited.tuning.retention_quote_bytes = 1;
  rig.world.machine("g2").boot([&](Env& env) {
    auto node = std::make_shared<GatewayNode>(env, limited, limited.nodes[1]);
    rig.gateways["g2"] = node;
    return node;
  });
  for (rig.world.run_for(10s); rig.leader() != "g2"; rig.world.run_for(20s)) {
    rig.world.machine(rig.leader()).pause(10s);
  }
  Producer& producer = rig.produce("a", {});
  producer.quoting = false;
  const auto quote_for = [&](int minutes) {
    for (; minutes > 0; --minutes, rig.world.run_for(1min)) producer.send(rig.world.true_time());
  };
  quote_for(15);
  rig.world.machine("g1").kill();
  quote_for(45);
  // g1 hears nothing from g3 after it has rejoined, and so cannot fill its gap.
  rig.world.network().inspector = [](const auto& from, const auto&, wire::Message& message) {
    if (from == "g3" && message.log().has_start()) message.mutable_log()->Clear();
    return true;
  };
  rig.world.machine("g1").reboot();
  rig.world.run_for(20s);

  int losses = 0;
  const auto count_exported = [&](const std::string& reader) -> std::optional<std::size_t> {
    rig.read_from(reader);
    const wire::Summary summary = rig.query<wire::Summary>([](Archive& from, auto each, auto done) {
                                       return from.summary(each, done);
                                     })
                                      .value()[0];
    const auto records = rig.query<wire::Record>([&](Archive& from, auto each, auto done) {
      return from.records(
          summary, each, done, [&](auto& start) { losses += start.is_after_loss; }, true);
    });
    if (!records) return std::nullopt;
    std::set<std::int64_t> bids;
    std::vector<Quote> quotes;
    for (const wire::Record& record : records.value()) {
      unpack_quotes(record.quotes().packed(), kMaxSymbols, quotes);
      for (const Quote& quote : quotes) bids.insert(quote.bid.nanos);
    }
    EXPECT_TRUE(bids.contains(producer.sent.front().bid.nanos));
    EXPECT_TRUE(bids.contains(producer.sent.back().bid.nanos));
    return bids.size();
  };
  EXPECT_EQ(count_exported("first"), 60U);
  EXPECT_EQ(losses, 0);
  // Without g3, nobody may say that the quotes in g1's gap are gone.
  rig.world.machine("g3").kill();
  rig.world.run_for(10s);
  EXPECT_EQ(count_exported("second"), std::nullopt);
  rig.world.machine("g3").sim_disk().restore({});
  rig.world.machine("g3").reboot();
  rig.world.run_for(20s);
  EXPECT_THAT(count_exported("third").value(), testing::AllOf(testing::Gt(25U), testing::Lt(60U)));
  EXPECT_EQ(losses, 1);
  rig.world.machine("g2").kill();
}

}  // namespace
}  // namespace comove
