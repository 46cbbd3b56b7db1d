#include "screen/message.hpp"

#include <array>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/value.hpp>

#include "base/error.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

/// A head is parsed on the stack, unless it needs more than this.
constexpr std::size_t kUsualHeadMemory = 8192;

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

/// A handler for Boost's parser that stops it where a result's list of groups opens.
struct GroupsFinder {
  using Error = json::error_code;
  using Text = json::string_view;
  // NOLINTBEGIN(readability-identifier-naming): Boost names these.
  static constexpr std::size_t max_object_size = kMaxMessageBytes;
  static constexpr std::size_t max_array_size = kMaxMessageBytes;
  static constexpr std::size_t max_key_size = kMaxMessageBytes;
  static constexpr std::size_t max_string_size = kMaxMessageBytes;
  // NOLINTEND(readability-identifier-naming)

  bool on_key(Text key, std::size_t size, Error& /*error*/) {
    at_groups = depth == 1 && size == key.size() && key == "groups";
    return true;
  }
  bool on_array_begin(Error& error) {
    found = at_groups;
    if (found) error = json::error::incomplete;
    return !found;
  }
  bool on_object_begin(Error& /*error*/) { return ++depth > 0; }
  bool on_object_end(std::size_t /*size*/, Error& /*error*/) { return --depth >= 0; }

  static bool on_document_begin(Error&) { return true; }
  static bool on_document_end(Error&) { return true; }
  static bool on_array_end(std::size_t, Error&) { return true; }
  static bool on_key_part(Text, std::size_t, Error&) { return true; }
  static bool on_string_part(Text, std::size_t, Error&) { return true; }
  static bool on_string(Text, std::size_t, Error&) { return true; }
  static bool on_number_part(Text, Error&) { return true; }
  static bool on_int64(std::int64_t, Text, Error&) { return true; }
  static bool on_uint64(std::uint64_t, Text, Error&) { return true; }
  static bool on_double(double, Text, Error&) { return true; }
  static bool on_bool(bool, Error&) { return true; }
  static bool on_null(Error&) { return true; }
  static bool on_comment_part(Text, Error&) { return true; }
  static bool on_comment(Text, Error&) { return true; }

  int depth = 0;
  bool at_groups = false;
  bool found = false;
};

/// The text from the list of groups on, or nothing if the message has none.
std::string_view groups_in(std::string_view text) {
  json::basic_parser<GroupsFinder> parser{json::parse_options{}};
  json::error_code ignored;  // What is malformed is reported when the fields are read.
  const std::size_t read = parser.write_some(false, text.data(), text.size(), ignored);
  return text.substr(parser.handler().found ? read : text.size());
}

/// The fields of a result's head, with null for its groups.
json::value parse_head(std::string_view head, json::storage_ptr memory = {}) {
  return json::parse(std::string{head}.append("null}"), std::move(memory));
}

std::chrono::seconds step_in(const json::object& fields) {
  const json::value* step = fields.if_contains("step");
  return std::chrono::seconds{step != nullptr ? step->to_number<std::uint32_t>() : 0};
}

Message decode_result(const json::object& fields, std::string_view head, std::string_view groups) {
  if (groups.empty()) throw Error("a result has no groups");
  const Version version = version_in(fields, "version");
  return {.type = Message::Type::kResult,
          .from = version,
          .to = version,
          .age = millis_in(fields, "age_ms"),
          .late = fields.at("late").as_bool(),
          .graph_pending = fields.contains("graph_pending"),
          .head = head,
          .groups = groups,
          .base = fields.contains("base") ? version_in(fields, "base") : std::optional<Version>{},
          .view = fields.at("view").as_string().c_str(),
          .step = step_in(fields)};
}

Message decode_notice(const json::object& fields, std::string_view text) {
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
  } else if (type == "graph") {
    message.type = Message::Type::kGraph;
    message.from = message.to = version_in(fields, "version");
    message.not_kept = fields.contains("not_kept");
    message.graph_missing = message.not_kept || fields.contains("graph_missing");
    message.head = text;
  } else if (type == "settings") {
    message.view = fields.at("view").as_string();
    message.step = step_in(fields);
  } else if (type == "move") {
    for (const json::value& place : fields.at("to").as_array()) {
      message.move_to.emplace_back(place.as_string());
    }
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
    case Message::Type::kGraph:
      return "graph";
    case Message::Type::kHeartbeat:
      break;
  }
  return "heartbeat";
}

Message decode(std::string_view text) try {
  const std::string_view groups = groups_in(text);
  const std::string_view head = text.substr(0, text.size() - groups.size());
  std::array<unsigned char, kUsualHeadMemory> stack;
  json::monotonic_resource memory{stack.data(), stack.size()};
  const json::value parsed =
      groups.empty() ? json::parse(text, &memory) : parse_head(head, &memory);
  const json::object& fields = parsed.as_object();
  return fields.at("type") == "result" ? decode_result(fields, head, groups)
                                       : decode_notice(fields, text);
} catch (const std::exception& error) {
  throw Error("malformed message from a publisher: {}", error.what());
}

json::object head_of(const Message& message) {
  if (message.type == Message::Type::kGraph) return json::parse(encode(message)).as_object();
  json::object fields = std::move(parse_head(message.head).as_object());
  fields.stable_erase("base");
  return fields;
}

std::string encode(const Message& message) {
  switch (message.type) {
    case Message::Type::kResult: {
      json::object head = head_of(message);
      head["late"] = message.age > kLateAfter;
      head["age_ms"] = std::chrono::ceil<std::chrono::milliseconds>(message.age).count();
      // The groups, unread, take the place of the null that ends the head.
      std::string text = compact(head);
      return text.erase(text.size() - std::string_view{"null}"}.size()).append(message.groups);
    }
    case Message::Type::kSkipped:
      return skipped_json(message.from, message.to, message.reason);
    case Message::Type::kStale:
      return stale_json(message.to, message.reason);
    case Message::Type::kGraph:
      return message.not_kept ? graphs_not_kept_json(message.to) : std::string{message.head};
    case Message::Type::kHeartbeat:
      break;
  }
  return message.time ? probe_answer_json(*message.time) : std::string{kHeartbeatJson};
}

}  // namespace comove::screen
