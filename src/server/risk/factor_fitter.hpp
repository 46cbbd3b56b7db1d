#pragma once

#include <memory>
#include <string>

#include "client/catalog_client.hpp"
#include "factors/entries.hpp"
#include "usual/past.hpp"

namespace comove::risk {

/// Fits each day's table of factors, while the leader asks for one. Every publisher does, all get
/// the same table, and the log takes the first.
class FactorFitter {
 public:
  /// The catalog is borrowed, and follows factors::kFittedKey.
  FactorFitter(Env& env, CatalogClient& catalog) : env_(env), catalog_(catalog) {}

  /// Call it whenever the past or the catalog may have changed. `past` may be null.
  void review(usual::PastPtr past);

 private:
  bool is_due();
  void write();

  Env& env_;
  CatalogClient& catalog_;
  usual::PastPtr past_;
  factors::ParsedEntry logged_;
  /// The last table that it has fitted, and from what.
  std::string table_;
  std::weak_ptr<const usual::Past> fitted_from_;
  /// While it is fitting or writing.
  bool is_busy_ = false;
  Handle writing_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::risk
