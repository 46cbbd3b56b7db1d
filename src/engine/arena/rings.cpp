#include "arena/rings.hpp"

#include <bit>
#include <numeric>
#include <utility>

namespace comove {
namespace {

/// On average, with the variants of each.
constexpr std::size_t kLeadsPerRing = 3;
/// A slot's mean correlation with a group is a poor guide to how many members it misses. So it only
/// picks this many times as many slots as are wanted, whose misses are then counted.
constexpr std::size_t kShortlistFactor = 4;
constexpr std::size_t kMostLoosest = 512;
constexpr std::size_t kTaskColumns = 512;
constexpr std::uint32_t kBarred = UINT32_MAX;
constexpr std::uint32_t kNowhere = kBarred - 1;

/// How many slots a ring has beside its lead. Only the first group has to be the largest exactly,
/// and a spare one need only be watched.
std::size_t count_around(std::size_t size, bool may_be_first, bool is_spare,
                         const ArenaLimits& limits) {
  const std::size_t divisor = may_be_first ? 1 : is_spare ? 16 : 6;
  return (std::min(2 * size, limits.most_around) + limits.margin) / divisor;
}

}  // namespace

std::vector<Vertex> nearest(const Links& links, const Clique& members,
                            std::span<const Vertex> outsiders, std::size_t count, Crew& crew) {
  if (outsiders.size() <= count) return {outsiders.begin(), outsiders.end()};
  std::vector<Vertex> loosest = links.series().loosest_first(members);
  loosest.resize(std::min(loosest.size(), kMostLoosest));
  std::vector<Links::Block> blocks;
  for (std::size_t b = 0; b * kTile < loosest.size(); ++b) {
    blocks.push_back(links.pack(piece<Vertex>(loosest, b, kTile)));
  }
  std::vector<Contender> contenders(outsiders.size());
  crew.for_each(count_pieces(outsiders.size(), kTaskColumns), [&](std::size_t task) {
    const std::span<const Vertex> columns = piece(outsiders, task, kTaskColumns);
    const std::span<Contender> own = std::span(contenders).subspan(task * kTaskColumns);
    std::vector<std::uint64_t> words(columns.size());
    for (const Links::Block& block : blocks) {
      links.link(block, columns, words.data());
      for (std::size_t c = 0; c < columns.size(); ++c) {
        own[c] = {own[c].score + std::popcount(words[c]), columns[c]};
      }
    }
  });
  std::nth_element(contenders.begin(), contenders.begin() + count, contenders.end());
  std::vector<Vertex> found(count);
  for (std::size_t i = 0; i < count; ++i) found[i] = contenders[i].slot;
  return found;
}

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
    const bool may_be_first = taken == 0 && 6 * size >= 5 * centres.front().size();
    const std::size_t count = count_around(size, may_be_first, taken + i >= rules.groups, limits);
    // A group that may be first can take members from any other, and the rest only from later ones.
    const std::vector<Vertex> shortlist =
        highest(free, kShortlistFactor * count, bar, [&, &score = scores[i]](Vertex v) {
          return homes[v] == i || (homes[v] < i && !may_be_first) ? bar : score[v];
        });
    around[i] = nearest(links, centres[i], shortlist, count, crew);
  });
  for (const std::vector<Vertex>& slots : around) rings.add(slots, rings.count++);
  return rings;
}

}  // namespace comove
