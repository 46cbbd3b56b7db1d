#include "feeding/topic_cursor.hpp"

#include <fmt/format.h>

#include <sstream>

namespace comove::feeding {
namespace {

std::string to_string(const TopicCursor::Point& point) {
  return fmt::format("{} {} {} {} {}", point.position.next, point.position.last,
                     point.position.checksum, point.place, point.lead_in);
}

std::istream& operator>>(std::istream& words, TopicCursor::Point& point) {
  return words >> point.position.next >> point.position.last >> point.position.checksum >>
         point.place >> point.lead_in;
}

}  // namespace

std::string to_string(const TopicCursor& cursor) {
  return fmt::format("{} {} {} {}", to_string(cursor.read), cursor.through,
                     to_string(cursor.settled), count(cursor.after));
}

std::optional<TopicCursor> parse_topic_cursor(const std::string& text) {
  std::istringstream words{text};
  TopicCursor cursor;
  if (text.find(' ') == std::string::npos) {
    words >> cursor.read.position.next;
    cursor.settled = cursor.read;
  } else {
    std::int64_t after_ns = 0;
    words >> cursor.read >> cursor.through >> cursor.settled >> after_ns;
    cursor.after = to_time(after_ns);
  }
  if (!words || !words.eof() || cursor.read.position.next < 0) return {};
  return cursor;
}

}  // namespace comove::feeding
