#include "screen/encode.hpp"

#include <boost/json/serialize.hpp>
#include <cmath>

namespace comove::screen {
namespace {

std::string group_json(const wire::Group& group) {
  return fmt::format(
      R"({{"id":{},"since":{},"members":{},"mean_correlation":{},"return_bp":{},"quiet":{}}})",
      group.id(), group.since(), json_array(group.members(), json_string),
      rounded(group.mean_correlation(), 4), rounded(group.return_bp(), 2),
      json_array(group.quiet(), json_string));
}

/// The optional fields, each with its trailing comma.
std::string extras(const wire::Result& result) {
  std::string out;
  if (!result.notice().empty()) {
    out += fmt::format(R"("notice":{},)", json_string(result.notice()));
  }
  if (result.decided_at_ns() != 0) {
    const auto since_close = [&](std::int64_t nanos) {
      return rounded(static_cast<double>(nanos) / 1e6 - static_cast<double>(result.version()) * 1e3,
                     2);
    };
    out += fmt::format(R"("stages_ms":{{"sealed":{},"graph":{},"chosen":{},"decided":{}}},)",
                       since_close(result.sealed_at_ns()), since_close(result.graph_at_ns()),
                       since_close(result.chosen_at_ns()), since_close(result.decided_at_ns()));
  }
  return out;
}

}  // namespace

std::string result_head(Version version, Duration age) {
  return fmt::format(R"({{"type":"result","version":{},"late":{},"age_ms":{},)", count(version),
                     age > kLateAfter, std::chrono::ceil<std::chrono::milliseconds>(age).count());
}

std::string result_body(const wire::Result& result) {
  return fmt::format(
      R"("view":{},"step":{},"threshold":{},"warming_up":{},"instruments":{},"edges":{},)"
      R"("digest":"{:016x}","searchers":{},"missing_lines":{},{}"groups":{}}})",
      json_string(result.view()), result.step_s(), rounded(result.threshold_e4() / 1e4, 4),
      result.warming_up(), result.instruments(), result.edges(), result.digest(),
      result.searchers(), json_array(result.missing_lines(), json_string), extras(result),
      json_array(result.groups(), group_json));
}

std::string result_json(const wire::Result& result) {
  return result_head(to_version(result.version()), 0s) + result_body(result);
}

std::string history_json(const wire::Result& result) {
  return fmt::format(R"({{"type":"result","version":{},"history":true,{})", result.version(),
                     result_body(result));
}

std::string skipped_json(Version from, Version to, std::string_view reason) {
  return fmt::format(R"({{"type":"skipped","from":{},"to":{},"reason":{}}})", count(from),
                     count(to), json_string(reason));
}

std::string stale_json(Version last, std::string_view reason) {
  return fmt::format(R"({{"type":"stale","last_version":{},"reason":{}}})", count(last),
                     json_string(reason));
}

std::string probe_answer_json(UnixNanos latest) {
  const auto millis = std::chrono::ceil<std::chrono::milliseconds>(latest.time_since_epoch());
  return fmt::format(R"({{"type":"heartbeat","time_ms":{}}})", millis.count());
}

std::string json_string(std::string_view text) {
  return boost::json::serialize(boost::json::string_view{text.data(), text.size()});
}

std::string rounded(double value, int decimals) {
  if (!std::isfinite(value)) {
    return "null";
  }
  const double scale = std::pow(10.0, decimals);
  // Adding zero turns -0 into 0.
  return fmt::format("{}", std::round(value * scale) / scale + 0.0);
}

}  // namespace comove::screen
