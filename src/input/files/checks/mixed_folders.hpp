#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <limits>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "files/read/batch.hpp"

namespace comove {

inline constexpr std::string_view kFolderOrName =
    "give --symbol-column with the folder's key, or --symbol-pattern for the files' names";

/// Finds a table whose folders keep several series of one symbol apart, as market=spot and
/// market=future do. No one file can show that. A folder with no key stands for a file's name.
class MixedFolders {
 public:
  /// `symbols` has the input's number for the symbol of each of the batch's listings.
  void add(const Layout& layout, const Batch& batch, std::span<const SymbolId> symbols);

  /// Throws Error if two such folders have ticks of one symbol for the same time. Venues may,
  /// unless their prices lie apart.
  void check(std::span<const std::string> symbols) const;

 private:
  struct Span {
    UnixNanos first = UnixNanos::max();
    UnixNanos last = UnixNanos::min();
    std::int64_t low = std::numeric_limits<std::int64_t>::max();
    std::int64_t high = 0;

    void add(const Span& other);
    bool lies_apart_from(const Span& other) const;
  };

  /// By Layout::unread_folders.
  std::map<std::vector<Partition>, absl::flat_hash_map<SymbolId, Span>> spans_;
  std::map<std::vector<Partition>, std::string> first_files_;
  /// Some file has bids and asks, which venues would have to be joined for, and no venue's column.
  bool lacks_venues_ = false;
};

}  // namespace comove
