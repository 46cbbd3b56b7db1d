#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "comove/result.pb.h"

namespace comove {

/// For how many steps a group that has left the ranks can come back under its old id.
inline constexpr std::int64_t kLapseSteps = 30;
/// The bound on the groups remembered that way. The longest gone are forgotten first.
inline constexpr int kMaxLapsed = 10;
/// One is not remembered if the members of all groups and of those before it would be larger.
inline constexpr std::size_t kMaxMembersBytes = 7 << 20;

/// Makes `result` the successor of `previous`, which is empty for a view's first: sets `follows`
/// and each group's `id` and `since`. A group takes over the identity of the earlier one that it
/// most resembles, so after a split or a merger the id goes with the larger part. New ids come from
/// the wire::kGroupIdBlock that the result's `next_group_id` is in, or a later one.
///
/// It needs nothing but `previous`, so any judge can go on from any other's result, and it may be
/// called again with a later `previous`.
void name_groups(wire::Result& result, const wire::Result& previous);

/// All that the identities of a result's groups need to know of their members. The *elders* are
/// the previous result's groups, and then its lapsed ones.
struct Overlaps {
  std::vector<int> sizes;
  /// By elder and then by group: how many members the two have in common.
  std::vector<std::vector<int>> shared;
};

Overlaps count_overlaps(const wire::Result& result, const wire::Result& previous);

/// name_groups() for a caller that has counted the overlaps, and given `result` the lapsed groups
/// of `previous`. Returns the elders that it has as lapsed groups now.
std::vector<std::size_t> pass_on_identities(wire::Result& result, const wire::Result& previous,
                                            const Overlaps& overlaps);

}  // namespace comove
