#include "arena/way.hpp"

namespace comove {
namespace {

/// Storing a pair's bit costs about as much as this many products.
constexpr std::uint64_t kPairOverhead = 32;
/// The share of all members that may be in small groups, where an arena misses some.
constexpr std::size_t kFickleDivisor = 3;
/// An arena around more members than this takes longer than the correlators do.
constexpr std::size_t kMostMembers = 12'000;
/// A first group of this size, unless it is vast, has too many ways to change. An arena that holds
/// most of them is no quicker than the correlators, and the group is still often a member short.
constexpr std::size_t kTooLargeFirst = 800;

bool suits_arena(const Window& window, std::span<const std::size_t> sizes,
                 const ArenaLimits& limits) {
  if (window.length() < limits.steady_places || window.view().emerging()) return false;
  // Only the whole graph can show that there is no further group.
  if (sizes.size() < window.settings().groups()) return false;
  if (sizes.front() >= kTooLargeFirst && sizes.front() < limits.vast) return false;
  std::size_t all = 0;
  std::size_t fickle = 0;
  std::size_t searched = 0;
  for (const std::size_t size : sizes) {
    all += size;
    fickle += size < limits.steady_members ? size : 0;
    searched += size < limits.vast ? size : 0;
  }
  return kFickleDivisor * fickle <= all && searched <= kMostMembers;
}

}  // namespace

std::uint64_t count_products(const Window& window) {
  const std::uint64_t slots = window.instruments();
  return slots * slots / 2 * (window.length() + kPairOverhead);
}

Way choose_way(const Window& window, std::span<const std::size_t> sizes,
               const ArenaLimits& limits) {
  if (count_products(window) <= limits.cheap_products) return Way::kAllPairs;
  if (suits_arena(window, sizes, limits)) return Way::kArena;
  return count_products(window) <= limits.most_products ? Way::kAllPairs : Way::kAwaitGraph;
}

}  // namespace comove
