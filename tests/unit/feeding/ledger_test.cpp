#include "feeding/ledger.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace comove::feeding {
namespace {

using testing::HasSubstr;

constexpr UnixNanos kDue = to_version(1'800'000'000);

TEST(Ledger, LatencyIsFromWhenDueAndWeighedByQuotes) {
  Ledger ledger;
  ledger.add_sent(1'000, std::nullopt);
  ledger.add_sent(98, kDue);
  ledger.add_sent(2, kDue + 1ms);
  ledger.add_acked(1'099, kDue + 3ms);
  ledger.add_acked(1'100, kDue + 41ms);
  EXPECT_EQ(ledger.to_json(),
            R"({"acked": 1100, "shift_s": 0, "sent": 1100, "refused": 0, "live": 100, )"
            R"("ack_p50_ms": 3, "ack_p90_ms": 3, "ack_p99_ms": 40, "ack_p999_ms": 40, )"
            R"("ack_max_ms": 40})");
}

TEST(Ledger, WhatWasRefusedOrNeverAnsweredIsNotAcknowledged) {
  Ledger ledger;
  ledger.add_sent(90, kDue);
  ledger.add_sent(10, kDue);
  ledger.add_refused(5);
  ledger.add_acked(90, kDue + 2ms);
  EXPECT_THAT(ledger.to_json(), HasSubstr(R"("acked": 85,)"));
  EXPECT_THAT(ledger.to_json(), HasSubstr(R"("ack_p90_ms": 2, "ack_p99_ms": null)"));
}

}  // namespace
}  // namespace comove::feeding
