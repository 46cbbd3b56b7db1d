#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "client/catalog_client.hpp"
#include "risk/books/books.hpp"
#include "risk/checking/checkers.hpp"

namespace comove::risk {

/// Keeps the catalog's trades few. It has the entries of some books take the oldest in, and removes
/// batches that are in all their books. That changes no answer, and several may do it at once.
class Folder {
 public:
  /// The newest trades stay as they came, up to these bounds. The more that are folded together,
  /// the less each costs, but every checkpoint holds them meanwhile. A busy book's go at once.
  static constexpr std::size_t kKeptBytes = 4 << 20;
  static constexpr std::size_t kKeptBatches = 4096;
  static constexpr Duration kKeptTime = 1min;

  /// The references outlive this. It folds the books of the shards that fall to its publisher, and
  /// removes batches and streams if those include 0.
  Folder(Env& env, CatalogClient& catalog, Books& books, const Checkers& checkers);

 private:
  /// A book that was in a change which did not fit. It is folded alone, ever more rarely.
  struct Misfit {
    Instant due_at;
    Duration pause{};
  };

  void work();
  void fold_a_misfit();
  /// The books that are to be folded. It has the change remove the batches that need none.
  std::vector<HeadPtr> find_due(wire::CatalogChange& change, bool& has_more);
  /// Adds the book's fold to the change, unless its positions are being read. Says whether it has.
  bool add_fold(const HeadPtr& head, wire::CatalogChange& change);
  void commit(wire::CatalogChange change, std::vector<std::string> ids, bool has_more);

  Env& env_;
  CatalogClient& catalog_;
  Books& books_;
  const Checkers& checkers_;
  /// By id.
  std::map<std::string, Misfit, std::less<>> misfits_;
  std::uint32_t format_ = 0;
  bool was_void_ = false;
  Handle committing_;
  Handle timer_;
};

}  // namespace comove::risk
