// A change of a book is void if a trade gets in its way. So one that is starving holds the book:
// other trades then wait until it is made, or for a few seconds. Batches that starve do likewise.
// Only liveness rests on this.
#pragma once

#include <cstdint>
#include <string>

#include "catalog/catalog.hpp"
#include "comove/risk.pb.h"

namespace comove::risk {

/// The holds in a copy of the catalog, as one request meets them. A batch yields to any change of
/// a book itself, and to batches that have held a book for longer. So none wait for each other.
class Holds {
 public:
  /// `holder` is the key that the request is about: the book's, or else the stream of `batch`.
  Holds(const Catalog& catalog, UnixNanos now, std::string holder, const wire::Trades& batch = {});

  bool must_wait_for(const std::string& id) const;
  /// Has the change hold that book, unless it is held already or must be waited for.
  void take(const std::string& id, wire::CatalogChange& change) const;
  /// Does nothing unless the hold is this holder's.
  void release(const std::string& id, wire::CatalogChange& change) const;

 private:
  /// Null unless one is in force.
  const wire::CatalogEntry* hold_on(const std::string& id) const;

  const Catalog& catalog_;
  UnixNanos now_;
  std::string holder_;
  /// The revision of the batch's oldest hold.
  std::uint64_t since_ = UINT64_MAX;
};

/// A batch that changes of its books keep voiding has new ones wait, until it is made. Other
/// batches go on. It is one entry, however many books the batch has.
void claim_books(const std::string& holder, const wire::Trades& batch, const Catalog& catalog,
                 UnixNanos now, wire::CatalogChange& change);
void release_claim(const std::string& holder, const Catalog& catalog, wire::CatalogChange& change);
/// Whether a change of that book, which came at that revision, is to wait. Later claims do not
/// count, or they could starve it in turn.
bool is_claimed(const std::string& id, std::uint64_t came_in, const Catalog& catalog,
                UnixNanos now);

}  // namespace comove::risk
