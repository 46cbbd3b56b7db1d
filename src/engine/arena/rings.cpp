#include "arena/rings.hpp"

#include <numeric>
#include <utility>

namespace comove {
namespace {

/// On average, with the variants of each.
constexpr std::size_t kLeadsPerRing = 3;
constexpr std::uint32_t kBarred = UINT32_MAX;
constexpr std::uint32_t kNowhere = kBarred - 1;

/// How many slots a ring has beside its lead. Only the first group has to be the largest exactly,
/// and a spare one need only be watched.
std::size_t count_around(std::size_t size, bool may_be_first, bool is_spare,
                         const ArenaLimits& limits) {
  const std::size_t divisor = may_be_first ? 1 : is_spare ? 8 : 3;
  return (std::min(size, limits.most_around) + limits.margin) / divisor;
}

}  // namespace

Rings ring_leads(const Links& links, std::vector<Clique> leads, std::span<const Vertex> free,
                 GroupRules rules, std::size_t taken, const ArenaLimits& limits, Crew& crew) {
  // By slot: the first ring whose lead has it.
  std::vector<std::uint32_t> homes(links.slots(), kBarred);
  for (const Vertex v : free) homes[v] = kNowhere;
  for (Clique& lead : leads) {
    std::erase_if(lead, [&](Vertex v) { return v >= homes.size() || homes[v] == kBarred; });
  }
  std::ranges::stable_sort(leads, std::greater{}, &Clique::size);

  // A lead that lies mostly in earlier ones is a variant, and shares the ring that has most of it.
  Rings rings{.of_slot = std::vector<std::uint64_t>(links.slots())};
  const std::size_t wanted = rules.groups + kSpareGroups;
  std::vector<Clique> centres;
  for (Clique& lead : leads) {
    if (lead.size() < 2 || rings.leads.size() >= kLeadsPerRing * wanted) break;
    if (std::ranges::count(rings.leads, lead) > 0) continue;
    std::vector<std::size_t> shared(centres.size());
    for (const Vertex v : lead) {
      if (homes[v] != kNowhere) ++shared[homes[v]];
    }
    if (2 * std::reduce(shared.begin(), shared.end()) > lead.size()) {
      rings.add(lead, std::ranges::max_element(shared) - shared.begin());
    } else if (taken + centres.size() < wanted) {
      rings.add(lead, centres.size());
      for (const Vertex v : lead) homes[v] = std::min<std::uint32_t>(homes[v], centres.size());
      centres.push_back(lead);
    } else {
      continue;
    }
    rings.leads.push_back(std::move(lead));
  }

  // A slot can join a group only if its mean correlation with the members reaches the threshold.
  const std::vector<UnitSeries::Scores> scores = links.series().closeness(centres, crew);
  const std::int32_t bar = links.series().threshold_score();
  std::vector<std::vector<Vertex>> around(centres.size());
  crew.for_each(centres.size(), [&](std::size_t i) {
    const std::size_t size = centres[i].size();
    const bool may_be_first = taken == 0 && 8 * size >= 7 * centres.front().size();
    around[i] =
        highest(free, count_around(size, may_be_first, taken + i >= rules.groups, limits), bar,
                [&, &score = scores[i]](Vertex v) { return homes[v] <= i ? bar : score[v]; });
  });
  for (const std::vector<Vertex>& slots : around) rings.add(slots, rings.count++);
  return rings;
}

}  // namespace comove
