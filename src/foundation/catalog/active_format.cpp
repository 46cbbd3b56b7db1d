#include "catalog/active_format.hpp"

#include <string>

#include "wire/format.hpp"

namespace comove {

std::uint32_t active_format(const Catalog& catalog) {
  const wire::CatalogEntry* entry = catalog.find(kFormatKey);
  return entry != nullptr ? std::stoul(entry->value()) : wire::kFirstActiveFormat;
}

}  // namespace comove
