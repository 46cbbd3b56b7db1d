#pragma once

#include <optional>
#include <string>
#include <utility>

#include "client/catalog_client.hpp"

namespace comove::http {

/// What stands in for a ticket in a cluster without credentials: a random entry of the catalog,
/// which the first publisher to need it makes. No gateway is called before that.
class Pass {
 public:
  /// Requests wait this long after the first need, and then do without.
  static constexpr Duration kPatience = 2s;

  /// The references outlive this.
  Pass(Env& env, const Cluster& cluster, std::string node)
      : env_(env), cluster_(cluster), node_(std::move(node)) {}

  /// Empty until it is known.
  std::string value() const;

  /// Sets about getting it. Returns whether it is worth waiting for, and calling this again.
  bool fetch();

 private:
  Env& env_;
  const Cluster& cluster_;
  std::string node_;
  std::optional<CatalogClient> catalog_;
  std::optional<Instant> lacked_since_;
  Handle making_;
};

}  // namespace comove::http
