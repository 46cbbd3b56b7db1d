// A group's members, one at a time.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "wire/members.hpp"

namespace comove {

std::vector<std::string> names_of(const auto& group) {
  const wire::NameList names = wire::members_of(group);
  return {names.begin(), names.end()};
}

inline void add_member(wire::Group& group, std::string name) {
  std::vector<std::string> names = names_of(group);
  names.push_back(std::move(name));
  wire::set_members(group, names);
}

}  // namespace comove
