#pragma once

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "runtime/link.hpp"

namespace comove::test {

/// A link whose backlog the test sets. It notes each update's base and version.
struct ClogLink : Link {
  void set_handlers(Handlers /*handlers*/) override {}
  void send(wire::Frame frame) override {
    wire::Message message;
    ASSERT_TRUE(message.ParseFromString(frame->substr(wire::kFrameHeaderBytes)));
    const wire::StripeUpdate& update = message.farm().stripe_update();
    sent.emplace_back(update.base(), update.version());
    if (is_stuck) backlog += frame->size();
  }
  std::size_t backlog_bytes() const override { return backlog; }
  std::uint64_t received_bytes() const override { return 0; }
  void set_paused(bool /*paused*/) override {}
  void set_max_frame_bytes(std::size_t /*bytes*/) override {}
  void expect_client() override {}
  std::string peer() const override { return "clogged"; }

  std::size_t backlog = 0;
  /// What is sent adds to the backlog.
  bool is_stuck = false;
  std::vector<std::pair<int, int>> sent;
};

}  // namespace comove::test
