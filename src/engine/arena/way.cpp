#include "arena/way.hpp"

namespace comove {
namespace {

/// Storing a pair's bit costs about as much as this many products.
constexpr std::uint64_t kPairOverhead = 32;
/// The share of all members that may be in small groups, where rings miss some.
constexpr std::size_t kFickleDivisor = 3;
/// With no groups to go by, rings from a sample do better unless the market is small.
constexpr std::uint64_t kColdDivisor = 8;

}  // namespace

Way choose_way(const Window& window, const Groups& previous, bool was_short,
               const ArenaLimits& limits) {
  // Only all pairs can show that there is no further group.
  if (window.view().emerging() || was_short) return Way::kAllPairs;
  std::size_t all = 0;
  std::size_t fickle = 0;
  for (const Clique& group : previous) {
    all += group.size();
    fickle += group.size() < limits.steady_members ? group.size() : 0;
  }
  const std::uint64_t slots = window.instruments();
  const std::uint64_t most = limits.most_products / (previous.empty() ? kColdDivisor : 1);
  const bool is_affordable = slots * slots / 2 * (window.length() + kPairOverhead) <= most;
  return is_affordable && kFickleDivisor * fickle >= all ? Way::kAllPairs : Way::kRings;
}

}  // namespace comove
