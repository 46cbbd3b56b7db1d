#pragma once

#include <string>
#include <vector>

namespace comove {

/// What the first quote of a stream of JSON has settled. A reader that starts later in the stream
/// needs it to read the same fields.
struct JsonShape {
  /// As JsonBody::path().
  std::string body;
  /// The paths of its fields that have a usual name for a time, a symbol, a price or a venue.
  std::vector<std::string> fields;
  /// As ReadOptions::where. With other conditions the messages may be of another kind, so the shape
  /// holds only if the first quote fits it.
  std::vector<std::string> where;

  bool operator==(const JsonShape&) const = default;
};

}  // namespace comove
