#include "risk/book.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "view/digest.hpp"

namespace comove::risk {
namespace {

/// An entry holds this many changed positions. With more, the whole book is attached anew.
constexpr std::size_t kMostChanges = 32;

void for_each_position(const wire::Positions& positions, const auto& visit) {
  std::string_view rest = positions.symbols();
  for (const double value : positions.values()) {
    const std::string_view symbol = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(symbol.size() + 1, rest.size()));
    visit(symbol, value);
  }
}

Values by_symbol(const Values& given, const Aliases& aliases) {
  Values values;
  for (const auto& [name, value] : given) {
    if (!values.emplace(aliases.symbol_of(name), value).second) {
      throw Error("{} is given twice, under two names; give its net position once",
                  aliases.symbol_of(name));
    }
  }
  return values;
}

/// A stored name may have become an alias since.
void add_missing(const wire::Positions& positions, const Aliases& aliases, Values& values) {
  Values stored;
  for_each_position(positions, [&](std::string_view name, double value) {
    stored[std::string{aliases.symbol_of(name)}] += value;
  });
  values.merge(stored);
}

wire::Positions pack(const Values& values) {
  wire::Positions packed;
  for (const auto& [symbol, value] : values) {
    packed.mutable_symbols()->append(symbol).push_back('\n');
    packed.add_values(value);
  }
  return packed;
}

/// Visits those of the base that still stand, and then the changed ones.
void for_each_held(const wire::Positions& base, const wire::Positions& changes,
                   const Aliases& aliases, const auto& visit) {
  absl::flat_hash_set<std::string_view> changed;
  for_each_position(
      changes, [&](std::string_view symbol, double) { changed.insert(aliases.symbol_of(symbol)); });
  for_each_position(base, [&](std::string_view symbol, double value) {
    if (!changed.contains(aliases.symbol_of(symbol))) visit(symbol, value);
  });
  for_each_position(changes, [&](std::string_view symbol, double value) {
    if (value != 0) visit(symbol, value);
  });
}

std::uint64_t hash_of(std::string_view id, std::string_view attachment) {
  return lists::stable_hash(attachment, lists::stable_hash(id));
}

}  // namespace

void Aliases::add(std::string_view alias, std::string_view symbol) {
  symbols_[symbol_key(alias)] = symbol;
}

std::string_view Aliases::symbol_of(std::string_view name) const {
  const auto found = symbols_.empty() ? symbols_.end() : symbols_.find(symbol_key(name));
  return found != symbols_.end() ? found->second : name;
}

std::uint64_t Aliases::key_of(std::string_view name) const { return symbol_key(symbol_of(name)); }

BookHead::BookHead(wire::CatalogEntry stored) : entry(std::move(stored)) {
  book.ParseFromString(entry.value());
}

users::Thing BookHead::thing() const {
  return {users::Thing::Kind::kBook, book.owner(), {book.shares().begin(), book.shares().end()}};
}

bool BookHead::existed_at(Version version) const {
  if (book.made_at() != 0) return book.made_at() <= count(version);
  return (book.earlier().empty() ? entry.sealed() : book.earlier(0).sealed()) <= count(version);
}

BasePtr base_of(const BookHead& head, const std::string& attachment) {
  const auto base = std::make_shared<wire::Positions>();
  const bool fits = hash_of(head.id(), attachment) == head.book.base();
  return fits && base->ParseFromString(attachment) ? base : nullptr;
}

Revision::Revision(HeadPtr of, BasePtr attachment, const Aliases& aliases)
    : head(std::move(of)), base(std::move(attachment)) {
  positions.reserve(head->book.size());
  for_each_held(*base, head->book.changes(), aliases, [&](std::string_view symbol, double value) {
    positions.push_back({aliases.key_of(symbol), value, symbol});
  });
  std::ranges::sort(positions, {}, [](const Position& it) { return std::tie(it.key, it.symbol); });
}

Draft draft_revision(std::string_view id, const users::Thing& thing, const BookHead* former,
                     const Revision* kept, const Values& given, const Aliases& aliases,
                     Version shown) {
  Values values = by_symbol(given, aliases);
  Draft draft;
  wire::CatalogEntry entry;
  entry.set_key(kBookPrefix + std::string(id));
  wire::CatalogChange::Condition& unchanged = *draft.change.add_conditions();
  unchanged.set_key(entry.key());
  wire::Book book;
  book.set_owner(thing.owner);
  book.set_made_at(count(shown));
  book.mutable_shares()->Add(thing.shares.begin(), thing.shares.end());
  if (former != nullptr) {
    unchanged.set_revision(former->entry.revision());
    link_to(former->entry, book, draft.change);
  }

  BasePtr base;
  std::string attachment;
  if (kept != nullptr) add_missing(kept->head->book.changes(), aliases, values);
  if (kept != nullptr && values.size() <= kMostChanges) {
    base = kept->base;
    book.set_base(kept->head->book.base());
    *book.mutable_changes() = pack(values);
  } else {
    if (kept != nullptr) add_missing(*kept->base, aliases, values);
    std::erase_if(values, [](const auto& each) { return each.second == 0; });
    base = std::make_shared<const wire::Positions>(pack(values));
    attachment = base->SerializeAsString();
    if (!values.empty()) book.set_base(hash_of(id, attachment));
  }
  for_each_held(*base, book.changes(), aliases,
                [&](auto, double) { book.set_size(book.size() + 1); });
  entry.set_value(book.SerializeAsString());
  (*draft.change.add_writes() = entry).set_attachment(std::move(attachment));
  draft.revision =
      std::make_shared<Revision>(std::make_shared<BookHead>(std::move(entry)), base, aliases);
  return draft;
}

const wire::Book::Earlier* step_back(const BookHead& head, Version version) {
  const auto& earlier = head.book.earlier();
  if (head.entry.sealed() < count(version) || earlier.empty()) return nullptr;
  const auto too_late = [&](const auto& each) { return each.sealed() >= count(version); };
  return &*std::find_if(earlier.begin(), earlier.end() - 1, too_late);
}

}  // namespace comove::risk
