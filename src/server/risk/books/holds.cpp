#include "risk/books/holds.hpp"

#include <algorithm>
#include <utility>

#include "catalog/book_entry.hpp"
#include "catalog/trades.hpp"

namespace comove::risk {
namespace {

/// Time for a client to hear that it was overtaken, and to send the largest book again.
constexpr Duration kHoldTime = 3s;

}  // namespace

Holds::Holds(const Catalog& catalog, UnixNanos now, std::string holder, const wire::Trades& batch)
    : catalog_(catalog), now_(now), holder_(std::move(holder)) {
  for (const wire::Trades::OfBook& own : batch.books()) {
    const wire::CatalogEntry* hold = hold_on(own.book());
    if (hold != nullptr && hold->value() == holder_) since_ = std::min(since_, hold->revision());
  }
}

const wire::CatalogEntry* Holds::hold_on(const std::string& id) const {
  const wire::CatalogEntry* entry = catalog_.find(kHoldPrefix + id);
  const bool is_in_force =
      entry != nullptr && std::chrono::abs(now_ - to_time(entry->written_ns())) < kHoldTime;
  return is_in_force ? entry : nullptr;
}

bool Holds::must_wait_for(const std::string& id) const {
  const wire::CatalogEntry* hold = hold_on(id);
  return hold != nullptr && hold->value() != holder_ &&
         (hold->value().starts_with(kBookPrefix) || hold->revision() < since_);
}

void Holds::take(const std::string& id, wire::CatalogChange& change) const {
  if (!holder_.starts_with(kBookPrefix)) {
    // To renew it would lose its place.
    const wire::CatalogEntry* hold = hold_on(id);
    if (must_wait_for(id) || (hold != nullptr && hold->value() == holder_)) return;
    catalog_.require_unchanged(change, kHoldPrefix + id);
  }
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(kHoldPrefix + id);
  entry.set_value(holder_);
  entry.set_expires_ns(count(now_ + kHoldTime));
}

void Holds::release(const std::string& id, wire::CatalogChange& change) const {
  const wire::CatalogEntry* entry = catalog_.find(kHoldPrefix + id);
  if (entry == nullptr || entry->value() != holder_) return;
  wire::CatalogEntry& removal = *change.add_writes();
  removal.set_key(entry->key());
  removal.set_removed(true);
}

}  // namespace comove::risk
