#pragma once

#include <boost/json/object.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace comove::screen {

/// A client drops a connection that brings a longer message.
inline constexpr std::size_t kMaxMessageBytes = 16 << 20;

/// What a client needs to know of a message to order it and judge its age.
struct Message {
  enum class Type { kResult, kSkipped, kStale, kHeartbeat, kGraph };

  Type type = Type::kHeartbeat;
  /// The versions that a result or a skip covers. A stale message has its last version in both,
  /// and a `graph` message its own.
  Version from;
  Version to;
  Duration age{};
  bool late = false;
  /// A result whose `edges` and `digest` follow in a `graph` message.
  bool graph_pending = false;
  /// A `graph` message which says that there will be none.
  bool graph_missing = false;
  /// One that a Merger makes, with no text, once its publishers have passed over that graph.
  bool not_kept = false;
  /// A result's text up to its list of groups, and from there on. They point into what was decoded.
  /// A `graph` message is all head.
  std::string_view head;
  std::string_view groups;
  /// What `head` points into, if the message has had to outlive what was decoded.
  std::shared_ptr<const std::string> kept_head;
  /// Equal wherever the groups are. Set by a LeanReader.
  std::uint64_t groups_hash = 0;
  /// The version that a lean result's groups were sent as edits of.
  std::optional<Version> base;
  /// The view that a result or a `settings` message names.
  std::string view;
  /// The step that either names, or 0.
  std::chrono::seconds step{};
  std::string reason;
  /// Set in the answer to a probe.
  std::optional<UnixNanos> time;
  /// The publishers that a `move` message names.
  std::vector<std::string> move_to;
};

std::string_view to_string(Message::Type type);

/// Does not read a result's groups, which are most of it. Any type but those above reads as a
/// heartbeat, so that publishers can add types. Throws Error if the text is malformed.
Message decode(std::string_view text);

/// The fields of a result or a `graph` message as the publisher sent them, but for groups and base.
boost::json::object head_of(const Message& message);

/// A result gets the message's `late` and `age`.
std::string encode(const Message& message);

}  // namespace comove::screen
