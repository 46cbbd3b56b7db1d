#pragma once

#include <string>
#include <vector>

#include "cli/catalog_session.hpp"

namespace comove::cli {

/// Which of the tokens, shares and destinations that a restore has held are to work again.
struct Reinstatement {
  std::vector<std::string> tokens;
  std::vector<std::string> views;
  std::vector<std::string> books;
  std::vector<std::string> destinations;
  bool all = false;
};

/// What a CatalogSession must follow for the calls below.
std::vector<std::string> held_prefixes();

/// Prints each that it has reinstated. Throws Error.
void reinstate(const Reinstatement& wanted, CatalogSession& session, UnixNanos now);

/// What is held, and how to reinstate it, in whole lines. Empty if nothing is.
std::string describe_held(const Catalog& catalog, UnixNanos now);

}  // namespace comove::cli
