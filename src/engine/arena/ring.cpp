#include "arena/ring.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <iterator>
#include <numeric>
#include <utility>

#include "search/vertex_set.hpp"

namespace comove {
namespace {

using Slots = std::vector<Vertex>;
using Misses = KnownSeries::Misses;

/// The loosest members rule out most, but the others are likelier to stay.
constexpr std::size_t kLoosestPivots = 4;

/// A slot is beyond a fringe if it is far from `far_pivots`: too far for an edge with any that
/// moves less than `calm` times the usual. So it cannot join if enough pivots stay and are that
/// calm.
struct Reach {
  std::size_t far_pivots;
  float calm;
};
constexpr std::array kReaches{Reach{6, 1.5F}, Reach{8, 2.5F}, Reach{11, 5}};

/// A slot's mean correlation with a group is a poor guide to how many members it misses. So it only
/// picks this many times as many slots as are wanted, whose misses are then counted.
constexpr std::size_t kShortlistFactor = 3;
constexpr std::size_t kMostLoosest = 512;
/// Earlier groups may let members go, so a ring has up to this share more of those.
constexpr std::size_t kTakenDivisor = 2;

/// Calls `task` with the number of each tile of so many slots. The crew is not woken for the few
/// that an ordinary close leaves.
void for_each_tile(const KnownSeries& series, std::size_t slots,
                   const std::function<void(std::size_t)>& task) {
  constexpr std::size_t kFewTiles = 3;
  const std::size_t tiles = count_tiles(slots);
  (tiles > kFewTiles ? series.crew() : Crew::alone()).for_each(tiles, task);
}

/// Each row's mean correlation with the columns.
template <std::size_t kWidth>
std::vector<float> closeness(const KnownSeries& series, std::span<const Vertex> columns,
                             std::span<const Vertex> rows,
                             const KnownSeries::Products<kWidth>* products) {
  // A faint slot counts as uncorrelated.
  const auto angle_of = [&](Vertex v) {
    return std::isnan(series.angle(v).sine) ? kernel::Angle{} : series.angle(v);
  };
  const auto count = static_cast<float>(columns.size());
  kernel::Angle mean;
  for (const Vertex v : columns) {
    mean.cosine += angle_of(v).cosine / (count * count * KnownSeries::kUnit);
    mean.sine += angle_of(v).sine / count;
  }
  std::vector<float> scores(rows.size());
  for (std::size_t i = 0; i < rows.size(); ++i) {
    int sum = 0;
    for (const std::int16_t product : products[i]) sum += product;
    const kernel::Angle own = angle_of(rows[i]);
    scores[i] = static_cast<float>(sum) * mean.cosine * own.cosine + mean.sine * own.sine;
  }
  return scores;
}

/// Sorts `slots` by their keys, and keeps the first `count`.
template <typename Key>
void keep_least(Slots& slots, const std::vector<Key>& keys, std::size_t count) {
  std::vector<std::pair<Key, Vertex>> keyed(slots.size());
  for (std::size_t i = 0; i < slots.size(); ++i) keyed[i] = {keys[i], slots[i]};
  slots.resize(std::min(count, slots.size()));
  std::nth_element(keyed.begin(), keyed.begin() + std::ssize(slots), keyed.end());
  std::sort(keyed.begin(), keyed.begin() + std::ssize(slots));
  for (std::size_t i = 0; i < slots.size(); ++i) slots[i] = keyed[i].second;
}

Slots loosest_first(const KnownSeries& series, Slots members) {
  Slots sample(std::min<std::size_t>(members.size(), kTile));
  for (std::size_t i = 0; i < sample.size(); ++i) {
    sample[i] = members[i * members.size() / sample.size()];
  }
  std::vector<KnownSeries::Products<kTile>> products(members.size());
  series.multiply(sample, members, products.data());
  keep_least(members, closeness(series, sample, members, products.data()), members.size());
  return members;
}

/// Keeps the rows that may miss none of the columns in `among`.
void drop_missing(Slots& rows, const Misses* misses, std::uint64_t among) {
  std::size_t kept = 0;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    rows[kept] = rows[i];
    kept += (misses[i].sure & among) == 0 ? 1 : 0;
  }
  rows.resize(kept);
}

/// Keeps the hopefuls that may miss none of a few members.
void sift(const KnownSeries& series, std::span<const Vertex> members, Slots& hopefuls) {
  drop_missing(hopefuls, series.find_misses(members, hopefuls).data(), low_bits(members.size()));
}

/// Of up to kTile hopefuls, a bit for each that fits all the members.
std::uint64_t find_fitting(const KnownSeries& series, std::span<const Vertex> hopefuls,
                           std::span<const Vertex> members) {
  std::uint64_t fitting = low_bits(hopefuls.size());
  // The loosest come first, and mostly make it needless to read the others.
  for (std::size_t count = kTile; !members.empty() && fitting != 0; count *= 2) {
    const auto some = piece(members, 0, count);
    members = members.subspan(some.size());
    const std::vector<Misses> misses = series.find_misses(hopefuls, some);
    for (const Misses& own : misses) fitting &= ~own.sure;
    for (std::size_t i = 0; i < some.size() && fitting != 0; ++i) {
      if ((misses[i].possible & fitting) != 0)
        fitting &= ~series.settle(hopefuls, some[i], misses[i], fitting);
    }
  }
  return fitting;
}

/// Adds to a clique as many of the `hopefuls`, in their order, as fit. None of them is a member.
/// `members` are the clique's, with the loosest first.
Clique add_fitting(const KnownSeries& series, Clique clique, const Slots& members, Slots hopefuls) {
  if (hopefuls.size() > kTile) sift(series, piece<Vertex>(members, 0, KnownSeries::kFew), hopefuls);
  if (hopefuls.size() > kTile) sift(series, piece<Vertex>(members, 0, kTile), hopefuls);
  std::vector<std::uint64_t> fit_clique(count_tiles(hopefuls.size()));
  for_each_tile(series, hopefuls.size(), [&](std::size_t b) {
    fit_clique[b] = find_fitting(series, piece<Vertex>(hopefuls, b, kTile), members);
  });
  Slots added;
  for (std::size_t b = 0; b < fit_clique.size(); ++b) {
    if (fit_clique[b] == 0) continue;
    const auto columns = piece<Vertex>(hopefuls, b, kTile);
    std::uint64_t fitting = fit_clique[b] & find_fitting(series, columns, added);
    if (fitting == 0) continue;
    const std::vector<Misses> own = series.find_misses(columns, columns);
    while (fitting != 0) {
      const int c = std::countr_zero(fitting);
      fitting &= fitting - 1;
      fitting &= ~series.settle(columns, columns[c], own[c], fitting);
      added.push_back(columns[c]);
    }
  }
  const auto sorted = std::ssize(clique);
  clique.insert(clique.end(), added.begin(), added.end());
  std::sort(clique.begin() + sorted, clique.end());
  std::inplace_merge(clique.begin(), clique.begin() + sorted, clique.end());
  return clique;
}

}  // namespace

