// A book's revisions, and the changes to the catalog that make them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/book_entry.hpp"
#include "catalog/trades.hpp"
#include "exposure/return_history.hpp"
#include "users/rights.hpp"
#include "wire/format.hpp"

namespace comove::risk {

/// Before format 8 a leader may let late trades through. So batches then depend on this entry,
/// which is written as any book is dropped or shared otherwise.
inline const std::string kBookAccessKey = prefix_of(KeyKind::kFence) + "book-access";

/// Other names for instruments.
class Aliases {
 public:
  void add(std::string_view alias, std::string_view symbol);
  /// The instrument that a user means by this name, and its symbol_key().
  std::string_view symbol_of(std::string_view name) const;
  std::uint64_t key_of(std::string_view name) const;
  /// The aliases of that symbol.
  std::span<const std::string> of(std::string_view symbol) const;
  /// Whether another name means the same instrument.
  bool has_synonym(std::string_view name) const {
    return symbol_of(name) != name || !of(name).empty();
  }

 private:
  /// By the alias's key.
  absl::flat_hash_map<std::uint64_t, std::string> symbols_;
  /// By the symbol's key.
  absl::flat_hash_map<std::uint64_t, std::vector<std::string>> aliases_;
};

/// By symbol. 0 stands for no position.
using Values = std::map<std::string, double, std::less<>>;

/// Under the instruments' own symbols. Throws Error if two of the names mean one instrument.
Values by_symbol(const Values& given, const Aliases& aliases);
wire::Positions pack(const Values& values);

/// Calls `visit(spelling, value)` for all that these trades or changes set. The last call counts.
///
/// A book keeps a position for each spelling, and those of one instrument add up. So no position
/// changes because an alias does. Whoever sets an instrument ends its other spellings.
void for_each_spelling(const wire::Positions& positions, const Aliases& aliases,
                       const auto& visit) {
  if (!positions.is_by_spelling()) {
    for_each_position(positions, [&](std::string_view symbol, double /*value*/) {
      for (const std::string& alias : aliases.of(symbol)) visit(alias, 0.0);
    });
  }
  for_each_position(positions, visit);
}

/// Has trades under the instruments' own symbols say which other spellings of `held` they end.
void spell_out(wire::Positions& trades, const Positions& held);

/// What the catalog has, or had, of one revision.
struct BookHead {
  explicit BookHead(wire::CatalogEntry stored);

  std::string_view id() const { return std::string_view(entry.key()).substr(kBookPrefix.size()); }
  const users::Thing& thing() const { return thing_; }
  /// Not another that has had its name.
  bool is_same_book(const BookHead& other) const {
    return created_in(entry, book) == created_in(other.entry, other.book);
  }
  /// Whether the book was made before any later version was shown.
  bool existed_at(Version version) const;
  /// For one who may read it: no version up to this is theirs. Before format 8 a share could be
  /// dated too early, which Books::readable_after() makes good.
  Version counts_after(const users::Caller& who) const;

  wire::CatalogEntry entry;
  wire::Book book;
  /// The catalog's revision that last changed the book, and the version that was sealed before it.
  /// Trades move these, and leave the entry as it is.
  std::uint64_t revision;
  std::int64_t sealed;

 private:
  users::Thing thing_;
};
using HeadPtr = std::shared_ptr<const BookHead>;
using BasePtr = std::shared_ptr<const wire::Positions>;

/// Null unless these bytes are the head's attachment.
BasePtr base_of(const BookHead& head, const std::string& attachment);

/// New values for some of a book's positions, which apply after `sealed`.
struct Trade {
  std::uint64_t revision = 0;
  std::int64_t sealed = 0;
  BasePtr positions;
};
/// Oldest first.
using Trades = std::span<const Trade>;

/// One revision with its positions, whose symbols it keeps.
struct Revision {
  /// `base` is the head's attachment.
  Revision(HeadPtr of, const wire::Positions& base, const Aliases& aliases);
  /// The positions of `before`, with the trades made.
  Revision(HeadPtr of, const Revision& before, Trades trades, const Aliases& aliases);
  Revision(Revision&&) = default;

  /// As bytes_of().
  std::size_t bytes() const { return symbols_.size() + (1 + sizeof(double)) * positions.size(); }

  HeadPtr head;
  Positions positions;

 private:
  /// `changes` are in the order in which they were made.
  void set(const Positions& before, Positions changes);

  std::vector<char> symbols_;
};
using RevisionPtr = std::shared_ptr<const Revision>;

/// A revision that is yet to be made. Its entry has only a key and a value.
struct Draft {
  RevisionPtr revision;
  /// It holds on the condition that the book has not changed meanwhile.
  wire::CatalogChange change;
};

/// Makes the change void if the book has any trade after these, which follow its entry.
void require_untraded(const BookHead& head, Trades trades, wire::CatalogChange& change);

/// The revision of the book `id` that follows `former`, which is null for a new book, and the
/// `trades` since. It has the positions of `kept`, which is null or else the book after those, with
/// those `given` in their place. `shown` is the newest version that screens have. Throws Error as
/// by_symbol() does.
Draft draft_revision(std::string_view id, const users::Thing& thing, const BookHead* former,
                     const Revision* kept, const Values& given, const Aliases& aliases,
                     Version shown = {}, Trades trades = {}, std::uint32_t format = wire::kFormat8);

/// The change by which a book's entry takes in its next trades. `after` is the book after them, or
/// null if its positions are lost. Later trades do not void it.
wire::CatalogChange fold(const BookHead& head, Trades trades, const Revision* after,
                         const Aliases& aliases, std::uint32_t format);

/// The revision to look at next for the one that applied at `version`. Null if it is `head` itself.
const wire::Book::Earlier* step_back(const BookHead& head, Version version);

}  // namespace comove::risk
