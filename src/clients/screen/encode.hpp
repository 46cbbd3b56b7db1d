#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "wire/timeliness.hpp"

/// What publishers and screens share: the stream's limits, and the messages that either may make.
/// Each message is one JSON object on one line, without the newline.
namespace comove::screen {

/// No version in a request or a message may be later than the year 2100. The sum of two such times
/// still fits in 64 bits of nanoseconds.
inline constexpr std::int64_t kMaxVersion = 4'102'444'800;

using wire::kLateAfter;
using wire::kStaleMargin;

/// A publisher that has sent a screen nothing for this long sends a heartbeat. It is longer than
/// the usual step, so that heartbeats do not get in the way of results.
inline constexpr Duration kHeartbeatPeriod = 1500ms;

/// A result message is its head followed by its body. The head is short and differs from one
/// screen to the next; the body is encoded once for all. Readers in a hurry may rely
/// on the order: "type", "version", "late" and "age_ms" come first, and "groups" last.
std::string result_head(Version version, Duration age);

/// Both ends are included.
std::string skipped_json(Version from, Version to, std::string_view reason);

/// The graphs that a screen awaits, up to and including this version's, will not come.
std::string graphs_not_kept_json(Version until);

/// `last` is 0 if there has been no version.
std::string stale_json(Version last, std::string_view reason);

inline constexpr std::string_view kHeartbeatJson = R"({"type":"heartbeat"})";

/// Any text asks for the time. This one also says that the screen takes `move` messages.
inline constexpr std::string_view kProbe = "time, moves";

/// The connection should move to the first of these publishers that suits the screen.
std::string move_json(std::span<const std::string> addresses);

/// The heartbeat that answers a probe: cluster time is at most `latest`.
std::string probe_answer_json(UnixNanos latest);

}  // namespace comove::screen
