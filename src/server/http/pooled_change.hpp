#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "comove/catalog.pb.h"
#include "users/registry.hpp"

namespace comove::http {

/// Several requests' changes, drawn up on one copy of the catalog, as one. See Jobs::pool().
class PooledChange {
 public:
  /// `what` is empty if it needs no audit line.
  void add(wire::CatalogChange change, const users::Caller& who, const std::string& what,
           const std::vector<std::string>& things);

  std::size_t bytes() const { return bytes_; }

  /// With its audit lines. Call it once.
  wire::CatalogChange finish(Env& env, const users::Registry& registry);

 private:
  struct Deed {
    users::Caller who;
    std::set<std::string> things;
  };

  std::map<std::string, wire::CatalogChange::Condition> conditions_;
  std::map<std::string, wire::CatalogEntry> writes_;
  /// By what was done, and the caller's name and token.
  std::map<std::tuple<std::string, std::string, std::string>, Deed> deeds_;
  std::size_t bytes_ = 0;
};

}  // namespace comove::http
