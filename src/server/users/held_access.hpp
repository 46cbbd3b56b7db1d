// A restored log cannot know which tokens, sessions and shares were ended after its backup, or
// whether it is a drill. So it ends every session, and does what catalog/key_kinds.hpp says with
// each entry. What it holds grants nothing until an operator reinstates it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "comove/roster.pb.h"
#include "users/rights.hpp"

namespace comove::users {

/// Whether `catalog` may still grant what it did before its log was restored.
bool awaits_hold(const Catalog& catalog, const wire::Lineage& log);

/// What a restore has no need to hold.
struct Spared {
  /// An open cluster has no tokens, sessions or shares that count.
  bool access = false;
  /// The operator has said that this is no drill.
  bool destinations = false;
};

/// Fills the next of the changes that end awaits_hold(). Returns whether it is the last.
bool add_hold(wire::CatalogChange& change, const Catalog& catalog, const wire::Lineage& log,
              UnixNanos now, Spared spared = {});

/// Those that have not expired, by name.
std::vector<Caller> held_tokens(const Catalog& catalog, UnixNanos now);

/// The shares of a view or a book, or the address of a destination.
struct HeldPart {
  KeyKind kind = KeyKind::kView;
  std::string id;
  /// Empty for a destination.
  std::vector<std::string> shares;
};

/// `catalog` must have the things themselves too. A part lapses once its thing is written alone.
std::vector<HeldPart> held_parts(const Catalog& catalog, KeyKind kind);
/// Whether the entry has that part in place.
bool has_part(const Catalog& catalog, KeyKind kind, std::string_view id);

/// These take what held_tokens() and held_parts() have given.
void reinstate(wire::CatalogChange& change, const Caller& holder, const Catalog& catalog);
void reinstate(wire::CatalogChange& change, const HeldPart& held, const Catalog& catalog);

}  // namespace comove::users
