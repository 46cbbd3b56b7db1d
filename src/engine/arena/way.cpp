#include "arena/way.hpp"

namespace comove {
namespace {

/// Storing a pair's bit costs about as much as this many products.
constexpr std::uint64_t kPairOverhead = 32;
/// The share of all members that may be in small groups, where rings miss some.
constexpr std::size_t kFickleDivisor = 3;
/// With no groups to go by, rings from a sample do better unless the market is small.
constexpr std::uint64_t kColdDivisor = 8;

std::uint64_t count_products(const Window& window) {
  const std::uint64_t slots = window.instruments();
  return slots * slots / 2 * (window.length() + kPairOverhead);
}

}  // namespace

bool affords_proof(const Window& window, const ArenaLimits& limits) {
  return count_products(window) <= limits.most_products_for_proof;
}

Way choose_way(const Window& window, const Groups& previous, bool was_short,
               const ArenaLimits& limits) {
  // Only all pairs can show that there is no further group.
  if (window.view().emerging() || (was_short && affords_proof(window, limits)))
    return Way::kAllPairs;
  std::size_t all = 0;
  std::size_t fickle = 0;
  for (const Clique& group : previous) {
    all += group.size();
    fickle += group.size() < limits.steady_members ? group.size() : 0;
  }
  const std::uint64_t most = limits.most_products / (previous.empty() ? kColdDivisor : 1);
  const bool is_affordable = count_products(window) <= most;
  return is_affordable && kFickleDivisor * fickle >= all ? Way::kAllPairs : Way::kRings;
}

}  // namespace comove
