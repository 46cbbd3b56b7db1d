#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.hpp"
#include "comove/risk.pb.h"

namespace comove::risk {

/// Entries of alerts that have been found, and have no ids yet. Ids rise with the log, so of
/// publishers that gave them at once only one would succeed in each commit. They leave that to one.
inline const std::string kFoundPrefix = prefix_of(KeyKind::kRuleShard) + "found/";

/// The alerts of one change, in order.
class Findings {
 public:
  void add(wire::Alert alert);
  bool empty() const { return alerts_.empty(); }
  std::size_t size() const { return alerts_.size(); }
  /// About as many as their pages take.
  std::size_t bytes() const { return bytes_; }
  std::vector<wire::Alert> take() { return std::exchange(*this, {}).alerts_; }

  /// Has the change leave them in the catalog, under a name that no other entry has had.
  void leave(std::string_view name, wire::CatalogChange& change);

  /// Adds those that have been left, oldest first, and has the change remove them. It stops once it
  /// has so many bytes or alerts, and returns whether none is left.
  bool collect(const Catalog& catalog, std::size_t most_bytes, std::size_t most_alerts,
               wire::CatalogChange& change);

 private:
  std::vector<wire::Alert> alerts_;
  /// The hashes of the members that the last page has.
  std::set<std::size_t> groups_;
  std::size_t bytes_ = 0;
};

/// Of all that have been left.
std::size_t found_bytes(const Catalog& catalog);

}  // namespace comove::risk
