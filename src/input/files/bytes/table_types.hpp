#pragma once

#include <string>
#include <vector>

namespace comove {

/// What a Parquet file states, and the text of its table would only suggest.
struct TableTypes {
  /// comove wrote it.
  bool is_own = false;
  /// The headings of the floats and decimals.
  std::vector<std::string> fractional;
  /// Those of the lists and records, which the text leaves out.
  std::vector<std::string> nested;
};

}  // namespace comove
