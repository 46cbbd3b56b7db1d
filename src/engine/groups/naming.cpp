#include "groups/naming.hpp"

#include <algorithm>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace comove {
namespace {

using Members = google::protobuf::RepeatedPtrField<std::string>;

struct Elder {
  std::uint64_t id;
  std::int64_t since;
  std::int64_t last_seen;
  const Members* members;
  bool succeeded = false;
};

struct Claim {
  /// Shared members over all members of the two.
  double likeness;
  int group;
  Elder* elder;
};

/// The groups whose identity can be taken over, most recent first.
std::vector<Elder> elders_of(const wire::Result& previous, std::int64_t oldest) {
  std::vector<Elder> elders;
  for (const wire::Group& group : previous.groups()) {
    elders.push_back({group.id(), group.since(), previous.version(), &group.members()});
  }
  for (const wire::LapsedGroup& group : previous.lapsed()) {
    if (group.last_seen() < oldest) continue;
    elders.push_back({group.id(), group.since(), group.last_seen(), &group.members()});
  }
  return elders;
}

/// Every pair that shares over a third of the smaller and a fifth of the larger, best first.
std::vector<Claim> claims_on(std::vector<Elder>& elders, const wire::Result& result) {
  std::unordered_map<std::string_view, int> group_of;
  for (int g = 0; g < result.groups_size(); ++g) {
    for (const std::string& member : result.groups(g).members()) group_of.emplace(member, g);
  }
  std::vector<Claim> claims;
  for (Elder& elder : elders) {
    std::vector<int> shared(result.groups_size());
    for (const std::string& member : *elder.members) {
      if (const auto found = group_of.find(member); found != group_of.end())
        ++shared[found->second];
    }
    for (int g = 0; g < result.groups_size(); ++g) {
      const int now = result.groups(g).members_size();
      const int then = elder.members->size();
      if (3 * shared[g] <= std::min(now, then) || 5 * shared[g] < std::max(now, then)) continue;
      claims.push_back({static_cast<double>(shared[g]) / (now + then - shared[g]), g, &elder});
    }
  }
  // A group on the screen keeps its id even if a lapsed one has become the closer match.
  std::ranges::stable_sort(claims, std::greater{}, [](const Claim& claim) {
    return std::pair{claim.elder->last_seen, claim.likeness};
  });
  return claims;
}

std::size_t bytes_of(const Members& members) {
  std::size_t bytes = 0;
  for (const std::string& member : members) bytes += member.size() + 2;
  return bytes;
}

}  // namespace

void name_groups(wire::Result& result, const wire::Result& previous) {
  result.set_follows(previous.version());

  std::vector<Elder> elders = elders_of(previous, result.version() - kLapseSteps * result.step_s());
  for (wire::Group& group : *result.mutable_groups()) group.clear_id();
  for (const Claim& claim : claims_on(elders, result)) {
    wire::Group& group = *result.mutable_groups(claim.group);
    if (group.id() != 0 || claim.elder->succeeded) continue;
    group.set_id(claim.elder->id);
    group.set_since(claim.elder->since);
    claim.elder->succeeded = true;
  }

  std::uint64_t next_id = std::max<std::uint64_t>(previous.next_group_id(), 1);
  for (wire::Group& group : *result.mutable_groups()) {
    if (group.id() != 0) continue;
    group.set_id(next_id++);
    group.set_since(result.version());
  }
  result.set_next_group_id(next_id);

  result.clear_lapsed();
  std::size_t bytes = 0;
  for (const wire::Group& group : result.groups()) bytes += bytes_of(group.members());
  for (const Elder& elder : elders) {
    if (elder.succeeded || result.lapsed_size() == kMaxLapsed) continue;
    bytes += bytes_of(*elder.members);
    if (bytes > kMaxMembersBytes) break;
    wire::LapsedGroup& lapsed = *result.add_lapsed();
    lapsed.set_id(elder.id);
    lapsed.set_since(elder.since);
    lapsed.set_last_seen(elder.last_seen);
    *lapsed.mutable_members() = *elder.members;
  }
}

}  // namespace comove
