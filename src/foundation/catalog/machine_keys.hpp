// Where the catalog has the messages of assignment.proto.
#pragma once

#include <string>

#include "catalog/key_kinds.hpp"

namespace comove::machines {

inline const std::string kPrefix = prefix_of(KeyKind::kMachines);
inline const std::string kAssignmentKey = kPrefix + "assignment";
/// A host follows.
inline const std::string kCapacityPrefix = kPrefix + "capacity/";

}  // namespace comove::machines
