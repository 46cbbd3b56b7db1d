#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <string>
#include <vector>

#include "files/read/batch.hpp"

namespace comove {

/// Finds a table whose folders keep several series of one symbol apart, as market=spot and
/// market=future do. No one file can show that.
class MixedFolders {
 public:
  /// `symbols` has the input's number for the symbol of each of the batch's listings.
  void add(const Layout& layout, const Batch& batch, std::span<const SymbolId> symbols);

  /// Throws Error if two such folders have ticks of one symbol for the same time.
  void check(std::span<const std::string> symbols) const;

 private:
  struct Span {
    UnixNanos first = UnixNanos::max();
    UnixNanos last = UnixNanos::min();
  };

  /// By Layout::unread_folders.
  std::map<std::vector<Partition>, absl::flat_hash_map<SymbolId, Span>> spans_;
  std::map<std::vector<Partition>, std::string> first_files_;
};

}  // namespace comove
