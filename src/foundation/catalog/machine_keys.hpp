// Where the catalog has the messages of assignment.proto.
#pragma once

#include <string>

namespace comove::machines {

inline const std::string kPrefix = "machines/";
inline const std::string kAssignmentKey = "machines/assignment";
/// A host follows.
inline const std::string kCapacityPrefix = "machines/capacity/";

}  // namespace comove::machines
