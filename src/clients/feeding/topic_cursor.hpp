#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "files/json/json_shape.hpp"
#include "kafka/partition.hpp"

namespace comove::feeding {

/// What the line of a partition stores with its quotes. Those have places from 1, in their order.
struct TopicCursor {
  /// A point between two messages, at which the reader held back no row.
  struct Point {
    kafka::Position position;
    /// That of the last quote before it.
    std::uint64_t place = 0;
    /// A reader that starts at this offset reads what follows as the first did. -1 for none.
    std::int64_t lead_in = -1;

    bool operator==(const Point&) const = default;
  };

  Point read;
  /// The last place that was sent. The messages after `read` may have given some.
  std::uint64_t through = 0;
  /// No quote before this was refused.
  Point settled;
  /// Quotes up to this time are left out, and have no places.
  UnixNanos after = UnixNanos::min();
  /// No message has given a quote yet, so the flags may be wrong.
  bool is_untried = false;
  std::optional<JsonShape> shape;

  bool operator==(const TopicCursor&) const = default;
};

/// Twelve numbers, and then the last two members in JSON if they say anything. Release 0.8.0 knows
/// only the numbers, and refuses more.
std::string to_string(const TopicCursor& cursor);

/// Also takes an offset alone, as a person gives it to `comove retire --cursor`, and the offset
/// and checksum that the relay of release 0.7.0 stored.
std::optional<TopicCursor> parse_topic_cursor(const std::string& text);

}  // namespace comove::feeding
