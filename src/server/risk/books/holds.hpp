// A change of a book is void if a trade gets in its way. So one that is starving holds the book:
// other trades then wait until it is made, or for a few seconds. Only liveness rests on this.
#pragma once

#include <string>

#include "catalog/catalog.hpp"

namespace comove::risk {

/// `holder` is the key that the holder's request is about: the book's, or that of its stream.
void hold(const std::string& id, const std::string& holder, const Catalog& catalog, UnixNanos now,
          wire::CatalogChange& change);
bool is_held_against(const std::string& id, const std::string& holder, const Catalog& catalog,
                     UnixNanos now);
/// Does nothing unless the hold is that holder's.
void release(const std::string& id, const std::string& holder, const Catalog& catalog,
             wire::CatalogChange& change);

}  // namespace comove::risk
