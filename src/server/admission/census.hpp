#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/list_view.hpp"

namespace comove::lists {

/// What views take of the judges, for one version.
struct Load {
  double time_us = 0;
  double memory_bytes = 0;

  void add(const Load& other) {
    time_us += other.time_us;
    memory_bytes += other.memory_bytes;
  }
  Load times(double factor) const { return {time_us * factor, memory_bytes * factor}; }
  Load or_more(const Load& other) const {
    return {std::max(time_us, other.time_us), std::max(memory_bytes, other.memory_bytes)};
  }
  bool is_within(const Load& room) const {
    return time_us <= room.time_us && memory_bytes <= room.memory_bytes;
  }
};

/// What each of the catalog's views takes. It reads only those that have changed since it last
/// looked, which for thousands of views is a hundredth of the work.
class Census {
 public:
  struct View {
    std::string key;
    std::string owner;
    Load load;
    std::size_t bytes = 0;
    /// These two tell an entry from any other of its key, also in a restored log.
    std::uint64_t revision = 0;
    std::int64_t written_ns = 0;
  };

  /// A view inherits from the settings, so its cost is worked out from those. Empty if the entry
  /// holds no view.
  static std::optional<View> read(const wire::CatalogEntry& entry, const wire::Settings& settings);

  /// In the order of their keys, and valid until the next call.
  std::span<const View> take(const Catalog& catalog, const wire::Settings& settings);

 private:
  std::string settings_;
  std::vector<View> views_;
  std::vector<View> spare_;  ///< Kept for the sake of its memory.
};

}  // namespace comove::lists
