#include "arena/ring_ranking.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "groups/crossover.hpp"

namespace comove {
namespace {

/// A ring is drawn again around what it gave at most this often.
constexpr int kMostDraws = 8;
/// The search for the first group has up to this many spells. After the close, another follows only
/// if the last has brought in more than the second share of the members.
constexpr int kSpells = 3;
constexpr std::size_t kFarDivisor = 12;
constexpr std::size_t kMostRivals = 3;
/// How much one step is expected to enlarge a group at most, in shares of the usual sine. One that
/// grows more is found all the same, and the ranks below it are given back.
constexpr float kLeastGrowth = 0.3F;
constexpr float kMostGrowth = 2;
/// Two leads are nearly the same if no more than this share of their members differ.
constexpr std::size_t kSameDivisor = 8;
/// A lead from the largest moves is tried if it has this many members, whatever the last rank has.
constexpr std::size_t kTellingMoves = 3 * kLeadSample / 4;
/// A group that was not shown has to be larger than one that was by this share.
constexpr std::size_t kLeadDivisor = 32;
/// A seed may be a small part of its group, so its ring has more slots and more are contested.
constexpr std::size_t kSeedRoom = 512;
constexpr std::size_t kSeedMisses = 16;
/// Leads from a sample are tried until this many have taken no rank.
constexpr std::size_t kMostFailures = 2;
/// No lead tells of a group that has grown slowly, so the market is sampled after this many
/// versions. If there was no time for that before the close, it is done after it, for one group a
/// version.
constexpr std::size_t kSampleDue = 8;
constexpr std::size_t kSampleOverdue = 12;

/// How many slots a ring has beside its lead. Only the first group has to be the largest exactly.
std::size_t count_around(std::size_t members, bool may_be_first) {
  return may_be_first ? std::min<std::size_t>(2 * members, 1600) + 128 : members / 3 + 48;
}

/// A later group is mostly settled before the close, and keeps its members unless a change pays.
Contest::Effort effort_for(bool may_be_first, bool is_brief, Work work) {
  const Contest::Effort first_before{.room_per_member = 0.5,
                                     .room = 256,
                                     .misses_per_member = 0.04,
                                     .misses = 40,
                                     .work_per_vertex = 3000,
                                     .most_work = work};
  const Contest::Effort first_after{.room_per_member = 0.25,
                                    .room = 192,
                                    .misses_per_member = 0.02,
                                    .misses = 28,
                                    .work_per_vertex = 1500,
                                    .most_work = work};
  const Contest::Effort later_before{.room_per_member = 0.25,
                                     .room = 64,
                                     .misses_per_member = 0.02,
                                     .misses = 16,
                                     .work_per_vertex = 1500,
                                     .most_work = work / 4,
                                     .newcomers_per_gain = 8};
  const Contest::Effort later_after{.room_per_member = 0.04,
                                    .room = 24,
                                    .misses_per_member = 0,
                                    .misses = 3,
                                    .work_per_vertex = 200,
                                    .most_work = work / 32,
                                    .newcomers_per_gain = 8};
  if (is_brief) return may_be_first ? first_after : later_after;
  return may_be_first ? first_before : later_before;
}

/// The share by which the closing step may have enlarged a group. It draws the members together
/// only so far as it moves them the same way.
float most_growth(const KnownSeries& series, const Clique& members) {
  constexpr std::size_t kSample = 32;
  float sum = 0;
  for (std::size_t i = 0; i < kSample && !members.empty(); ++i) {
    sum += series.angle(members[i * members.size() / kSample]).sine;
  }
  const float common = sum / kSample / series.usual_sine();
  return std::fmin(kMostGrowth, kLeastGrowth + common * common) * series.usual_sine();
}

std::size_t differing(const Clique& a, const Clique& b) {
  return std::min(a.size(), b.size()) - overlap(a, b);
}

}  // namespace

void RingRanking::add(const Groups& previous, const Groups& leads) {
  Groups all = previous;
  all.insert(all.end(), leads.begin(), leads.end());
  for (Clique& lead : all) std::erase_if(lead, [&](Vertex v) { return v >= series_.slots(); });
  const Groups shown(all.begin(), all.begin() + std::ssize(previous));
  std::ranges::stable_sort(all, std::greater{}, &Clique::size);
  for (const Clique& lead : all) add_lead(lead);
  for (Entry& entry : entries_) {
    const auto kin = std::ranges::find_if(shown, [&](const Clique& group) {
      return 2 * overlap(group, entry.lead) > std::min(group.size(), entry.lead.size());
    });
    if (kin != shown.end() && kin->size() < most_members_) entry.favoured = *kin;
  }
}

/// A lead that lies mostly in another is a variant of it, and only the larger is kept. But those
/// that may be first are kept as rivals, unless they are nearly the same.
void RingRanking::add_lead(const Clique& lead) {
  if (lead.size() < 2 || lead.size() >= most_members_) return;
  std::size_t largest = 0;
  for (const Entry& entry : entries_) largest = std::max(largest, entry.given_size);
  const bool may_be_first = lead.size() * (1 + series_.usual_sine()) >= largest;
  std::size_t rivals = 0;
  for (Entry& entry : entries_) {
    const std::size_t apart = differing(entry.lead, lead);
    const std::size_t size = std::min(entry.lead.size(), lead.size());
    if (2 * apart >= size) continue;
    if (may_be_first && kSameDivisor * apart > size && ++rivals < kMostRivals) continue;
    if (lead.size() > entry.given_size && !series_.is_closed())
      entry = {.lead = lead, .given_size = lead.size()};
    return;
  }
  entries_.push_back({.lead = lead, .given_size = lead.size()});
}

Groups RingRanking::rank(Task task) {
  task_ = std::move(task);
  begin();
  if (!series_.is_closed() || !was_prepared_) {
    search_side_by_side(/*is_brief=*/false);
  } else if (count_led() >= many_members_) {
    fill_first_rank();
    search_side_by_side(/*is_brief=*/true);
  }
  fill_ranks();
  // A step that called for a sweep has moved the whole market, so its largest moves tell nothing.
  if (series_.is_closed() && task_.found.empty()) {
    try_moves(Shift::kRise);
    try_moves(Shift::kFall);
  }
  if (!series_.is_closed() || !was_prepared_) try_moves(Shift::kLeaving);
  was_prepared_ = !series_.is_closed() && !task_.stop.stop_requested();
  if (series_.is_closed()) unsampled_ = task_.found.empty() ? unsampled_ + 1 : 0;
  if (task_.is_lost || ranked_.size() < task_.rules.groups ||
      (!series_.is_closed() && unsampled_ >= kSampleDue)) {
    if (const auto gains = try_sample(SIZE_MAX)) unsampled_ = *gains > 0 ? kSampleDue : 0;
  } else if (series_.is_closed() && unsampled_ > kSampleOverdue && try_sample(1) == 0) {
    unsampled_ = 0;
  }

  Groups groups;
  for (const Entry* entry : ranked_) groups.push_back(entry->found);
  return groups;
}

void RingRanking::begin() {
  free_.assign(series_.slots(), 1);
  ranked_.clear();
  std::erase_if(entries_, [](const Entry& entry) { return entry.lead.empty(); });
  for (Entry& entry : entries_) {
    if (series_.is_closed()) {
      if (!entry.found.empty()) entry.lead = std::exchange(entry.found, {});
      entry.was_searched_as_first = false;
    }
    entry.is_ranked = entry.is_admitted = false;
    entry.hope = hope_of(entry);
  }
  for (const Clique& clique : task_.found)
    entries_.push_back({.found = clique, .hope = clique.size()});
  for (Clique& group : task_.given) {
    take_rank(entries_.emplace_back(Entry{.found = std::move(group), .is_maximal = true}));
  }
}

Clique RingRanking::free_part(const Clique& slots) const {
  Clique part;
  std::ranges::copy_if(slots, std::back_inserter(part), [&](Vertex v) { return free_[v] != 0; });
  return part;
}

std::size_t RingRanking::hope_of(const Entry& entry) const {
  const auto count_free = [&](const Clique& slots) {
    std::size_t count = 0;
    for (const Vertex v : slots) count += free_[v];
    return count;
  };
  const std::size_t left = count_free(entry.found);
  if (left > 0 && left == entry.found.size()) return left;
  const std::size_t size = std::max(left, count_free(entry.lead));
  const float growth = series_.is_closed() ? most_growth(series_, entry.lead)
                       : ranked_.empty()   ? kMostGrowth * series_.usual_sine()
                                           : 0;
  return size + static_cast<std::size_t>(growth * static_cast<float>(size));
}

/// Groups of about one size would take turns at the last rank, so one that was not shown needs a
/// small lead to come in. The first rank goes by size alone.
std::pair<std::size_t, bool> RingRanking::claim_of(const Entry& entry) const {
  const bool was_shown = !entry.favoured.empty();
  const bool needs_lead =
      series_.is_closed() && !was_shown && !entry.is_admitted && !ranked_.empty();
  return {entry.hope - (needs_lead ? entry.hope / kLeadDivisor : 0), was_shown};
}

std::size_t RingRanking::size_to_beat() const {
  return ranked_.size() < task_.rules.groups ? task_.rules.min_size - 1
                                             : ranked_.back()->found.size();
}

/// It ends because an entry is searched again only after the ranks have changed, and their sizes
/// only ever improve.
void RingRanking::fill_ranks() {
  while (!task_.stop.stop_requested()) {
    Entry* best = nullptr;
    for (Entry& entry : entries_) {
      if (!entry.is_ranked && (best == nullptr || claim_of(entry) > claim_of(*best))) best = &entry;
    }
    if (best == nullptr) return;
    const bool is_full = ranked_.size() == task_.rules.groups;
    if ((is_full ? claim_of(*best).first : best->hope) <= size_to_beat()) return;
    const std::size_t hope = best->hope;
    if (!is_seed(*best)) best->hope = hope_of(*best);
    if (best->hope < hope) continue;
    if (advance(*best)) {
      best->hope = best->found.size();
    } else if (!ranked_.empty() && ranked_.back()->found.size() < best->found.size()) {
      best->is_admitted = true;
      give_back_ranks_below(best->found.size());
    } else {
      take_rank(*best);
    }
  }
}

void RingRanking::fill_first_rank() {
  if (!ranked_.empty()) return;
  const auto ranks = std::exchange(task_.rules.groups, 1);
  fill_ranks();
  task_.rules.groups = ranks;
}

std::size_t RingRanking::count_led() const {
  std::size_t members = 0;
  for (const Entry& entry : entries_) members += entry.lead.size();
  return members;
}

/// Does the next thing that the entry lacks for a rank, and returns whether there was any.
bool RingRanking::advance(Entry& entry) {
  const bool is_whole = !entry.found.empty() &&
                        std::ranges::all_of(entry.found, [&](Vertex v) { return free_[v] != 0; });
  if (entry.lead.empty() || (is_whole && entry.found.size() >= most_members_)) {
    if (!is_whole) entry.found = free_part(entry.found);
    if (is_whole && entry.is_maximal) return false;
    if (series_.is_closed())
      entry.found = extend_unprepared(series_, std::move(entry.found), free_);
  } else if (!is_whole || (ranked_.empty() && !entry.was_searched_as_first)) {
    const Clique before = is_whole ? entry.found : Clique{};
    if (is_whole) entry.lead = before;
    search(entry);
    if (entry.found.size() < before.size()) {
      entry.found = series_.is_closed() ? entry.ring->extend(before, free_) : before;
    }
  } else if (!entry.is_maximal && series_.is_closed()) {
    entry.found = entry.ring->extend(std::move(entry.found), free_);
  } else {
    return false;
  }
  entry.is_maximal = true;
  return true;
}

void RingRanking::draw(Entry& entry, const Clique& centre, const Turn& turn) const {
  entry.ring.reset();
  entry.ring.emplace(
      series_, centre, entry.favoured, turn.free,
      is_seed(entry) ? kSeedRoom + centre.size() : count_around(centre.size(), turn.may_be_first));
  entry.drawn_size = centre.size();
}

Clique RingRanking::search_ring(const Entry& entry, Clique start, const Turn& turn) const {
  const bool may_be_first = turn.may_be_first;
  Contest::Effort effort = effort_for(may_be_first, turn.is_brief, task_.work);
  if (is_seed(entry)) {
    effort.room += kSeedRoom;
    effort.misses = std::max(effort.misses, kSeedMisses);
  }
  for (const Entry& other : entries_) {
    if (may_be_first && &other != &entry) effort.rival = std::max(effort.rival, other.found.size());
  }
  for (int spell = 1;; ++spell) {
    Clique found = turn.contest.run(*entry.ring, turn.free, start, entry.favoured, effort);
    // A clique that has moved far has other outsiders near it, which the next spell contests.
    const bool is_settled =
        turn.is_brief && kFarDivisor * (found.size() - overlap(found, start)) <= found.size();
    if (!may_be_first || is_settled || !Contest::may_beat(found.size(), effort) ||
        spell == kSpells || task_.stop.stop_requested())
      return found;
    start = std::move(found);
  }
}

void RingRanking::search(Entry& entry) {
  const Turn turn{free_, contest_, ranked_.empty(), series_.is_closed()};
  Clique start = std::max(free_part(entry.lead), free_part(entry.found),
                          [](const Clique& a, const Clique& b) { return a.size() < b.size(); });
  if (!series_.is_closed() && entry.was_searched_as_first && !turn.may_be_first) {
    // It has lost the first rank, but may win it at the close.
    Entry& rival = entries_.emplace_back(std::exchange(entry, {entry.lead, entry.given_size}));
    entry.favoured = rival.favoured;
    rival.lead = rival.found;
    rival.hope = 0;
  }
  search_from(entry, std::move(start), turn);
}

void RingRanking::search_from(Entry& entry, Clique start, const Turn& turn) const {
  const bool is_closed = series_.is_closed();
  start.resize(std::min(start.size(), most_members_));
  if (!entry.ring || !is_closed) draw(entry, start, turn);
  entry.ring->catch_up();
  for (int draws = 1;; ++draws) {
    Clique found = search_ring(entry, start, turn);
    if (is_closed && !found.empty()) found = entry.ring->extend(std::move(found), turn.free);
    // A ring that was prepared is left only by a group that has outgrown it.
    const bool has_left =
        is_closed && !entry.ring->is_drawn_closed()
            ? found.size() > (2 * entry.drawn_size + entry.ring->slots().size()) / 3 + 8
            : found.size() > overlap(found, start) + start.size() / 8 + 2;
    start = std::move(found);
    const bool is_hopeless = 3 * start.size() < 2 * size_to_beat();
    if (!has_left || is_hopeless || draws == kMostDraws || start.size() >= most_members_ ||
        task_.stop.stop_requested())
      break;
    draw(entry, start, turn);
  }
  entry.found = std::move(start);
  entry.was_searched_as_first = turn.may_be_first;
  if (entry.found.empty()) entry.lead.clear();
}

/// Each may take slots from the leads below it. If two take the same, the smaller is searched again
/// when its turn comes. Brief searches are for all that have had none since the close, and long
/// ones for those that have no ring.
void RingRanking::search_side_by_side(bool is_brief) {
  std::vector<Entry*> order;
  for (Entry& entry : entries_) {
    if (!entry.is_ranked && !entry.lead.empty()) order.push_back(&entry);
  }
  std::ranges::stable_sort(order, std::greater{}, &Entry::hope);
  struct Job {
    Entry* entry;
    Clique start;
    FreeSlots free;
    std::uint64_t seed;
  };
  std::vector<Job> jobs;
  FreeSlots free = free_;
  std::size_t last_size = SIZE_MAX;
  for (std::size_t rank = ranked_.size(); Entry * entry : order) {
    Clique start = entry->lead;
    std::erase_if(start, [&](Vertex v) { return free[v] == 0; });
    if (2 * start.size() <= entry->lead.size()) continue;
    if (rank >= task_.rules.groups && entry->hope <= last_size) break;
    if (rank < task_.rules.groups) last_size = start.size();
    if (rank++ > 0 && (is_brief ? entry->found.empty() : !entry->ring))
      jobs.push_back({entry, start, free, random_()});
    for (const Vertex v : start) free[v] = 0;
  }
  crew_.for_each(jobs.size(), [&](std::size_t i) {
    if (task_.stop.stop_requested()) return;
    Job& job = jobs[i];
    Contest contest(series_, job.seed);
    search_from(*job.entry, std::move(job.start),
                {.free = job.free, .contest = contest, .is_brief = is_brief});
    job.entry->is_maximal = false;
    job.entry->hope = job.entry->found.size();
  });
}

void RingRanking::take_rank(Entry& entry) {
  for (const Vertex v : entry.found) free_[v] = 0;
  entry.is_ranked = true;
  ranked_.push_back(&entry);
}

void RingRanking::give_back_ranks_below(std::size_t size) {
  for (; !ranked_.empty() && ranked_.back()->found.size() < size; ranked_.pop_back()) {
    for (const Vertex v : ranked_.back()->found) free_[v] = 1;
    ranked_.back()->is_ranked = false;
  }
  for (Entry& entry : entries_) {
    if (entry.is_ranked) continue;
    entry.is_maximal = false;
    entry.hope = hope_of(entry);
  }
}

/// For a small part of what may be a large group. Returns whether that took a rank.
bool RingRanking::try_lead(Clique lead) {
  if (lead.size() < 2 || task_.stop.stop_requested()) return false;
  Entry& entry = entries_.emplace_back(
      Entry{.lead = std::move(lead), .is_admitted = true, .hope = kSeedsHope});
  fill_ranks();
  entry.given_size = entry.found.size();
  return entry.is_ranked;
}

void RingRanking::try_moves(Shift shift) {
  for (std::size_t tries = 0; tries < task_.rules.groups; ++tries) {
    const std::size_t least = std::min(2 * size_to_beat() / 3 + 1, kTellingMoves);
    std::vector<Vertex> slots = largest_moves(series_, shift, free_);
    if (slots.size() < least) return;
    Clique lead = lead_among(series_, std::move(slots));
    if (lead.size() < least || !try_lead(std::move(lead))) return;
  }
}

/// Returns how many groups it has added, unless it was stopped.
std::optional<std::size_t> RingRanking::try_sample(std::size_t most_gains) {
  if (task_.stop.stop_requested()) return {};
  MarketSample found = survey(series_, free_, random_, crew_);
  std::ranges::stable_sort(found.apart, std::greater{}, &Clique::size);
  std::size_t gains = 0;
  for (std::size_t tries = 0; Clique & lead : found.apart) {
    if (lead.size() >= most_members_) lead.resize(most_members_ / 2);
    if (Clique part = free_part(lead);
        2 * part.size() > lead.size() && part.size() > size_to_beat()) {
      if (++tries > 2 * task_.rules.groups || gains == most_gains) break;
      gains += try_lead(std::move(part)) ? 1 : 0;
    }
  }
  for (std::size_t failures = 0; failures < kMostFailures && gains < most_gains;) {
    std::vector<Vertex> hubs = free_part(found.hubs);
    hubs.resize(std::min(hubs.size(), kLeadSample));
    const Clique lead = lead_among(series_, std::move(hubs));
    std::erase_if(found.hubs, [&](Vertex v) { return std::ranges::binary_search(lead, v); });
    ++(try_lead(lead) ? gains : failures);
  }
  if (task_.stop.stop_requested()) return {};
  return gains;
}

Groups RingRanking::runners_up() const {
  Groups cliques;
  for (const Entry& entry : entries_) {
    if (!entry.is_ranked && entry.ring)
      cliques.push_back(entry.found.empty() ? entry.lead : entry.found);
  }
  return cliques;
}

std::size_t RingRanking::ringed() const {
  std::vector<std::uint8_t> is_ringed(series_.slots());
  for (const Entry& entry : entries_) {
    if (!entry.ring) continue;
    for (const Vertex slot : entry.ring->slots()) {
      if (slot < is_ringed.size()) is_ringed[slot] = 1;
    }
  }
  return std::ranges::count(is_ringed, 1);
}

}  // namespace comove
