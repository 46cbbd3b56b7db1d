#include "arena/drawing.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <iterator>
#include <utility>

#include "groups/crossover.hpp"

namespace comove {
namespace {

using Slots = std::vector<Vertex>;

/// A sample of this many slots meets nearly every group that holds a hundredth of the market.
constexpr std::size_t kScouts = 8 * kTile;
/// Close calls are listed among a vast group's members and this share more, and again once the
/// second share of those has drifted.
constexpr std::size_t kBeyondVastDivisor = 8;
constexpr std::size_t kWornDivisor = 100;

/// Whether nine in ten of the pairs in a sample of `slots` are edges.
bool is_dense(const Links& links, const Slots& slots) {
  Slots sample(std::min<std::size_t>(slots.size(), kTile));
  for (std::size_t i = 0; i < sample.size(); ++i)
    sample[i] = slots[i * slots.size() / sample.size()];
  const std::size_t linked = bit_matrix::count_bits(links.link(sample, sample));
  return sample.size() > 1 && 10 * linked >= 9 * sample.size() * sample.size();
}

}  // namespace

void Drawing::begin(const Groups& leads, GroupRules rules) {
  rules_ = rules;
  free_.clear();
  for (Vertex v = 0; v < links_.slots(); ++v) {
    if (links_.is_eligible(v)) free_.push_back(v);
  }
  vast_leads_.clear();
  leads_.clear();
  vast_.clear();
  for (Clique lead : leads) {
    std::erase_if(lead, [&](Vertex v) { return v >= links_.slots(); });
    const auto is_variant = [&](const Clique& vast) {
      return 2 * overlap(vast, lead) > lead.size();
    };
    if (lead.size() < limits_.vast) {
      leads_.push_back(std::move(lead));
    } else if (std::ranges::none_of(vast_leads_, is_variant)) {
      vast_leads_.push_back(std::move(lead));
    }
  }
  std::ranges::stable_sort(vast_leads_, std::greater{}, &Clique::size);
  if (vast_leads_.empty()) calls_.reset();
}

void Drawing::bar(const Clique& members) {
  std::vector<bool> is_member(links_.slots());
  for (const Vertex v : members) is_member[v] = true;
  std::erase_if(free_, [&](Vertex v) { return is_member[v]; });
}

std::size_t Drawing::prepare(const Groups& leads, GroupRules rules) {
  begin(leads, rules);
  for (const Clique& vast : vast_leads_) {
    bar(vast);
    if (&vast != &vast_leads_.front() || (calls_ && !calls_are_worn_) || links_.is_emerging())
      continue;
    Slots slots = nearest(links_, vast, free_, vast.size() / kBeyondVastDivisor, crew_);
    slots.insert(slots.begin(), vast.begin(), vast.end());
    calls_.emplace(links_.series(), slots, crew_);
    calls_are_worn_ = false;
  }
  prepared_for_ = leads;
  prepared_ = ring_leads(links_, leads_, free_, rules, vast_leads_.size(), limits_, crew_);
  return links_.slots() - std::ranges::count(prepared_->of_slot, 0) + 3 * limits_.loud;
}

Arena Drawing::draw(const Groups& leads, GroupRules rules, Work work) {
  work_ = work;
  begin(leads, rules);
  const std::size_t leads_given = leads_.size();
  if (!vast_leads_.empty()) follow_vast();
  const bool is_lost = leads.empty() || (!vast_leads_.empty() && vast_.empty());
  if (leads.empty()) sweep_along(free_);
  const std::array<Slots, 3> loud = loudest();
  // If the largest rises or falls are all one group, it may go on far beyond them.
  for (Slots side : std::span(loud).first(2)) {
    std::erase_if(side, [&](Vertex v) { return !std::ranges::binary_search(free_, v); });
    if (side.size() == limits_.loud && is_dense(links_, side)) sweep_along(side);
  }
  if (is_lost) scout();

  std::optional<Rings> rings = std::exchange(prepared_, std::nullopt);
  if (!rings || leads != prepared_for_ || leads_.size() != leads_given ||
      vast_.size() != vast_leads_.size()) {
    rings = ring_leads(links_, std::move(leads_), free_, rules, vast_.size(), limits_, crew_);
  }
  rings->of_slot.resize(links_.slots());
  for (const Slots& slots : loud) rings->add(slots, rings->count++);

  Arena arena{.vast = std::move(vast_), .leads = std::move(rings->leads)};
  const auto rings_of = [&](Vertex v) { return rings->of_slot[v]; };
  std::ranges::copy_if(free_, std::back_inserter(arena.slots), rings_of);
  std::ranges::stable_sort(arena.slots, std::greater{}, rings_of);
  std::ranges::transform(arena.slots, std::back_inserter(arena.rings), rings_of);
  return arena;
}

/// Only the first vast group is searched. One that is not vast will be searched in the arena.
Candidate Drawing::settle(const NearClique& near) {
  const bool is_first = vast_.empty() && near.slots.size() >= limits_.vast;
  return clique_within(near, is_first ? work_ : 0, random_(), crew_);
}

/// Finds what has become of the vast groups: from the close calls if it can, and else by sweeping.
void Drawing::follow_vast() {
  std::optional<CloseCalls::Answer> answer;
  if (calls_ && !links_.is_emerging()) answer = calls_->missing_pairs(links_.series(), crew_);
  calls_are_worn_ = !answer || kWornDivisor * answer->drifted > calls_->slots().size();
  if (answer) {
    Candidate vast = settle({{calls_->slots().begin(), calls_->slots().end()},
                             std::move(answer->missing),
                             std::move(answer->strays)});
    if (vast.members.size() >= limits_.vast) {
      bar(vast.members);
      vast_.push_back(std::move(vast));
    }
  }
  if (vast_.size() < vast_leads_.size()) sweep_along(vast_leads_[vast_.size()]);
}

/// Ranks the market by its closeness to `bearing`, and sweeps one group after another off the top.
void Drawing::sweep_along(const Slots& bearing) {
  std::vector<Contender> contenders = rank_along(links_, bearing, free_, crew_);
  std::vector<bool> is_swept(links_.slots());
  const std::size_t least = std::max<std::size_t>(rules_.min_size, limits_.steady_members / 2);
  for (std::size_t rank = vast_.size(); rank < rules_.groups; ++rank) {
    Candidate found = settle(sweep(links_, contenders, crew_));
    if (found.members.size() < least) return;
    for (const Vertex v : found.members) is_swept[v] = true;
    std::erase_if(contenders, [&](const Contender& c) { return is_swept[c.slot]; });
    if (found.members.size() < limits_.vast) {
      leads_.push_back(std::move(found.members));
    } else {
      bar(found.members);
      vast_.push_back(std::move(found));
    }
  }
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

/// Looks for groups that stand apart from the market. A member's neighbours are nearly its group.
void Drawing::scout() {
  if (free_.empty()) return;
  Slots scouts(kScouts);
  for (Vertex& scout : scouts) scout = free_[random_.below(free_.size())];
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
  for (Slots& slots : neighbours) leads_.push_back(std::move(slots));
}

}  // namespace comove
