#include "feeding/topic_cursor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <sstream>

namespace comove::feeding {
namespace {

namespace json = boost::json;

std::string to_string(const TopicCursor::Point& point) {
  return fmt::format("{} {} {} {} {}", point.position.next, point.position.last,
                     point.position.checksum, point.place, point.lead_in);
}

std::istream& operator>>(std::istream& words, TopicCursor::Point& point) {
  return words >> point.position.next >> point.position.last >> point.position.checksum >>
         point.place >> point.lead_in;
}

bool read_numbers(const std::string& text, TopicCursor& cursor) {
  std::istringstream words{text};
  kafka::Position& position = cursor.read.position;
  const auto spaces = std::ranges::count(text, ' ');
  if (spaces > 1) {
    std::int64_t after_ns = 0;
    words >> cursor.read >> cursor.through >> cursor.settled >> after_ns;
    cursor.after = to_time(after_ns);
  } else {
    words >> position.next;
    if (spaces == 1 && words >> position.checksum && position.next > 0) {
      position.last = position.next - 1;
      cursor.shape = JsonShape{.fields = {"ts", "symbol", "bid", "ask"}};
    }
    cursor.settled = cursor.read;
  }
  return words && words.eof() && position.next >= 0;
}

/// A member that it does not know is from a later release.
bool read_notes(std::string_view text, TopicCursor& cursor) try {
  const json::value notes = json::parse(text);
  for (const auto& [name, value] : notes.as_object()) {
    if (name == "untried") {
      cursor.is_untried = value.as_bool();
    } else if (name == "shape") {
      cursor.shape = {json::value_to<std::string>(value.at(0)),
                      json::value_to<std::vector<std::string>>(value.at(1)),
                      json::value_to<std::vector<std::string>>(value.at(2))};
    } else {
      return false;
    }
  }
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace

std::string to_string(const TopicCursor& cursor) {
  json::object notes;
  if (cursor.is_untried) notes["untried"] = true;
  if (cursor.shape) {
    notes["shape"] = json::array{cursor.shape->body, json::value_from(cursor.shape->fields),
                                 json::value_from(cursor.shape->where)};
  }
  return fmt::format("{} {} {} {}{}", to_string(cursor.read), cursor.through,
                     to_string(cursor.settled), count(cursor.after),
                     notes.empty() ? "" : " " + json::serialize(notes));
}

std::optional<TopicCursor> parse_topic_cursor(const std::string& text) {
  TopicCursor cursor;
  const std::size_t notes = text.find(" {");
  if (!read_numbers(text.substr(0, notes), cursor)) return {};
  if (notes != text.npos && !read_notes(text.substr(notes), cursor)) return {};
  return cursor;
}

}  // namespace comove::feeding
