// A book's revisions, and the changes to the catalog that make them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/book_entry.hpp"
#include "exposure/return_history.hpp"
#include "users/rights.hpp"

namespace comove::risk {

/// Other names for instruments.
class Aliases {
 public:
  void add(std::string_view alias, std::string_view symbol);
  /// The instrument that a user means by this name, and its symbol_key().
  std::string_view symbol_of(std::string_view name) const;
  std::uint64_t key_of(std::string_view name) const;

 private:
  /// By the alias's key.
  absl::flat_hash_map<std::uint64_t, std::string> symbols_;
};

/// By symbol. 0 stands for no position.
using Values = std::map<std::string, double, std::less<>>;

/// What the catalog has, or had, of one revision.
struct BookHead {
  explicit BookHead(wire::CatalogEntry stored);

  std::string_view id() const { return std::string_view(entry.key()).substr(kBookPrefix.size()); }
  users::Thing thing() const;
  /// Whether the book was made before any later version was shown.
  bool existed_at(Version version) const;

  wire::CatalogEntry entry;
  wire::Book book;
};
using HeadPtr = std::shared_ptr<const BookHead>;
using BasePtr = std::shared_ptr<const wire::Positions>;

/// Null unless these bytes are the head's attachment.
BasePtr base_of(const BookHead& head, const std::string& attachment);

/// One revision with its positions, whose symbols point into the other two.
struct Revision {
  /// `attachment` is the head's.
  Revision(HeadPtr of, BasePtr attachment, const Aliases& aliases);

  HeadPtr head;
  BasePtr base;
  Positions positions;
};
using RevisionPtr = std::shared_ptr<const Revision>;

/// A revision that is yet to be made. Its entry has only a key and a value.
struct Draft {
  RevisionPtr revision;
  /// It holds on the condition that the book has not changed meanwhile.
  wire::CatalogChange change;
};

/// The revision of the book `id` that follows `former`, which is null for a new book. It has the
/// positions of `kept`, which is null or else `former`'s, with those `given` in their place.
/// `shown` is the newest version that screens have. Throws Error if two of those name one
/// instrument.
Draft draft_revision(std::string_view id, const users::Thing& thing, const BookHead* former,
                     const Revision* kept, const Values& given, const Aliases& aliases,
                     Version shown = {});

/// The revision to look at next for the one that applied at `version`. Null if it is `head` itself.
const wire::Book::Earlier* step_back(const BookHead& head, Version version);

}  // namespace comove::risk
