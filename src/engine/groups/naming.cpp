#include "groups/naming.hpp"

#include <algorithm>
#include <span>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "base/quote.hpp"
#include "wire/group_ids.hpp"
#include "wire/members.hpp"

namespace comove {
namespace {

/// A group whose identity can be taken over.
struct Elder {
  std::uint64_t id;
  std::int64_t since;
  std::int64_t last_seen;
  const google::protobuf::RepeatedPtrField<std::string>* members;
};

/// Most recent first.
std::vector<Elder> elders_of(const wire::Result& previous) {
  std::vector<Elder> elders;
  elders.reserve(previous.groups_size() + previous.lapsed_size());
  for (const wire::Group& group : previous.groups()) {
    elders.push_back({group.id(), group.since(), previous.version(), &group.members()});
  }
  for (const wire::LapsedGroup& group : previous.lapsed()) {
    elders.push_back({group.id(), group.since(), group.last_seen(), &group.members()});
  }
  return elders;
}

struct Claim {
  std::int64_t last_seen;
  /// Whether no other group has most of the elder's members.
  bool is_unrivalled;
  /// Shared members over all members of the two.
  double likeness;
  int group;
  std::size_t elder;
};

/// Every pair that shares over a third of the smaller and a fifth of the larger, best first.
std::vector<Claim> claims_on(std::span<const Elder> elders, const Overlaps& overlaps) {
  std::vector<Claim> claims;
  for (std::size_t e = 0; e < elders.size(); ++e) {
    const int then = elders[e].members->size();
    const auto is_most = [then](int shared) { return 2 * shared > then; };
    const bool has_heir = std::ranges::any_of(overlaps.shared[e], is_most);
    for (int g = 0; g < std::ssize(overlaps.sizes); ++g) {
      const int shared = overlaps.shared[e][g];
      const int now = overlaps.sizes[g];
      if (3 * shared <= std::min(now, then) || 5 * shared < std::max(now, then)) continue;
      const double likeness = static_cast<double>(shared) / (now + then - shared);
      claims.push_back({elders[e].last_seen, is_most(shared) || !has_heir, likeness, g, e});
    }
  }
  // A group on the screen keeps its id even if a lapsed one has become the closer match.
  std::ranges::stable_sort(claims, std::greater{}, [](const Claim& claim) {
    return std::tuple{claim.last_seen, claim.is_unrivalled, claim.likeness};
  });
  return claims;
}

std::size_t bytes_of(const auto& members) {
  std::size_t bytes = 0;
  for (const std::string& member : members) bytes += member.size() + 2;
  return bytes;
}

/// Drops the last of those that would lapse, until they fit beside the result's groups.
void fit_bytes(std::vector<std::size_t>& lapsing, std::span<const Elder> elders,
               const wire::Result& result) {
  std::size_t members = 0;
  for (const wire::Group& group : result.groups()) members += group.members_size();
  for (const std::size_t e : lapsing) members += elders[e].members->size();
  if (members * (kMaxSymbolBytes + 2) <= kMaxMembersBytes) return;
  std::size_t bytes = 0;
  for (const wire::Group& group : result.groups()) bytes += bytes_of(group.members());
  std::size_t count = 0;
  while (count < lapsing.size() &&
         (bytes += bytes_of(*elders[lapsing[count]].members)) <= kMaxMembersBytes) {
    ++count;
  }
  lapsing.resize(count);
}

/// `lapsed` has the last of the elders, and is to have those that are `lapsing`.
void let_lapse(google::protobuf::RepeatedPtrField<wire::LapsedGroup>& lapsed,
               std::span<const std::size_t> lapsing, std::span<const Elder> elders) {
  const std::size_t listed = elders.size() - lapsed.size();
  int kept = 0;
  for (const std::size_t e : lapsing) {
    if (e >= listed) lapsed.SwapElements(kept++, static_cast<int>(e - listed));
  }
  lapsed.DeleteSubrange(kept, lapsed.size() - kept);
  for (const std::size_t e : lapsing.first(lapsing.size() - kept)) {
    wire::LapsedGroup& group = *lapsed.Add();
    group.set_id(elders[e].id);
    group.set_since(elders[e].since);
    group.set_last_seen(elders[e].last_seen);
    *group.mutable_members() = *elders[e].members;
  }
  std::rotate(lapsed.pointer_begin(), lapsed.pointer_begin() + kept, lapsed.pointer_end());
}

}  // namespace

Overlaps count_overlaps(const wire::Result& result, const wire::Result& previous) {
  Overlaps overlaps;
  std::vector<wire::NameList> lists;
  std::unordered_map<std::string_view, int> group_of;
  for (int g = 0; g < result.groups_size(); ++g) {
    overlaps.sizes.push_back(wire::size_of(result.groups(g)));
    lists.push_back(wire::members_of(result.groups(g)));
    for (const std::string_view member : lists.back()) group_of.emplace(member, g);
  }
  for (const Elder& elder : elders_of(previous)) {
    std::vector<int>& shared = overlaps.shared.emplace_back(result.groups_size());
    for (const std::string_view member : *elder.members) {
      if (const auto found = group_of.find(member); found != group_of.end())
        ++shared[found->second];
    }
  }
  return overlaps;
}

std::vector<std::size_t> pass_on_identities(wire::Result& result, const wire::Result& previous,
                                            const Overlaps& overlaps) {
  const std::vector<Elder> elders = elders_of(previous);
  result.set_follows(previous.version());

  // Those that have been gone for too long, and then those that have a successor.
  std::vector<bool> is_spent(elders.size());
  for (std::size_t e = previous.groups_size(); e < elders.size(); ++e) {
    is_spent[e] = elders[e].last_seen < result.version() - kLapseSteps * result.step_s();
  }
  for (wire::Group& group : *result.mutable_groups()) group.clear_id();
  for (const Claim& claim : claims_on(elders, overlaps)) {
    wire::Group& group = *result.mutable_groups(claim.group);
    if (group.id() != 0 || is_spent[claim.elder]) continue;
    group.set_id(elders[claim.elder].id);
    group.set_since(elders[claim.elder].since);
    is_spent[claim.elder] = true;
  }

  const std::uint64_t block = result.next_group_id() / wire::kGroupIdBlock * wire::kGroupIdBlock;
  std::uint64_t next_id = std::max<std::uint64_t>({previous.next_group_id(), block, 1});
  for (wire::Group& group : *result.mutable_groups()) {
    if (group.id() != 0) continue;
    group.set_id(next_id++);
    group.set_since(result.version());
  }
  result.set_next_group_id(next_id);

  std::vector<std::size_t> lapsing;
  for (std::size_t e = 0; e < elders.size() && std::ssize(lapsing) < kMaxLapsed; ++e) {
    if (!is_spent[e]) lapsing.push_back(e);
  }
  fit_bytes(lapsing, elders, result);
  let_lapse(*result.mutable_lapsed(), lapsing, elders);
  return lapsing;
}

void name_groups(wire::Result& result, const wire::Result& previous) {
  *result.mutable_lapsed() = previous.lapsed();
  pass_on_identities(result, previous, count_overlaps(result, previous));
}

}  // namespace comove
