#pragma once

#include <string>
#include <string_view>

#include "catalog/catalog.hpp"

namespace comove {

/// The entry that holds a log's ArchiveState. A site's log has its own.
inline constexpr std::string_view kArchiveKey = "archive/state";

/// Writes `state`, unless the entry is no longer as in `catalog`.
inline wire::CatalogChange change_of_archive(const Catalog& catalog, const std::string& state) {
  const wire::CatalogEntry* former = catalog.find(kArchiveKey);
  wire::CatalogChange change;
  wire::CatalogChange::Condition& condition = *change.add_conditions();
  condition.set_key(std::string(kArchiveKey));
  condition.set_revision(former != nullptr ? former->revision() : 0);
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(std::string(kArchiveKey));
  entry.set_value(state);
  return change;
}

}  // namespace comove
