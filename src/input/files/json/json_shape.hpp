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

  bool operator==(const JsonShape&) const = default;
};

}  // namespace comove
