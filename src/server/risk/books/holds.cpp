#include "risk/books/holds.hpp"

#include "catalog/book_entry.hpp"
#include "catalog/trades.hpp"

namespace comove::risk {
namespace {

/// Time for a client to hear that it was overtaken, and to send the largest book again.
constexpr Duration kHoldTime = 3s;

}  // namespace

void hold(const std::string& id, const std::string& holder, const Catalog& catalog, UnixNanos now,
          wire::CatalogChange& change) {
  // A change of the book itself goes before any batch.
  if (!holder.starts_with(kBookPrefix)) {
    if (is_held_against(id, holder, catalog, now)) return;
    catalog.require_unchanged(change, kHoldPrefix + id);
  }
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(kHoldPrefix + id);
  entry.set_value(holder);
  entry.set_expires_ns(count(now + kHoldTime));
}

bool is_held_against(const std::string& id, const std::string& holder, const Catalog& catalog,
                     UnixNanos now) {
  const wire::CatalogEntry* entry = catalog.find(kHoldPrefix + id);
  return entry != nullptr && entry->value() != holder &&
         std::chrono::abs(now - to_time(entry->written_ns())) < kHoldTime;
}

void release(const std::string& id, const std::string& holder, const Catalog& catalog,
             wire::CatalogChange& change) {
  const wire::CatalogEntry* entry = catalog.find(kHoldPrefix + id);
  if (entry == nullptr || entry->value() != holder) return;
  wire::CatalogEntry& removal = *change.add_writes();
  removal.set_key(entry->key());
  removal.set_removed(true);
}

}  // namespace comove::risk
