#include "catalog/trades.hpp"

#include <utility>

#include "base/symbol_key.hpp"
#include "catalog/book_entry.hpp"
#include "wire/parts.hpp"

namespace comove::risk {
namespace {

/// A change that has missed more trades than this is late, whatever they are.
constexpr std::size_t kMostUnseenBytes = 4 << 20;

bool is_written_after(const Catalog& catalog, const std::string& key, std::uint64_t revision) {
  const wire::CatalogEntry* entry = catalog.find(key);
  return entry != nullptr && entry->revision() > revision;
}

/// Calls `visit(id, bytes)` for each wire::Trades::OfBook of an encoded batch.
void for_each_book(std::string_view batch, const auto& visit) {
  while (const auto part = wire::take_part(batch, wire::Trades::kBooksFieldNumber)) {
    const std::string_view id = wire::part_of(*part, wire::Trades::OfBook::kBookFieldNumber);
    visit(absl::string_view{id.data(), id.size()}, *part);
  }
}

wire::Trades::OfBook parse_book(std::string_view bytes) {
  wire::Trades::OfBook trades;
  trades.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  return trades;
}

bool has_book_that_was_changed(std::string_view batch, const Catalog& catalog, std::uint64_t seen) {
  const bool has_new_fence = catalog.changed_in(KeyKind::kFence) > seen;
  if (!has_new_fence && catalog.changed_in(KeyKind::kBook) <= seen) return false;
  bool has = false;
  for_each_book(batch, [&](absl::string_view name, std::string_view /*bytes*/) {
    const std::string id{name};
    has = has || is_restated_after(catalog, id, seen) ||
          (has_new_fence && is_written_after(catalog, kHoldPrefix + id, seen));
  });
  return has;
}

/// It decodes only the trades in books that the batch has in common with an unseen one.
bool meets_unseen_trades(std::string_view batch, const Catalog& catalog, std::uint64_t seen) {
  const auto unseen_batches = catalog.trades_after(seen);
  if (unseen_batches.empty()) return false;
  absl::flat_hash_map<absl::string_view, Traded> unseen;
  for_each_book(batch, [&](absl::string_view id, auto /*bytes*/) { unseen.try_emplace(id); });
  if (unseen.empty()) return false;
  std::size_t unseen_bytes = 0;
  bool has_common_book = false;
  for (const auto& [key, entry] : unseen_batches) {
    unseen_bytes += entry.value().size();
    if (unseen_bytes > kMostUnseenBytes) return true;
    for_each_book(entry.value(), [&](absl::string_view id, std::string_view bytes) {
      const auto book = unseen.find(id);
      has_common_book |= book != unseen.end();
      if (book != unseen.end()) book->second.add(parse_book(bytes).positions());
    });
  }
  if (!has_common_book) return false;
  bool meets = false;
  for_each_book(batch, [&](absl::string_view id, std::string_view bytes) {
    const Traded& others = unseen.at(id);
    if (others.bytes() == 0) return;
    const wire::Trades::OfBook own = parse_book(bytes);
    meets |= others.has_any_of(own.positions()) || (own.has_room() && others.bytes() > own.room());
  });
  return meets;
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
  if (entry == nullptr) return true;
  if (catalog.changed_in(KeyKind::kFence) > revision &&
      is_written_after(catalog, kRestatedPrefix + id, revision)) {
    return true;
  }
  if (entry->revision() <= revision) return false;
  // A fold of earlier trades sets nothing.
  wire::Book book;
  book.ParseFromString(entry->value());
  return revision_of(*entry, book) > revision;
}

bool has_late_trades(const wire::CatalogChange& change, const Catalog& catalog) {
  return std::ranges::any_of(change.writes(), [&](const wire::CatalogEntry& entry) {
    return entry.key().starts_with(kTradesPrefix) &&
           (has_book_that_was_changed(entry.value(), catalog, change.seen()) ||
            meets_unseen_trades(entry.value(), catalog, change.seen()));
  });
}

}  // namespace comove::risk
