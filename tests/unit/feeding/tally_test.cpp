#include "feeding/tally.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>

namespace comove::feeding {
namespace {

constexpr UnixNanos kDue = to_version(1'800'000'000);

TEST(Tally, LatencyIsFromWhenDueAndWeighedByQuotes) {
  Tally tally;
  tally.add_sent(1'000, std::nullopt);
  tally.add_sent(98, kDue);
  tally.add_sent(2, kDue + 1ms);
  tally.add_acked(1'099, kDue + 3ms);
  tally.add_acked(1'100, kDue + 41ms);
  EXPECT_EQ(tally.to_json(), boost::json::parse(R"({"acked": 1100, "shift_s": 0, "sent": 1100,
    "refused": 0, "live": 100, "ack_p50_ms": 3.0, "ack_p90_ms": 3.0, "ack_p99_ms": 40.0,
    "ack_p999_ms": 40.0, "ack_max_ms": 40.0})")
                                 .as_object());
}

TEST(Tally, WhatWasRefusedOrNeverAnsweredIsNotAcknowledged) {
  Tally tally;
  tally.add_sent(90, kDue);
  tally.add_sent(10, kDue);
  tally.add_refused(5);
  tally.add_acked(90, kDue + 2ms);
  EXPECT_EQ(tally.to_json().at("acked"), 85);
  EXPECT_EQ(tally.to_json().at("ack_p90_ms"), 2.0);
  EXPECT_EQ(tally.to_json().at("ack_p99_ms"), nullptr);
}

}  // namespace
}  // namespace comove::feeding
