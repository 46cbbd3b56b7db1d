#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/time.hpp"
#include "comove/result.pb.h"

/// The JSON messages that screens receive. Each is one object on one line, without the newline.
namespace comove::screen {

/// No version in a request or a message may be later than the year 2100. The sum of two such times
/// still fits in 64 bits of nanoseconds.
inline constexpr std::int64_t kMaxVersion = 4'102'444'800;

/// A result older than this is late.
inline constexpr Duration kLateAfter = 2s;

/// With no new version for a step and this long, a publisher or a screen is stale.
inline constexpr Duration kStaleMargin = 1s;

/// A publisher that has sent a screen nothing for this long sends a heartbeat. It is longer than
/// the usual step, so that heartbeats do not get in the way of results.
inline constexpr Duration kHeartbeatPeriod = 1500ms;

/// A result message is its head followed by its body. The head is short and differs from one
/// screen to the next; the body is encoded once for all. Readers in a hurry may rely on the order:
/// "type", "version", "late" and "age_ms" come first, and "groups" last.
std::string result_head(Version version, Duration age);
std::string result_body(const wire::Result& result);

/// A whole result message with an age of 0, as a replay prints it.
std::string result_json(const wire::Result& result);

/// A result that was looked up. It has "history": true in place of "late" and "age_ms".
std::string history_json(const wire::Result& result);

/// Both ends are included.
std::string skipped_json(Version from, Version to, std::string_view reason);

/// `last` is 0 if there has been no version.
std::string stale_json(Version last, std::string_view reason);

inline constexpr std::string_view kHeartbeatJson = R"({"type":"heartbeat"})";

/// The heartbeat that answers a probe: cluster time is at most `latest`.
std::string probe_answer_json(UnixNanos latest);

/// `text` as a JSON string.
std::string json_string(std::string_view text);

/// A JSON array of what `encode` makes of each item.
template <typename Items, typename Encode>
std::string json_array(const Items& items, Encode encode) {
  std::string out = "[";
  for (const auto& item : items) {
    out += out.size() > 1 ? "," : "";
    out += encode(item);
  }
  return out + "]";
}

/// `value` rounded to `decimals`, in its shortest form. JSON has no NaN or infinity: they are null.
std::string rounded(double value, int decimals);

}  // namespace comove::screen
