#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace comove {

/// Databento's list of what each `instrument_id` stood for on each UTC day. An id may be another
/// instrument's on the next day.
class Symbology {
 public:
  static constexpr std::string_view kFileName = "symbology.csv";

  /// Reads the file that Input calls `name` in `input`. Null if there is none.
  static std::shared_ptr<const Symbology> load(const std::filesystem::path& input,
                                               const std::string& name);

  /// Throws Error if the id is not listed for that day.
  std::string_view symbol(std::string_view id, UnixNanos time) const;

 private:
  /// By the day's number and the id.
  absl::flat_hash_map<std::pair<std::int64_t, std::string>, std::string> symbols_;
};

}  // namespace comove
