#include "groups/naming.hpp"

#include <algorithm>
#include <span>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "wire/group_ids.hpp"
#include "wire/members.hpp"

namespace comove {
namespace {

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
std::vector<Claim> claims_on(std::span<const wire::LapsedGroup> elders, const Overlaps& overlaps) {
  std::vector<Claim> claims;
  for (std::size_t e = 0; e < elders.size(); ++e) {
    const int then = wire::size_of(elders[e]);
    const auto is_most = [then](int shared) { return 2 * shared > then; };
    const bool has_heir = std::ranges::any_of(overlaps.shared[e], is_most);
    for (int g = 0; g < std::ssize(overlaps.sizes); ++g) {
      const int shared = overlaps.shared[e][g];
      const int now = overlaps.sizes[g];
      if (3 * shared <= std::min(now, then) || 5 * shared < std::max(now, then)) continue;
      const double likeness = static_cast<double>(shared) / (now + then - shared);
      claims.push_back({elders[e].last_seen(), is_most(shared) || !has_heir, likeness, g, e});
    }
  }
  // A group on the screen keeps its id even if a lapsed one has become the closer match.
  std::ranges::stable_sort(claims, std::greater{}, [](const Claim& claim) {
    return std::tuple{claim.last_seen, claim.is_unrivalled, claim.likeness};
  });
  return claims;
}

Overlaps count_overlaps(const Elders& elders, const wire::Result& result) {
  Overlaps overlaps;
  std::vector<wire::NameList> lists;
  std::unordered_map<std::string_view, int> group_of;
  for (int g = 0; g < result.groups_size(); ++g) {
    overlaps.sizes.push_back(wire::size_of(result.groups(g)));
    lists.push_back(wire::members_of(result.groups(g)));
    for (const std::string_view member : lists.back()) group_of.emplace(member, g);
  }
  for (const wire::LapsedGroup& elder : elders) {
    std::vector<int>& shared = overlaps.shared.emplace_back(result.groups_size());
    for (const std::string_view member : wire::members_of(elder)) {
      if (const auto found = group_of.find(member); found != group_of.end())
        ++shared[found->second];
    }
  }
  return overlaps;
}

std::size_t bytes_of(const auto& group) {
  std::size_t bytes = 0;
  for (const std::string& member : group.members()) bytes += member.size() + 2;
  return bytes;
}

}  // namespace

Elders elders_of(const wire::Result& previous) {
  Elders elders;
  for (const wire::Group& group : previous.groups()) {
    wire::LapsedGroup& elder = elders.emplace_back();
    elder.set_id(group.id());
    elder.set_since(group.since());
    elder.set_last_seen(previous.version());
    *elder.mutable_members() = group.members();
  }
  elders.insert(elders.end(), previous.lapsed().begin(), previous.lapsed().end());
  return elders;
}

void pass_on_identities(wire::Result& result, const wire::Result& previous, Elders& elders,
                        const Overlaps& overlaps) {
  result.set_follows(previous.version());

  // Those that have been gone for too long, and then those that have a successor.
  std::vector<bool> is_spent(elders.size());
  for (std::size_t e = previous.groups_size(); e < elders.size(); ++e) {
    is_spent[e] = elders[e].last_seen() < result.version() - kLapseSteps * result.step_s();
  }
  for (wire::Group& group : *result.mutable_groups()) group.clear_id();
  for (const Claim& claim : claims_on(elders, overlaps)) {
    wire::Group& group = *result.mutable_groups(claim.group);
    if (group.id() != 0 || is_spent[claim.elder]) continue;
    group.set_id(elders[claim.elder].id());
    group.set_since(elders[claim.elder].since());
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

  result.clear_lapsed();
  std::size_t bytes = 0;
  for (const wire::Group& group : result.groups()) bytes += bytes_of(group);
  for (std::size_t e = 0; e < elders.size() && result.lapsed_size() < kMaxLapsed; ++e) {
    if (is_spent[e]) continue;
    bytes += bytes_of(elders[e]);
    if (bytes > kMaxMembersBytes) break;
    result.add_lapsed()->Swap(&elders[e]);
  }
}

void name_groups(wire::Result& result, const wire::Result& previous) {
  Elders elders = elders_of(previous);
  pass_on_identities(result, previous, elders, count_overlaps(elders, result));
}

}  // namespace comove