Ring::Ring(const KnownSeries& series, const Clique& centre, const Clique& also,
           const FreeSlots& free, std::size_t around)
    : series_(&series),
      slots_(loosest_first(series, centre)),
      places_(series.slots(), kOutside),
      is_drawn_closed_(series.is_closed()),
      is_caught_up_(series.is_closed()) {
  const std::size_t members = slots_.size();
  for (std::size_t p = 0; p < kPivots; ++p) {
    const std::size_t spread = (p + 1 - kLoosestPivots) * members / (kPivots - kLoosestPivots + 1);
    pivots_.push_back(slots_[p < kLoosestPivots ? p % members : spread]);
  }
  std::ranges::set_difference(also, centre, std::back_inserter(slots_));
  const auto mark = [&] {
    for (std::size_t place = 0; place < slots_.size(); ++place) places_[slots_[place]] = place;
  };
  mark();

  // A slot can join a group only if its mean correlation with the members reaches the threshold.
  const std::span<const Vertex> all = series.first(series.slots());
  const auto with_pivots =
      std::make_unique_for_overwrite<KnownSeries::Products<kPivots>[]>(all.size());
  series.multiply(pivots_, all, with_pivots.get());
  const std::vector<float> scores = closeness(series, pivots_, all, with_pivots.get());
  const float bar = series.threshold() - series.usual_sine();
  std::array<Slots, 2> lists;
  std::array<std::vector<float>, 2> keys;
  for (Vertex v = 0; v < series.slots(); ++v) {
    if (scores[v] <= bar || has(v) || !series.is_eligible(v)) continue;
    lists[free[v]].push_back(v);
    // Of those that are taken, the loosest are the likeliest to be let go.
    keys[free[v]].push_back(free[v] != 0 ? -scores[v] : scores[v]);
  }
  for (const int side : {1, 0}) {
    const std::size_t count = side == 1 ? around : series.is_closed() ? 0 : around / kTakenDivisor;
    keep_least(lists[side], keys[side], kShortlistFactor * count);
    std::ranges::copy(nearest(std::move(lists[side]), members, count), std::back_inserter(slots_));
  }
  mark();

  sorted_ = slots_;
  std::ranges::sort(sorted_);
  for (const Vertex v : sorted_) sorted_places_.push_back(places_[v]);
  const std::size_t size = slots_.size();
  products_ =
      std::make_unique_for_overwrite<KnownSeries::Products<kTile>[]>(count_tiles(size) * size);
  for_each_tile(series, size, [&](std::size_t b) {
    series.multiply(piece<Vertex>(slots_, b, kTile), slots_, &products_[b * size]);
  });
  list_fringes(with_pivots.get());
}

