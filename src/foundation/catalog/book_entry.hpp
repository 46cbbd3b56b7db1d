// How a book's entry leads back to its earlier revisions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "catalog/key_kinds.hpp"
#include "comove/catalog.pb.h"
#include "comove/risk.pb.h"

namespace comove::risk {

inline const std::string kBookPrefix = prefix_of(KeyKind::kBook);

/// An entry holds so many changed positions, in so many bytes. With more, the whole book is
/// attached anew.
inline constexpr std::size_t kMostChanges = 32;
inline constexpr std::size_t kMostChangedBytes = 640;

/// In `shared_after`, from format 8: the share begins with this entry.
inline constexpr std::int64_t kWithThisEntry = INT64_MAX;

/// Puts dates in the place of kWithThisEntry. `book` has the shares of that entry.
void settle_shares(const wire::CatalogEntry& entry, wire::Book& book);

/// Of the share in that place. It is 0 if that came with the book, or release 0.7.0 stored it.
inline std::int64_t date_of_share(const wire::Book& book, int place) {
  return place < book.shared_after_size() ? book.shared_after(place) : 0;
}

/// How many bytes folds can add to an entry with this value, unless its positions are lost.
std::size_t room_to_grow(const std::string& value);

/// The change that replaces the book with that key has the former entry attached under this one.
std::string replaced_key(std::string_view key);

/// Makes `book` the entry after `former`, which `change` then keeps in the log, with the trades in
/// `past`. It stands for the book as the last of those left it, so later trades still count.
void link_to(const wire::CatalogEntry& former, wire::Book& book, wire::CatalogChange& change,
             wire::FormerBook past = {});

/// The last change of the catalog that an entry has taken in, and the version sealed before that.
/// `book` is the entry's value.
inline std::uint64_t revision_of(const wire::CatalogEntry& entry, const wire::Book& book) {
  return book.through() != 0 ? book.through() : entry.revision();
}
inline std::int64_t sealed_of(const wire::CatalogEntry& entry, const wire::Book& book) {
  return book.through() != 0 ? book.sealed() : entry.sealed();
}

/// It tells a book from an earlier or later one of its name.
inline std::uint64_t created_in(const wire::CatalogEntry& entry, const wire::Book& book) {
  return book.created_in() != 0 ? book.created_in() : entry.revision();
}

}  // namespace comove::risk
