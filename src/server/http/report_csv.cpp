#include "http/report_csv.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "documents/spreadsheet.hpp"
#include "screen/json.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;

/// A spreadsheet's cell holds 32,767 characters, and the rest would start a row of its own.
constexpr std::size_t kLongestList = 30'000;

/// Each is a cell, ready to be written.
struct Row {
  std::string_view section;
  std::string time, kind, book, gain, value, group, size, correlation, usual_correlation, names,
      rule, view, state, ended, text;
};

constexpr std::string_view kHeader =
    "\xEF\xBB\xBFsection,time,kind,book,gain,value,group,size,correlation,usual_correlation,names,"
    "rule,view,state,ended,text\r\n";

void add(const Row& row, std::string& out) {
  out += fmt::format("{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}\r\n", row.section, row.time,
                     row.kind, row.book, row.gain, row.value, row.group, row.size, row.correlation,
                     row.usual_correlation, row.names, row.rule, row.view, row.state, row.ended,
                     row.text);
}

std::string cell(const json::value& thing, std::string_view field) {
  const json::value* value = thing.as_object().if_contains(field);
  if (value == nullptr || value->is_null()) return "";
  return value->is_string() ? documents::text_cell(value->get_string()) : screen::compact(*value);
}

std::string time_cell(const json::value& thing, std::string_view field) {
  const json::value* value = thing.as_object().if_contains(field);
  if (value == nullptr || value->is_null()) return "";
  return fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(value->as_int64())));
}

/// Of a list of symbols, or of things that have one.
std::string names_cell(const json::value& thing, std::string_view field) {
  const json::value* list = thing.as_object().if_contains(field);
  if (list == nullptr || list->as_array().empty()) return "";
  std::string text;
  for (const json::value& each : list->get_array()) {
    if (!text.empty()) text += ", ";
    if (text.size() > kLongestList) return documents::text_cell(text + "...");
    text += std::string_view{(each.is_object() ? each.at("symbol") : each).as_string()};
  }
  return documents::text_cell(text);
}

Row alert_row(const json::value& alert) {
  const bool is_loss = alert.at("kind") == "pnl";
  return {.section = "alert",
          .time = time_cell(alert, "version"),
          .kind = cell(alert, "kind"),
          .book = cell(alert, "book"),
          .gain = is_loss ? cell(alert, "value") : "",
          .value = cell(alert, is_loss ? "deviations" : "value"),
          .group = cell(alert, "group"),
          .size = cell(alert, "size"),
          .names = names_cell(alert, "members"),
          .rule = cell(alert, "rule"),
          .view = cell(alert, "view"),
          .state = cell(alert, "state"),
          .ended = time_cell(alert, "ended"),
          .text = cell(alert, "text")};
}

Row book_row(const json::value& book, const json::value& report) {
  Row row{.section = "book",
          .time = time_cell(report, "to"),
          .book = cell(book, "id"),
          .gain = cell(book, "gain"),
          .value = cell(book, "gross"),
          .names = names_cell(book, "names")};
  if (const json::array& groups = book.at("groups").as_array(); !groups.empty()) {
    row.group = cell(groups.front(), "id");
    row.size = cell(groups.front(), "size");
    row.view = cell(report, "view");
  }
  return row;
}

Row group_row(const json::value& group, const json::value& report) {
  return {.section = "group",
          .time = time_cell(report, "version"),
          .value = cell(group, "return_bp"),
          .group = cell(group, "id"),
          .size = std::to_string(group.at("members").as_array().size()),
          .correlation = cell(group, "mean_correlation"),
          .usual_correlation = cell(group, "usual_correlation"),
          .names = names_cell(group, "members"),
          .view = cell(report, "view")};
}

Row event_row(const json::value& event, const json::value& report) {
  return {.section = "event",
          .time = time_cell(event, "version"),
          .kind = cell(event, "kind"),
          .group = cell(event, "id"),
          .size = cell(event, event.at("size") == 0 ? "size_before" : "size"),
          .names = names_cell(event, "sample"),
          .view = cell(report, "view")};
}

}  // namespace

std::string report_csv(const json::value& report) {
  const auto part = [&](std::string_view name) -> const json::array& {
    return report.at(name).as_array();
  };
  std::string out{kHeader};
  for (const json::value& note : part("notes")) {
    add({.section = "note", .text = documents::text_cell(note.as_string())}, out);
  }
  for (const json::value& alert : part("alerts")) add(alert_row(alert), out);
  for (const json::value& book : part("books")) add(book_row(book, report), out);
  for (const json::value& group : part("groups")) add(group_row(group, report), out);
  for (const json::value& event : part("events")) add(event_row(event, report), out);
  return out;
}

}  // namespace comove::http
