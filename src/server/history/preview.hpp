#pragma once

#include <string>

#include "history/scene.hpp"

namespace comove::history {

/// The groups that `list` has in the scene's window. That version has had its one result, perhaps
/// of an earlier definition, so these are not stored, and have no ids or events.
std::string preview_json(const Scene& scene, const wire::ListView& list);

}  // namespace comove::history
