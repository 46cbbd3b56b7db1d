#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "comove/risk.pb.h"

namespace comove::risk {

/// A POST of JSON.
struct Post {
  std::string url;
  std::string body;
  /// Each is "name: value".
  std::vector<std::string> headers;
};

/// What gives a webhook these alerts, signed as Standard Webhooks says. The same alerts always have
/// the same `webhook-id`.
Post webhook_post(const wire::Destination& destination, std::span<const wire::Alert> alerts,
                  std::string_view cluster, UnixNanos now);

/// The key that a webhook's secret stands for. Throws Error if it only looks like an encoded one.
std::string signing_key(std::string_view secret);

/// An alert, and when Alertmanager is to take it for resolved unless it hears of it again.
struct Notice {
  const wire::Alert* alert = nullptr;
  UnixNanos ends_at;
};

Post alertmanager_post(const wire::Destination& destination, std::span<const Notice> notices,
                       std::string_view cluster);

struct Reply {
  /// Empty if the post was taken.
  std::string error;
  /// It asks for no post before this has passed.
  Duration retry_after{};
  /// It asks for fewer posts, for smaller ones, or for none again.
  bool is_overloaded = false;
  bool is_too_large = false;
  bool is_gone = false;
};

/// Blocks until the post has been answered, or has failed.
using Transport = std::function<Reply(const Post&, const std::stop_token&)>;

/// The real Transport. Each thread keeps its connection.
Reply send_by_http(const Post& post, const std::stop_token& stop);

}  // namespace comove::risk
