#include "arena/leads.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <iterator>
#include <utility>

namespace comove {
namespace {

using Slots = std::vector<Vertex>;

/// A sample of this many slots meets nearly every group that holds a hundredth of the market.
constexpr std::size_t kSurveySample = std::size_t{8} * kTile;
/// A move stands out if it is this many times the usual one, or if it has this share of its series.
constexpr float kStandsOut = 2.5F;
constexpr float kLargeShare = 0.3F;

}  // namespace

Clique lead_among(const KnownSeries& series, Slots slots) {
  std::array<std::vector<KnownSeries::Misses>, kLeadSample / kTile> misses;
  std::vector<int> counts(slots.size());
  for (std::size_t b = 0; b * kTile < slots.size(); ++b) {
    const auto columns = piece<Vertex>(slots, b, kTile);
    misses[b] = series.find_misses(columns, slots);
    for (std::size_t i = 0; i < slots.size(); ++i) {
      counts[i] += std::popcount(misses[b][i].sure &= low_bits(columns.size()));
    }
  }
  for (auto worst = std::ranges::max_element(counts); worst != counts.end() && *worst > 0;
       worst = std::ranges::max_element(counts)) {
    const std::size_t c = worst - counts.begin();
    for (std::size_t i = 0; i < slots.size(); ++i) {
      counts[i] -= static_cast<int>(misses[c / kTile][i].sure >> c % kTile & 1);
    }
    *worst = -1;
  }
  Clique lead;
  for (std::size_t i = 0; i < slots.size(); ++i) {
    if (counts[i] == 0) lead.push_back(slots[i]);
  }
  std::ranges::sort(lead);
  return lead;
}

Slots largest_moves(const KnownSeries& series, Shift shift, const FreeSlots& free) {
  const float least = std::min(kLargeShare, kStandsOut * series.usual_sine());
  std::vector<std::pair<float, Vertex>> large;
  for (const Vertex v : shift == Shift::kRise   ? series.rises_over(least)
                        : shift == Shift::kFall ? series.falls_over(least)
                                                : series.leaving_over(least)) {
    if (free[v] == 0) continue;
    large.emplace_back(
        shift == Shift::kLeaving ? -series.leaving(v) : -std::abs(series.angle(v).sine), v);
  }
  Slots slots(std::min(large.size(), kLeadSample));
  std::nth_element(large.begin(), large.begin() + std::ssize(slots), large.end());
  for (std::size_t i = 0; i < slots.size(); ++i) slots[i] = large[i].second;
  return slots;
}

float density(const KnownSeries& series, const Slots& slots) {
  if (slots.size() < 2) return 0;
  Slots sample(std::min<std::size_t>(slots.size(), kTile));
  for (std::size_t i = 0; i < sample.size(); ++i)
    sample[i] = slots[i * slots.size() / sample.size()];
  std::size_t missing = 0;
  for (const KnownSeries::Misses& misses : series.find_misses(sample, sample)) {
    missing += std::popcount(misses.sure & low_bits(sample.size()));
  }
  return 1 - static_cast<float>(missing) / static_cast<float>(sample.size() * sample.size());
}

MarketSample survey(const KnownSeries& series, const FreeSlots& free, Random& random, Crew& crew) {
  Slots all;
  std::ranges::copy_if(series.first(series.slots()), std::back_inserter(all),
                       [&](Vertex v) { return free[v] != 0 && series.is_eligible(v); });
  Slots sample = all;
  for (std::size_t i = 0; i < std::min(kSurveySample, all.size()); ++i) {
    std::swap(sample[i], sample[i + random.below(all.size() - i)]);
  }
  sample.resize(std::min(kSurveySample, all.size()));

  MarketSample found{.apart = Groups(sample.size())};
  std::vector<std::pair<std::size_t, Vertex>> degrees(sample.size());
  crew.for_each(count_tiles(sample.size()), [&](std::size_t b) {
    const auto columns = piece<Vertex>(sample, b, kTile);
    const auto neighbours = std::span(found.apart).subspan(b * kTile, columns.size());
    const std::vector<KnownSeries::Misses> misses = series.find_misses(columns, all);
    for (std::size_t i = 0; i < all.size(); ++i) {
      for (auto rest = ~misses[i].sure & low_bits(columns.size()); rest != 0; rest &= rest - 1) {
        neighbours[std::countr_zero(rest)].push_back(all[i]);
      }
    }
    for (std::size_t c = 0; c < columns.size(); ++c) {
      degrees[b * kTile + c] = {neighbours[c].size(), columns[c]};
      if (density(series, neighbours[c]) < kLeadDensity) neighbours[c] = {};
    }
  });
  std::erase(found.apart, Clique{});
  std::ranges::sort(degrees, std::greater{});
  for (const auto& [degree, v] : degrees) found.hubs.push_back(v);
  return found;
}

}  // namespace comove
