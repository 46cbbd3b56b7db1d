// The members of a Group or a LapsedGroup, for code that need not know how they are stored.
#pragma once

#include <string_view>
#include <vector>

#include "comove/result.pb.h"

namespace comove::wire {

using NameList = std::vector<std::string_view>;

/// The list must not outlast the group.
NameList members_of(const auto& group) { return {group.members().begin(), group.members().end()}; }

int size_of(const auto& group) { return group.members_size(); }

/// `names` must not be the group's own.
void set_members(auto& group, const auto& names) {
  group.clear_members();
  for (const std::string_view name : names) group.add_members(name.data(), name.size());
}

}  // namespace comove::wire
