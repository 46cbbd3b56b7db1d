#include "risk/books/holds.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "catalog/book_entry.hpp"
#include "catalog/list_view.hpp"
#include "catalog/trades.hpp"

namespace comove::risk {
namespace {

/// Time for a client to hear that it was overtaken, and to send the largest book again.
constexpr Duration kHoldTime = 3s;
/// No book's id starts so.
const std::string kClaimPrefix = kHoldPrefix + "*";

bool is_in_force(const wire::CatalogEntry* entry, UnixNanos now) {
  return entry != nullptr && std::chrono::abs(now - to_time(entry->written_ns())) < kHoldTime;
}

/// What stands for a book in a claim's value.
std::string mark_of(const std::string& id) {
  return fmt::format("{:x},", static_cast<std::uint32_t>(lists::stable_hash(id)));
}

void write(std::string key, std::string value, UnixNanos now, wire::CatalogChange& change) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(std::move(key));
  entry.set_value(std::move(value));
  entry.set_expires_ns(count(now + kHoldTime));
}

void remove(const wire::CatalogEntry& entry, wire::CatalogChange& change) {
  wire::CatalogEntry& removal = *change.add_writes();
  removal.set_key(entry.key());
  removal.set_removed(true);
}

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
  return is_in_force(entry, now_) ? entry : nullptr;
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
  write(kHoldPrefix + id, holder_, now_, change);
}

void Holds::release(const std::string& id, wire::CatalogChange& change) const {
  const wire::CatalogEntry* entry = catalog_.find(kHoldPrefix + id);
  if (entry != nullptr && entry->value() == holder_) remove(*entry, change);
}

void claim_books(const std::string& holder, const wire::Trades& batch, const Catalog& catalog,
                 UnixNanos now, wire::CatalogChange& change) {
  // To renew it would let through those that wait.
  if (is_in_force(catalog.find(kClaimPrefix + holder), now)) return;
  std::string marks;
  for (const wire::Trades::OfBook& own : batch.books()) marks += mark_of(own.book());
  write(kClaimPrefix + holder, std::move(marks), now, change);
}

void release_claim(const std::string& holder, const Catalog& catalog, wire::CatalogChange& change) {
  if (const wire::CatalogEntry* claim = catalog.find(kClaimPrefix + holder)) remove(*claim, change);
}

bool is_claimed(const std::string& id, std::uint64_t came_in, const Catalog& catalog,
                UnixNanos now) {
  // One that holds the book has waited already, and the batch waits for it.
  const wire::CatalogEntry* hold = catalog.find(kHoldPrefix + id);
  if (is_in_force(hold, now) && hold->value().starts_with(kBookPrefix)) return false;
  return std::ranges::any_of(catalog.starting_with(kClaimPrefix), [&](const auto& each) {
    const wire::CatalogEntry& claim = each.second;
    return claim.revision() <= came_in && is_in_force(&claim, now) &&
           claim.value().find(mark_of(id)) != std::string::npos;
  });
}

}  // namespace comove::risk
