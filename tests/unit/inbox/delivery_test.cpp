#include <gtest/gtest.h>

#include "risk/delivery/firing.hpp"

namespace comove::risk {
namespace {

TEST(AnEndedAlert, IsResolvedInThePastAndAgainForAWhile) {
  const Catalog catalog;
  const UnixNanos start = to_version(1'700'000'000);
  wire::Alert alert;
  alert.set_id(start.time_since_epoch() / 1us);
  alert.set_rule("gone");
  Firing firing;
  firing.add(alert, start + Firing::kLeastLife);
  std::vector<UnixNanos> ends;
  for (UnixNanos now = start; now < start + 1h; now += Firing::kRepeatPeriod) {
    const Firing::Round round = firing.due(catalog, now, 10);
    for (const Notice& notice : round.notices) {
      EXPECT_EQ(notice.ends_at > now, now < start + Firing::kLeastLife);
      if (notice.ends_at <= now) ends.push_back(notice.ends_at);
    }
    firing.pass(round, now);
  }
  EXPECT_GT(ends.size(), 4min / Firing::kRepeatPeriod);
  EXPECT_EQ(ends, std::vector(ends.size(), start + Firing::kLeastLife - Firing::kBackdating));
  EXPECT_TRUE(firing.empty());
}

TEST(AWebhooksPosts, HaveTheSameIdOnlyWithTheSameAlerts) {
  const auto id_of = [](const std::vector<std::uint64_t>& ids, UnixNanos now) {
    std::vector<wire::Alert> alerts(ids.size());
    for (std::size_t at = 0; at < ids.size(); ++at) alerts[at].set_id(ids[at]);
    return webhook_post({}, alerts, "cluster", now).headers.at(0);
  };
  EXPECT_EQ(id_of({1, 2, 4}, {}), id_of({1, 2, 4}, to_version(60)));
  EXPECT_NE(id_of({1, 2, 4}, {}), id_of({1, 3, 4}, {}));
}

}  // namespace
}  // namespace comove::risk