/// A ring that is drawn after the close has one fringe, with all the rest of the market.
void Ring::list_fringes(const KnownSeries::Products<kPivots>* products) {
  std::array<std::int16_t, kReaches.size()> bars{};
  for (std::size_t i = 0; i < bars.size(); ++i) {
    bars[i] =
        is_drawn_closed_ ? INT16_MIN : series_->far_product(series_->calm_sine(kReaches[i].calm));
  }
  const auto is_beyond = [&](Vertex v, std::size_t i) {
    std::uint16_t count = 0;
    for (const std::int16_t product : products[v]) count += product < bars[i] ? 1 : 0;
    return count >= kReaches[i].far_pivots;
  };
  fringes_.resize(kReaches.size());
  for (Vertex v = 0; v < series_->slots(); ++v) {
    // To be beyond a reach is to be beyond the shorter ones.
    std::size_t i = kReaches.size();
    while (i > 0 && !is_beyond(v, i - 1)) --i;
    if (i == kReaches.size() || has(v)) continue;
    fringes_[i].slots.push_back(v);
    fringes_[i].products.push_back(products[v]);
  }
  if (is_drawn_closed_) return;
  near_products_.resize(fringes_.front().slots.size());
  series_->multiply(piece(slots(), 0, kTile), fringes_.front().slots, near_products_.data());
}

/// The `count` of the shortlist that miss fewest of the loosest members, in that order.
Slots Ring::nearest(Slots shortlist, std::size_t members, std::size_t count) const {
  const auto loosest = slots().first(std::min(members, kMostLoosest));
  std::vector<std::uint64_t> keys(shortlist.size());
  std::iota(keys.begin(), keys.end(), 0);
  std::vector<std::vector<Misses>> misses(count_tiles(loosest.size()));
  for_each_tile(*series_, loosest.size(), [&](std::size_t b) {
    misses[b] = series_->find_misses(piece(loosest, b, kTile), shortlist);
  });
  for (std::size_t b = 0; b < misses.size(); ++b) {
    const std::uint64_t columns = low_bits(piece(loosest, b, kTile).size());
    for (std::size_t i = 0; i < keys.size(); ++i) {
      keys[i] += std::popcount(misses[b][i].sure & columns) * keys.size();
    }
  }
  keep_least(shortlist, keys, count);
  return shortlist;
}

