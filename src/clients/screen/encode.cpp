#include "screen/encode.hpp"

#include <fmt/compile.h>

#include "screen/json.hpp"

namespace comove::screen {

std::string result_head(Version version, Duration age) {
  return fmt::format(FMT_COMPILE(R"({{"type":"result","version":{},"late":{},"age_ms":{},)"),
                     count(version), age > kLateAfter,
                     std::chrono::ceil<std::chrono::milliseconds>(age).count());
}

std::string skipped_json(Version from, Version to, std::string_view reason) {
  return compact(
      {{"type", "skipped"}, {"from", count(from)}, {"to", count(to)}, {"reason", reason}});
}

std::string graphs_not_kept_json(Version until) {
  return compact({{"type", "graph"}, {"version", count(until)}, {"not_kept", true}});
}

std::string stale_json(Version last, std::string_view reason) {
  return compact({{"type", "stale"}, {"last_version", count(last)}, {"reason", reason}});
}

std::string move_json(std::span<const std::string> addresses) {
  return compact({{"type", "move"}, {"to", array_of(addresses)}});
}

std::string probe_answer_json(UnixNanos latest) {
  const auto millis = std::chrono::ceil<std::chrono::milliseconds>(latest.time_since_epoch());
  return compact({{"type", "heartbeat"}, {"time_ms", millis.count()}});
}

}  // namespace comove::screen
