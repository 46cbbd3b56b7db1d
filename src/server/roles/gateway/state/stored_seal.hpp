#pragma once

#include <string_view>

#include "base/time.hpp"

namespace comove {

/// The parts of a seal's record, still encoded. Parsing a wide market's step would hold up the loop
/// for milliseconds, and a reader that catches up asks for hundreds.
struct StoredSeal {
  /// The payload outlives this.
  explicit StoredSeal(std::string_view payload);

  std::string_view step;
  std::string_view trail;
  Version version;
  Version previous;
};

}  // namespace comove