Ring::Places Ring::places_of(const Clique& slots) const {
  std::vector<std::uint64_t> bits(count_tiles(slots_.size()));
  for (const Vertex v : slots) {
    if (has(v)) bits[places_[v] / 64] |= std::uint64_t{1} << places_[v] % 64;
  }
  Places places;
  places.reserve(slots.size());
  for_each_bit(bits, [&](Vertex place) { places.push_back(place); });
  return places;
}

Clique Ring::slots_at(const Places& places) const {
  std::vector<std::uint8_t> is_listed(slots_.size());
  for (const std::uint32_t place : places) is_listed[place] = 1;
  Clique slots(places.size() + 1);
  std::size_t count = 0;
  for (std::size_t i = 0; i < sorted_.size(); ++i) {
    slots[count] = sorted_[i];
    count += is_listed[sorted_places_[i]];
  }
  slots.resize(count);
  return slots;
}

void Ring::catch_up() {
  if (!series_->is_closed() || std::exchange(is_caught_up_, true)) return;
  Slots replaced;
  std::ranges::copy_if(series_->unforeseen(), std::back_inserter(replaced),
                       [&](Vertex v) { return has(v); });
  if (replaced.empty()) return;
  std::ranges::sort(replaced);
  const Places places = places_of(replaced);
  for (std::size_t i = 0; i < places.size(); ++i) replaced[i] = slots_[places[i]];
  const std::size_t size = slots_.size();
  std::vector<KnownSeries::Products<kPivots>> fresh(size);
  for (std::size_t b = 0; b * kPivots < places.size(); ++b) {
    series_->multiply(piece<Vertex>(replaced, b, kPivots), slots_, fresh.data());
    for (std::size_t c = 0; const std::uint32_t place : piece<Vertex>(places, b, kPivots)) {
      for (std::size_t other = 0; other < size; ++other) {
        products_[place / kTile * size + other][place % kTile] = fresh[other][c];
        products_[other / kTile * size + place][other % kTile] = fresh[other][c];
      }
      ++c;
    }
  }
}

void Ring::find_misses(std::size_t block, std::span<const std::uint32_t> places,
                       Misses* out) const {
  series_->find_misses<kTile>(piece(slots(), block, kTile),
                              {&products_[block * slots_.size()], slots_.data(), places}, out);
}

Clique Ring::extend(Clique clique, const FreeSlots& free) const {
  const Places places = places_of(clique);
  const std::optional<Slots> outside = hopefuls_outside(clique, places, free);
  if (!outside) return extend_unprepared(*series_, std::move(clique), free);
  Slots hopefuls = hopefuls_inside(places, free);
  if (hopefuls.empty() && outside->empty()) return clique;
  hopefuls.insert(hopefuls.end(), outside->begin(), outside->end());
  Slots members;
  members.reserve(clique.size());
  for (const std::uint32_t place : places) members.push_back(slots_[place]);
  std::ranges::remove_copy_if(clique, std::back_inserter(members),
                              [&](Vertex v) { return has(v); });
  return add_fitting(*series_, std::move(clique), members, std::move(hopefuls));
}

