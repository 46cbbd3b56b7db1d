// The members of a Group or a LapsedGroup. They are one field of bytes, so that a result of any
// size is parsed, copied and encoded without touching a name.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "comove/result.pb.h"

namespace comove::wire {

/// Writes `packed_members`. Names in any order will do, and sorted ones take about 3 bytes each.
class NamePacker {
 public:
  /// `name` must stay where it is until the next has been added.
  void add(std::string_view name);

  /// Replaces the group's members.
  void write_to(auto& group) const {
    group.clear_listed_members();
    group.set_packed_members(packed_.data(), used_);
    group.set_packed_count(count_);
  }

 private:
  std::string packed_;
  std::size_t used_ = 0;
  std::uint32_t count_ = 0;
  std::string_view last_;
};

/// Names that lie side by side.
class NameList {
 public:
  /// Any bytes give some list.
  NameList(const google::protobuf::RepeatedPtrField<std::string>& listed, std::string_view packed);
  NameList(NameList&&) = default;
  NameList& operator=(NameList&&) = default;

  auto begin() const { return names_.begin(); }
  auto end() const { return names_.end(); }
  std::size_t size() const { return names_.size(); }
  std::string_view operator[](std::size_t index) const { return names_[index]; }

 private:
  std::vector<char> text_;
  std::vector<std::string_view> names_;
};

/// The list must not outlast the group.
NameList members_of(const auto& group) { return {group.listed_members(), group.packed_members()}; }

int size_of(const auto& group) {
  return group.listed_members_size() + static_cast<int>(group.packed_count());
}

void set_members(auto& group, const auto& names) {
  NamePacker packer;
  for (const std::string_view name : names) packer.add(name);
  packer.write_to(group);
}

}  // namespace comove::wire
