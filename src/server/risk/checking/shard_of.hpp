// Which shard checks what.
#pragma once

#include <bitset>
#include <cstddef>
#include <string>
#include <string_view>

#include "comove/risk.pb.h"

namespace comove::risk {

/// No more publishers than this share the work. It is part of the stored format.
inline constexpr std::size_t kShards = 32;
using ShardSet = std::bitset<kShards>;

/// Of a book or a list view.
std::size_t shard_of(std::string_view id);

/// A list view's rules go together, so that one publisher follows it. Others go with their book.
std::size_t shard_of(std::string_view id, const wire::Rule& terms);

/// A rule that covers each book has a *part* for each, which goes with that book. This is its id.
std::string part_id(std::string_view rule, std::string_view book);
/// What the ids of all its parts start with.
std::string part_prefix(std::string_view rule);

/// These two take the id of a rule or of a part.
std::string_view rule_in(std::string_view id);
inline bool is_part(std::string_view id) { return rule_in(id).size() < id.size(); }

std::size_t shard_of_part(std::string_view id);

}  // namespace comove::risk
