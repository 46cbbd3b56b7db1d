#include "arena/drawing.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <iterator>
#include <numeric>
#include <utility>

#include "arena/sweep.hpp"

namespace comove {
namespace {

using Slots = std::vector<Vertex>;

/// On average, with the variants of each.
constexpr std::size_t kLeadsPerRing = 3;
/// A sample of this many slots meets nearly every group that holds a hundredth of the market.
constexpr std::size_t kScouts = 8 * kTile;

/// Up to `count` of `slots`, with the highest scores above `bar`, in no order.
Slots highest(const Slots& slots, std::size_t count, std::int32_t bar, const auto& score_of) {
  // The bar rises whenever the list is twice too long.
  std::vector<Contender> kept;
  const auto cut = [&] {
    std::nth_element(kept.begin(), kept.begin() + count, kept.end());
    bar = kept[count].score;
    kept.resize(count);
  };
  for (const Vertex v : slots) {
    const std::int32_t score = score_of(v);
    if (score <= bar) continue;
    kept.push_back({score, v});
    if (kept.size() > 2 * count) cut();
  }
  if (kept.size() > count) cut();
  Slots found;
  for (const Contender& contender : kept) found.push_back(contender.slot);
  return found;
}

/// Whether nine in ten of the pairs in a sample of `slots` are edges.
bool is_dense(const Links& links, const Slots& slots) {
  Slots sample(std::min<std::size_t>(slots.size(), kTile));
  for (std::size_t i = 0; i < sample.size(); ++i)
    sample[i] = slots[i * slots.size() / sample.size()];
  const std::size_t linked = bit_matrix::count_bits(links.link(sample, sample));
  return sample.size() > 1 && 10 * linked >= 9 * sample.size() * sample.size();
}

class Drawing {
 public:
  Drawing(const Links& links, GroupRules rules, const ArenaLimits& limits, Crew& crew)
      : links_(links), rules_(rules), limits_(limits), crew_(crew), rings_(links.slots()) {
    for (Vertex v = 0; v < links.slots(); ++v) {
      if (links.is_eligible(v)) free_.push_back(v);
    }
  }

  Arena draw(std::span<const Clique> leads, Random& random) &&;

 private:
  std::array<Slots, 3> loudest() const;
  void sweep_along(const Slots& bearing);
  void scout(Random& random);
  void ring_leads();
  void add_ring(const Slots& slots, std::size_t ring);
  void keep_free(Slots& slots) const;

