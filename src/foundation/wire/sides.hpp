#pragma once

#include <cstddef>
#include <string>

#include "comove/result.pb.h"

/// The two sides of a residual view's group. Members of one side move together, and against those
/// of the other. Either side may be empty.
namespace comove::wire {

/// Whether the member at that place is on the falling side. None is in any other kind of view.
inline bool is_falling(const Group& group, std::size_t member) {
  const std::string& bits = group.falling();
  return member / 8 < bits.size() && (bits[member / 8] >> member % 8 & 1) != 0;
}

inline void mark_falling(Group& group, std::size_t member) {
  std::string& bits = *group.mutable_falling();
  if (bits.size() <= member / 8) bits.resize(member / 8 + 1);
  bits[member / 8] = static_cast<char>(bits[member / 8] | 1 << member % 8);
}

}  // namespace comove::wire
