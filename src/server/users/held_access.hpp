// A restored log cannot know which tokens, sessions and shares were ended after its backup. So it
// ends every session, and moves tokens and shares to entries that grant nothing until an operator
// reinstates them.
#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.hpp"
#include "comove/roster.pb.h"
#include "users/rights.hpp"

namespace comove::users {

/// Whether `catalog` may still grant what it did before its log was restored.
bool awaits_hold(const Catalog& catalog, const wire::Lineage& log);

/// Fills the next of the changes that end awaits_hold(). Returns whether it is the last.
bool add_hold(wire::CatalogChange& change, const Catalog& catalog, const wire::Lineage& log,
              UnixNanos now);

/// Those that have not expired, by name.
std::vector<Caller> held_tokens(const Catalog& catalog, UnixNanos now);

struct HeldShares {
  std::string view;
  std::vector<std::string> shares;
};

/// `catalog` must have the views too. Those that have been changed since are left out.
std::vector<HeldShares> held_shares(const Catalog& catalog);

/// These take what the two above have given.
void reinstate(wire::CatalogChange& change, const Caller& holder, const Catalog& catalog);
void reinstate(wire::CatalogChange& change, const HeldShares& held, const Catalog& catalog);

}  // namespace comove::users
