#include "screen/text.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/value.hpp>

#include "screen/json.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

/// A list of names is cut here, which keeps a group's line within 100 columns.
constexpr std::size_t kListColumns = 48;

std::string printable(std::string_view text) {
  std::string out{text};
  std::ranges::replace_if(
      out, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; }, '?');
  return out;
}

std::string clock_time(Version version) {
  return fmt::format("{:%F %T}Z", fmt::gmtime(static_cast<std::time_t>(count(version))));
}

std::string list_names(const json::array& names, std::size_t columns = kListColumns) {
  std::string out;
  std::size_t listed = 0;
  for (; listed < names.size() && out.size() < columns; ++listed) {
    out += " " + printable(names[listed].as_string());
  }
  return listed < names.size() ? fmt::format("{} +{}", out, names.size() - listed) : out;
}

/// A residual view's group has two sides.
std::string list_members(const json::object& group) {
  const json::array& members = group.at("members").as_array();
  const json::value* const sided = group.if_contains("falling");
  if (sided == nullptr) return list_names(members);
  const json::array& falling = sided->as_array();
  json::array rising;
  const auto* next = falling.begin();
  for (const json::value& member : members) {
    next != falling.end() && *next == member ? void(++next) : rising.push_back(member);
  }
  const auto side = [](std::string_view word, const json::array& names) {
    return names.empty() ? "" : fmt::format(" {}:{}", word, list_names(names, kListColumns / 3));
  };
  return side("rising", rising) + side("falling", falling);
}

double number(const json::value& value) { return value.is_null() ? 0 : value.to_number<double>(); }

std::string_view doubt_mark(const json::object& group) {
  if (group.contains("rests_on")) return "  RESTS ON ONE STEP";
  return group.contains("warming_up") ? "  WARMING UP" : "";
}

std::string usual_text(const json::object& group) {
  const json::value* usual = group.if_contains("usual_correlation");
  return usual != nullptr ? fmt::format(" {:5.2f}", number(*usual)) : "     -";
}

std::string warnings(const Message& message, const json::object& result) {
  std::string out = message.late ? "  LATE" : "";
  if (result.at("warming_up").as_bool()) {
    out += "  WARMING UP";
  }
  if (const json::value* clamped = result.if_contains("clamped")) {
    out += fmt::format("  {} CLAMPED", number(*clamped));
  }
  if (result.contains("unaided")) {
    out += "  NO HELP FROM THE FARM";
  } else if (number(result.at("searchers")) == 0 && !result.contains("definition")) {
    out += "  NO SEARCHERS";
  }
  if (const json::value* unknown = result.if_contains("unknown_symbols")) {
    out += fmt::format("  {} UNKNOWN:{}", number(result.at("unknown_count")),
                       list_names(unknown->as_array()));
  }
  if (const json::array& missing = result.at("missing_lines").as_array(); !missing.empty()) {
    out += "  MISSING LINES:" + list_names(missing);
  }
  if (const json::value* silent = result.if_contains("silent_lines")) {
    out += silent->as_array().empty() ? "" : "  SILENT LINES:" + list_names(silent->as_array());
  }
  if (const json::value* overdue = result.if_contains("overdue_lines")) {
    out += "  OVERDUE LINES:" + list_names(overdue->as_array());
  }
  if (const json::value* late = result.if_contains("late_quotes")) {
    out += late->as_object().empty() ? "" : "  LATE QUOTES:";
    for (const auto& line : late->as_object()) {
      out += fmt::format(" {} {:.0f}", printable(line.key()), number(line.value()));
    }
  }
  if (result.contains("no_quotes")) {
    out += "  NO QUOTES";
  }
  if (const json::value* notice = result.if_contains("notice")) {
    out += "\n  " + printable(notice->as_string());
  }
  return out;
}

/// The farm does not search a list view.
std::string search_text(const json::object& result) {
  if (!result.contains("definition")) {
    return fmt::format("{} searchers", result.at("searchers").as_int64());
  }
  return fmt::format("definition {}  {}", result.at("definition").as_int64(),
                     result.at("proven").as_bool() ? "proven" : "not proven");
}

std::string result_text(const Message& message) {
  const json::value parsed = json::parse(encode(message));
  const json::object& result = parsed.as_object();
  std::string out = fmt::format(
      "{}  version {}  {}  age {:.0f} ms  {} instruments{}  {}{}\n", clock_time(message.to),
      count(message.to), printable(result.at("view").as_string()), to_millis(message.age),
      result.at("instruments").as_int64(),
      result.contains("edges") ? fmt::format("  {} edges", result.at("edges").as_int64()) : "",
      search_text(result), warnings(message, result));
  if (const json::value* events = result.if_contains("events")) {
    for (const json::value& event : events->as_array()) out += "  " + event_text(event.as_object());
  }
  const json::array& groups = result.at("groups").as_array();
  if (groups.empty()) {
    return out + "  no groups\n";
  }
  const bool has_usual = result.contains("usual_days");
  out +=
      fmt::format("      id  size  corr{}  move bp   age s  members\n", has_usual ? " usual" : "");
  for (const json::value& group : groups) {
    const json::array& members = group.at("members").as_array();
    out += fmt::format(
        "  {:6} {:5} {:5.2f}{} {:+8.1f} {:7} {}{}\n", group.at("id").as_int64(), members.size(),
        number(group.at("mean_correlation")), has_usual ? usual_text(group.as_object()) : "",
        number(group.at("return_bp")), count(message.to) - group.at("since").as_int64(),
        list_members(group.as_object()), doubt_mark(group.as_object()));
  }
  return out;
}

std::string graph_text(const Message& message) {
  const json::object graph = head_of(message);
  if (message.not_kept)
    return fmt::format("  version {} has its graph in history\n", count(message.to));
  if (message.graph_missing) return fmt::format("  version {} has no graph\n", count(message.to));
  const json::value* disputed = graph.if_contains("disputed");
  return fmt::format("  version {} has {} edges{}\n", count(message.to),
                     graph.at("edges").as_int64(),
                     disputed != nullptr ? "  DISPUTED GROUPS: " + compact(*disputed) : "");
}

}  // namespace

std::string event_text(const json::object& event) {
  const Version version = to_version(event.at("version").as_int64());
  return fmt::format(
      "EVENT {}  version {}  group {} {}: {} to {} members, such as{}\n", clock_time(version),
      count(version), event.at("id").to_number<std::uint64_t>(),
      event.at("kind") == "broke_up" ? "broke up" : printable(event.at("kind").as_string()),
      number(event.at("size_before")), number(event.at("size")),
      list_names(event.at("sample").as_array()));
}

std::string to_text(const Message& message) {
  switch (message.type) {
    case Message::Type::kResult:
      return result_text(message);
    case Message::Type::kSkipped:
      return fmt::format("SKIPPED {} to {}: {}\n", clock_time(message.from), clock_time(message.to),
                         printable(message.reason));
    case Message::Type::kStale:
      return fmt::format(
          "STALE: {}{}\n", printable(message.reason),
          message.to == Version{} ? "" : "; the last result was for " + clock_time(message.to));
    case Message::Type::kGraph:
      return graph_text(message);
    case Message::Type::kHeartbeat:
      break;
  }
  return {};
}

}  // namespace comove::screen
