#include "roles/gateway/floor.hpp"

#include <algorithm>

namespace comove {

void raise_floor(wire::LineState& line, const wire::QuotesRecord& record,
                 std::span<const Quote> quotes) {
  // Earlier formats left none in their checkpoints, so their records must leave none either.
  if (!line.has_floor()) return;
  wire::Floor& floor = *line.mutable_floor();
  if (!quotes.empty()) {
    const std::int64_t newest = record.heartbeat_ns() == 0
                                    ? record.reached_ns()
                                    : count(std::ranges::max(quotes, {}, &Quote::time).time);
    floor.set_time_ns(std::max(floor.time_ns(), newest));
    floor.set_since_cursor(wire::Floor::QUOTES);
  }
  if (!record.cursor().empty()) {
    floor.set_since_cursor(wire::Floor::NOTHING);
    floor.clear_cursor_is_void();
    line.mutable_earlier_floor()->set_since_cursor(wire::Floor::NOTHING);
  }
}

wire::Floor floor_in(const wire::LineState& line) {
  if (line.has_floor()) return line.floor();
  wire::Floor floor;
  floor.set_time_ns(
      std::max({line.quoted_ns(), line.timing().newest_ns(), line.timing().leap_ns()}));
  floor.set_since_cursor(wire::Floor::UNKNOWN);
  return floor;
}

}  // namespace comove
