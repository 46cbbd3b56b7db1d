#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "comove/risk.pb.h"

namespace comove::risk {

/// A POST of JSON.
struct Post {
  std::string url;
  std::string body;
  /// The value of Comove-Signature, if it has one.
  std::string signature;
};

/// What gives a destination these alerts.
Post post_of(const wire::Destination& destination, std::span<const wire::Alert* const> alerts,
             std::string_view cluster, UnixNanos now);

/// Blocks until the post has been taken, and otherwise returns what went wrong.
using Transport = std::function<std::string(const Post&, const std::stop_token&)>;

/// The real Transport. Each thread keeps its connection.
std::string send_by_http(const Post& post, const std::stop_token& stop);

}  // namespace comove::risk
