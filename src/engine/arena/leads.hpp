#pragma once

#include <cstddef>
#include <vector>

#include "arena/ring.hpp"
#include "base/random.hpp"
#include "groups/rules.hpp"

/// Where to look for groups that no earlier version has shown. A *lead* is nearly a clique.
namespace comove {

/// How many slots a lead is picked from.
inline constexpr std::size_t kLeadSample = std::size_t{2} * kTile;

/// What is left of up to kLeadSample slots, once those that miss most have been dropped.
Clique lead_among(const KnownSeries& series, std::vector<Vertex> slots);

/// A group that one step makes is among that step's largest rises or falls, and one that a step hid
/// has members among the largest moves of the step that has left.
enum class Shift { kRise, kFall, kLeaving };

/// Up to kLeadSample free slots whose moves were the largest, of those that stood out.
std::vector<Vertex> largest_moves(const KnownSeries& series, Shift shift, const FreeSlots& free);

/// What a random sample of the free slots shows of the market.
struct MarketSample {
  /// Groups that stand apart. A member's neighbours are nearly its group.
  Groups apart;
  /// The sample's slots, those with most neighbours first.
  std::vector<Vertex> hubs;
};

MarketSample survey(const KnownSeries& series, const FreeSlots& free, Random& random, Crew& crew);

/// The share of the pairs in a sample of `slots` that are edges, and the least that a lead has.
float density(const KnownSeries& series, const std::vector<Vertex>& slots);
inline constexpr float kLeadDensity = 0.9F;

}  // namespace comove
