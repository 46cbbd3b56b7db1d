#include "screen/message.hpp"

#include <boost/json/parse.hpp>
#include <boost/json/value.hpp>

#include "base/error.hpp"
#include "screen/encode.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

std::int64_t bounded(const json::object& fields, const char* name, std::int64_t most) {
  const std::int64_t value = fields.at(name).as_int64();
  if (value < 0 || value > most) {
    throw Error("{} is out of range", name);
  }
  return value;
}

Version version_in(const json::object& fields, const char* name) {
  return to_version(bounded(fields, name, kMaxVersion));
}

Duration millis_in(const json::object& fields, const char* name) {
  return std::chrono::milliseconds{bounded(fields, name, kMaxVersion * 1000)};
}

Message decode_result(std::string_view text) {
  const std::size_t head_end = text.find(R"(,"view":)");
  if (head_end == std::string_view::npos) {
    throw Error("a result has no view");
  }
  const json::value head = json::parse(std::string{text.substr(0, head_end)} + "}");
  const json::object& fields = head.as_object();
  const Version version = version_in(fields, "version");
  return {.type = Message::Type::kResult,
          .from = version,
          .to = version,
          .age = millis_in(fields, "age_ms"),
          .late = fields.at("late").as_bool(),
          .body = text.substr(head_end + 1)};
}

Message decode_notice(const json::object& fields) {
  const json::string& type = fields.at("type").as_string();
  Message message;
  if (type == "skipped") {
    message.type = Message::Type::kSkipped;
    message.from = version_in(fields, "from");
    message.to = version_in(fields, "to");
    if (message.from > message.to) throw Error("a skip ends before it begins");
    message.reason = fields.at("reason").as_string();
  } else if (type == "stale") {
    message.type = Message::Type::kStale;
    message.from = message.to = version_in(fields, "last_version");
    message.reason = fields.at("reason").as_string();
  } else if (fields.contains("time_ms")) {
    message.time = UnixNanos{millis_in(fields, "time_ms")};
  }
  return message;
}

}  // namespace

std::string_view to_string(Message::Type type) {
  switch (type) {
    case Message::Type::kResult:
      return "result";
    case Message::Type::kSkipped:
      return "skipped";
    case Message::Type::kStale:
      return "stale";
    case Message::Type::kHeartbeat:
      break;
  }
  return "heartbeat";
}

Message decode(std::string_view text) try {
  if (text.starts_with(R"({"type":"result")")) {
    return decode_result(text);
  }
  return decode_notice(json::parse({text.data(), text.size()}).as_object());
} catch (const std::exception& error) {
  throw Error("malformed message from a publisher: {}", error.what());
}

std::string encode(const Message& message) {
  switch (message.type) {
    case Message::Type::kResult:
      return result_head(message.to, message.age).append(message.body);
    case Message::Type::kSkipped:
      return skipped_json(message.from, message.to, message.reason);
    case Message::Type::kStale:
      return stale_json(message.to, message.reason);
    case Message::Type::kHeartbeat:
      break;
  }
  return message.time ? probe_answer_json(*message.time) : std::string{kHeartbeatJson};
}

}  // namespace comove::screen