/// The ring's free slots, other than the members, that miss none of them.
Slots Ring::hopefuls_inside(const Places& members, const FreeSlots& free) const {
  std::vector<std::uint64_t> is_member(count_tiles(slots_.size()));
  for (const std::uint32_t place : members) is_member[place / 64] |= std::uint64_t{1} << place % 64;
  Places left;
  for (std::uint32_t place = 0; place < slots_.size(); ++place) {
    if (free[slots_[place]] != 0 && (is_member[place / 64] >> place % 64 & 1) == 0)
      left.push_back(place);
  }
  std::vector<Misses> misses(left.size());
  // Few are left by the time that any pair has to be settled.
  for (const bool settles : {false, true}) {
    for (std::size_t b = 0; b < is_member.size() && !left.empty(); ++b) {
      if (is_member[b] == 0) continue;
      find_misses(b, left, misses.data());
      for (std::size_t i = 0; settles && i < left.size(); ++i) {
        misses[i].sure =
            series_->settle(piece(slots(), b, kTile), slots_[left[i]], misses[i], is_member[b]);
      }
      drop_missing(left, misses.data(), is_member[b]);
    }
  }
  for (Vertex& place : left) place = slots_[place];
  return left;
}

/// The free slots outside the ring and the clique that the pivots cannot rule out, unless too few
/// calm pivots are left to rule out those beyond the fringe.
std::optional<Slots> Ring::hopefuls_outside(const Clique& clique, const Places& members,
                                            const FreeSlots& free) const {
  std::uint64_t staying = 0;
  std::vector<float> sines;
  for (std::size_t p = 0; p < kPivots; ++p) {
    const Vertex v = pivots_[p];
    if (series_->is_unforeseen(v) || !std::ranges::binary_search(clique, v)) continue;
    staying |= std::uint64_t{1} << p;
    sines.push_back(is_drawn_closed_ ? 0 : std::abs(series_->angle(v).sine));
  }
  const auto* const reach = std::ranges::find_if(kReaches, [&](Reach some) {
    const auto is_calm = [most = series_->calm_sine(some.calm)](float sine) {
      return sine <= most;
    };
    return std::ranges::count_if(sines, is_calm) + some.far_pivots > kPivots;
  });
  if (reach == kReaches.end()) return std::nullopt;
  std::uint64_t loosest = 0;
  for (std::size_t i = 0; i < members.size() && members[i] < kTile; ++i) {
    loosest |= std::uint64_t{!series_->is_unforeseen(slots_[members[i]])} << members[i];
  }

  Slots left;
  for (const Fringe& fringe : std::span(fringes_).first(reach - kReaches.begin() + 1)) {
    Places rows;
    std::ranges::copy_if(series_->first(fringe.slots.size()), std::back_inserter(rows),
                         [&](Vertex row) { return free[fringe.slots[row]] != 0; });
    std::vector<Misses> misses(rows.size());
    series_->find_misses<kPivots>(pivots_, {fringe.products.data(), fringe.slots.data(), rows},
                                  misses.data());
    drop_missing(rows, misses.data(), staying);
    if (&fringe == &fringes_.front() && !near_products_.empty()) {
      series_->find_misses<kTile>(piece(slots(), 0, kTile),
                                  {near_products_.data(), fringe.slots.data(), rows},
                                  misses.data());
      drop_missing(rows, misses.data(), loosest);
    }
    for (const std::uint32_t row : rows) left.push_back(fringe.slots[row]);
  }
  std::erase_if(left, [&](Vertex v) { return series_->is_unforeseen(v); });
  left.insert(left.end(), series_->unforeseen().begin(), series_->unforeseen().end());
  std::erase_if(left, [&](Vertex v) {
    return free[v] == 0 || has(v) || !series_->is_eligible(v) ||
           std::ranges::binary_search(clique, v);
  });
  return left;
}

Clique extend_unprepared(const KnownSeries& series, Clique clique, const FreeSlots& free) {
  FreeSlots is_left = free;
  for (const Vertex v : clique) is_left[v] = 0;
  Slots hopefuls;
  std::ranges::copy_if(series.first(series.slots()), std::back_inserter(hopefuls),
                       [&](Vertex v) { return is_left[v] != 0 && series.is_eligible(v); });
  const Slots members = loosest_first(series, clique);
  return add_fitting(series, std::move(clique), members, std::move(hopefuls));
}

}  // namespace comove