  const Links& links_;
  GroupRules rules_;
  const ArenaLimits& limits_;
  Crew& crew_;
  /// The slots that can have edges and are in no vast group, in rising order.
  Slots free_;
  /// By slot.
  std::vector<std::uint64_t> rings_;
  std::size_t ring_count_ = 0;
  Arena arena_;
};

Arena Drawing::draw(std::span<const Clique> leads, Random& random) && {
  Slots last_vast;
  for (Clique lead : leads) {
    std::erase_if(lead, [&](Vertex v) { return v >= links_.slots(); });
    if (lead.size() < limits_.vast) {
      arena_.leads.push_back(std::move(lead));
    } else if (lead.size() > last_vast.size()) {
      last_vast = std::move(lead);
    }
  }
  if (!last_vast.empty()) sweep_along(last_vast);
  const bool is_lost = leads.empty() || (!last_vast.empty() && arena_.vast.empty());
  if (leads.empty()) sweep_along(free_);
  std::array<Slots, 3> loud = loudest();
  // If the largest rises or falls are all one group, it may go on far beyond them. What a vast
  // group leaves has been swept already.
  for (const Slots& side : std::span(loud).first(2)) {
    const bool is_full = side.size() == limits_.loud;
    if (arena_.vast.empty() && is_full && is_dense(links_, side)) sweep_along(side);
  }
  if (is_lost) scout(random);
  ring_leads();
  for (Slots& slots : loud) {
    keep_free(slots);
    add_ring(slots, ring_count_++);
  }

  std::ranges::copy_if(free_, std::back_inserter(arena_.slots),
                       [&](Vertex v) { return rings_[v]; });
  std::ranges::stable_sort(arena_.slots, std::greater{}, [&](Vertex v) { return rings_[v]; });
  for (const Vertex v : arena_.slots) arena_.rings.push_back(rings_[v]);
  return std::move(arena_);
}

/// Rings beyond the 64th share bits, which only adds pairs.
void Drawing::add_ring(const Slots& slots, std::size_t ring) {
  for (const Vertex v : slots) rings_[v] |= std::uint64_t{1} << (63 - ring % 64);
}

void Drawing::keep_free(Slots& slots) const {
  if (free_.size() == links_.slots()) return;
  std::erase_if(slots, [&](Vertex v) { return !std::ranges::binary_search(free_, v); });
}

/// The largest rises, the largest falls, and the largest moves of the step that left.
std::array<Slots, 3> Drawing::loudest() const {
  const UnitSeries::Scores& entering = links_.series().entering();
  const UnitSeries::Scores& leaving = links_.series().leaving();
  std::array<Slots, 3> loud;
  crew_.for_each(leaving.empty() ? 2 : 3, [&](std::size_t side) {
    loud[side] = highest(free_, limits_.loud, 0, [&](Vertex v) {
      return side == 0 ? entering[v] : side == 1 ? -entering[v] : std::abs(leaving[v]);
    });
  });
  return loud;
}

/// Ranks the market by its closeness to `bearing`, and sweeps one group after another off the top.
void Drawing::sweep_along(const Slots& bearing) {
  const UnitSeries::Scores scores = links_.series().closeness({&bearing, 1}, crew_).front();
  std::vector<Contender> contenders;
  for (const Vertex v : free_) contenders.push_back({scores[v], v});
  std::sort(contenders.begin(), contenders.end());
  std::vector<bool> is_swept(links_.slots());
  for (std::size_t rank = arena_.vast.size(); rank < rules_.groups; ++rank) {
    Clique clique = sweep(links_, contenders, crew_);
    if (clique.size() < std::max<std::size_t>(rules_.min_size, limits_.steady_members / 2)) return;
    for (const Vertex v : clique) is_swept[v] = true;
    std::erase_if(contenders, [&](const Contender& c) { return is_swept[c.slot]; });
    const bool is_vast = clique.size() >= limits_.vast;
    if (is_vast)
      std::erase_if(free_, [&](Vertex v) { return std::ranges::binary_search(clique, v); });
    (is_vast ? arena_.vast : arena_.leads).push_back(std::move(clique));
  }
}

/// Looks for groups that stand apart from the market. A member's neighbours are nearly its group.
void Drawing::scout(Random& random) {
  if (free_.empty()) return;
  Slots scouts(kScouts);
  for (Vertex& scout : scouts) scout = free_[random.below(free_.size())];
  std::vector<Slots> neighbours(scouts.size());
  crew_.for_each(scouts.size() / kTile, [&](std::size_t b) {
    const auto found = std::span(neighbours).subspan(b * kTile, kTile);
    const auto words = links_.link(piece<Vertex>(scouts, b, kTile), free_);
    for (std::size_t c = 0; c < free_.size(); ++c) {
      for (auto rest = words[c]; rest != 0; rest &= rest - 1) {
        found[std::countr_zero(rest)].push_back(free_[c]);
      }
    }
    for (Slots& slots : found) {
      if (slots.size() >= limits_.vast || !is_dense(links_, slots)) slots.clear();
    }
  });
  for (Slots& slots : neighbours) arena_.leads.push_back(std::move(slots));
}

/// Gives the largest leads their rings, and drops the others.
void Drawing::ring_leads() {
  std::vector<Clique> leads = std::exchange(arena_.leads, {});
  for (Clique& lead : leads) keep_free(lead);
  std::ranges::stable_sort(leads, std::greater{}, &Clique::size);
  const std::size_t wanted = rules_.groups + kSpareGroups;
  // A lead that lies mostly in earlier ones is a variant, and shares the ring that has most of it.
  constexpr std::uint32_t kNowhere = UINT32_MAX;
  std::vector<std::uint32_t> homes(links_.slots(), kNowhere);
  std::vector<Slots> centres;
  for (Clique& lead : leads) {
    if (lead.size() < 2 || arena_.leads.size() >= kLeadsPerRing * wanted) break;
    if (std::ranges::count(arena_.leads, lead) > 0) continue;
    std::vector<std::size_t> shared(centres.size());
    for (const Vertex v : lead) {
      if (homes[v] != kNowhere) ++shared[homes[v]];
    }
    const auto most = std::ranges::max_element(shared);
    const bool is_variant = 2 * std::reduce(shared.begin(), shared.end()) > lead.size();
    if (!is_variant && centres.size() + arena_.vast.size() >= wanted) continue;
    add_ring(lead, is_variant ? most - shared.begin() : centres.size());
    if (!is_variant) {
      for (const Vertex v : lead) homes[v] = std::min<std::uint32_t>(homes[v], centres.size());
      centres.push_back(lead);
    }
    arena_.leads.push_back(std::move(lead));
  }

  // A slot can join a group only if its mean correlation with the members reaches the threshold.
  const std::vector<UnitSeries::Scores> scores = links_.series().closeness(centres, crew_);
  const std::int32_t bar = links_.series().threshold_score();
  std::vector<Slots> around(centres.size());
  crew_.for_each(centres.size(), [&](std::size_t i) {
    const std::size_t count = std::min(centres[i].size(), limits_.most_around) + limits_.margin;
    around[i] = highest(free_, count, bar, [&, &score = scores[i]](Vertex v) {
      return homes[v] <= i ? bar : score[v];
    });
  });
  for (const Slots& slots : around) add_ring(slots, ring_count_++);
}

}  // namespace

Arena draw_arena(const Links& links, std::span<const Clique> leads, GroupRules rules,
                 const ArenaLimits& limits, Random& random, Crew& crew) {
  return Drawing(links, rules, limits, crew).draw(leads, random);
}

}  // namespace comove
