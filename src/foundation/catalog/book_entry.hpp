// How a book's entry leads back to its earlier revisions.
#pragma once

#include <string>
#include <string_view>

#include "catalog/key_kinds.hpp"
#include "comove/catalog.pb.h"
#include "comove/risk.pb.h"

namespace comove::risk {

inline const std::string kBookPrefix = prefix_of(KeyKind::kBook);

/// The change that replaces the book with that key has the former entry attached under this one.
std::string replaced_key(std::string_view key);

/// Makes `book` the revision after the one in `former`, which `change` then keeps in the log.
void link_to(const wire::CatalogEntry& former, wire::Book& book, wire::CatalogChange& change);

/// It tells a book from an earlier or later one of its name. `book` is the entry's value.
inline std::uint64_t created_in(const wire::CatalogEntry& entry, const wire::Book& book) {
  return book.created_in() != 0 ? book.created_in() : entry.revision();
}

}  // namespace comove::risk
