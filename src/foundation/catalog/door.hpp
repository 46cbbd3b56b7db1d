// What a leader does with a change of the catalog before it logs that.
#pragma once

#include <cstddef>

#include "catalog/catalog.hpp"

namespace comove {

/// Leaves the change as it is if it is to be made. Otherwise it keeps only what brings every
/// replica to the same verdict, which it returns. `weight` is as for Catalog::has_room_for().
wire::CatalogOutcome::Verdict admit(wire::CatalogChange& change, const Catalog& catalog,
                                    std::size_t weight = 1);

}  // namespace comove
