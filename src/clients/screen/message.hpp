#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace comove::screen {

/// A client drops a connection that brings a longer message.
inline constexpr std::size_t kMaxMessageBytes = 16 << 20;

/// What a client needs to know of a message to order it and judge its age.
struct Message {
  enum class Type { kResult, kSkipped, kStale, kHeartbeat };

  Type type = Type::kHeartbeat;
  /// The versions that a result or a skip covers. A stale message has its last version in both.
  Version from;
  Version to;
  Duration age{};
  bool late = false;
  /// A result's body (see result_body), unparsed. It points into the decoded text.
  std::string_view body;
  std::string reason;
  /// Set in the answer to a probe.
  std::optional<UnixNanos> time;
};

std::string_view to_string(Message::Type type);

/// Reads no more of a result than its head. An unknown type reads as a heartbeat, so that
/// publishers can add types. Throws Error if the text is malformed.
Message decode(std::string_view text);

std::string encode(const Message& message);

}  // namespace comove::screen
