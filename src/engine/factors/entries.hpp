#pragma once

#include <string>

#include "comove/catalog.pb.h"
#include "factors/table.hpp"

/// The catalog's two tables of factors. See spec/residuals.md.
namespace comove::factors {

inline const std::string kPrefix = "factors/";
/// An operator writes it, and it goes before the other.
inline const std::string kOwnKey = "factors/own";
/// The leader writes it empty while one is wanted, and removes it otherwise. The publishers
/// replace it each day.
inline const std::string kFittedKey = "factors/fitted";

/// The table in an entry, parsed once for each revision.
class ParsedEntry {
 public:
  /// Takes the entry as it is now, or null. Returns whether that is another than the last.
  bool follow(const wire::CatalogEntry* entry);

  /// Null without an entry. A malformed one gives a table without symbols.
  const TablePtr& table() const { return table_; }

 private:
  std::uint64_t revision_ = 0;
  std::int64_t written_ns_ = 0;
  TablePtr table_;
};

}  // namespace comove::factors
