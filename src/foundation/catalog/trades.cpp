#include "catalog/trades.hpp"

#include <utility>

#include "base/symbol_key.hpp"
#include "catalog/book_entry.hpp"

namespace comove::risk {
namespace {

/// A change that has missed more trades than this is late, whatever they are.
constexpr std::size_t kMostUnseenBytes = 4 << 20;

bool is_written_after(const Catalog& catalog, const std::string& key, std::uint64_t revision) {
  const wire::CatalogEntry* entry = catalog.find(key);
  return entry != nullptr && entry->revision() > revision;
}

bool is_late(const wire::Trades& own, const Catalog& catalog, std::uint64_t seen) {
  TradedBooks unseen;
  for (const wire::Trades::OfBook& each : own.books()) {
    if (!unseen.try_emplace(each.book()).second) continue;
    if (is_restated_after(catalog, each.book(), seen) ||
        is_written_after(catalog, kHoldPrefix + each.book(), seen)) {
      return true;
    }
  }
  std::size_t bytes = 0;
  const auto& batches = catalog.trades();
  for (auto it = batches.lower_bound(std::pair{seen + 1, std::string()}); it != batches.end();
       ++it) {
    const std::string& value = catalog.find(it->second)->value();
    bytes += value.size();
    if (bytes > kMostUnseenBytes) return true;
    wire::Trades trades;
    trades.ParseFromString(value);
    for (const wire::Trades::OfBook& each : trades.books()) {
      const auto book = unseen.find(each.book());
      if (book != unseen.end()) book->second.add(each.positions());
    }
  }
  return std::ranges::any_of(own.books(), [&](const wire::Trades::OfBook& each) {
    const Traded& others = unseen.at(each.book());
    return others.has_any_of(each.positions()) || (each.has_room() && others.bytes() > each.room());
  });
}

}  // namespace

void Traded::add(const wire::Positions& positions) {
  for_each_position(positions, [this](auto symbol, double) { keys_.insert(symbol_key(symbol)); });
  bytes_ += bytes_of(positions);
}

bool Traded::has_any_of(const wire::Positions& positions) const {
  if (keys_.empty()) return false;
  bool has = false;
  for_each_position(positions,
                    [&](auto symbol, double) { has |= keys_.contains(symbol_key(symbol)); });
  return has;
}

bool is_restated_after(const Catalog& catalog, const std::string& id, std::uint64_t revision) {
  const wire::CatalogEntry* entry = catalog.find(kBookPrefix + id);
  if (entry == nullptr || is_written_after(catalog, kRestatedPrefix + id, revision)) return true;
  if (entry->revision() <= revision) return false;
  // A fold of earlier trades sets nothing.
  wire::Book book;
  book.ParseFromString(entry->value());
  return revision_of(*entry, book) > revision;
}

bool has_late_trades(const wire::CatalogChange& change, const Catalog& catalog) {
  return std::ranges::any_of(change.writes(), [&](const wire::CatalogEntry& entry) {
    wire::Trades own;
    return entry.key().starts_with(kTradesPrefix) && own.ParseFromString(entry.value()) &&
           own.books_size() > 0 && is_late(own, catalog, change.seen());
  });
}

}  // namespace comove::risk
