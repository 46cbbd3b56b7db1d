#include "market/market_hours.hpp"

#include <algorithm>
#include <functional>
#include <vector>

namespace comove {
namespace {

/// The usual breadth is judged from this many open versions, if they are no older than the longest
/// holiday. So a feed that has shrunk for good is a market again in the end.
constexpr std::size_t kRemembered = 300;
constexpr std::chrono::days kLongestHoliday{14};
/// Fewer broad versions than this are a burst, and say nothing of the market.
constexpr std::size_t kLeastBroad = 3;

}  // namespace

MarketHours::MarketHours(const wire::HoursState& state)
    : stragglers_(state.stragglers().begin(), state.stragglers().end()) {
  for (int i = 0; i < std::min(state.versions_size(), state.movers_size()); ++i) {
    open_.push_back({to_version(state.versions(i)), state.movers(i)});
  }
}

void MarketHours::save(wire::HoursState& state) const {
  for (const Open& open : open_) {
    state.add_versions(count(open.version));
    state.add_movers(open.movers);
  }
  state.mutable_stragglers()->Add(stragglers_.begin(), stragglers_.end());
}

bool MarketHours::is_after_hours(Version version, std::span<const Move> moves,
                                 std::span<const std::string> names) {
  if (moves.empty()) return false;
  while (!open_.empty() && open_.front().version < version - kLongestHoliday) open_.pop_front();
  if (const std::uint32_t most = few(); moves.size() <= most) {
    for (const Move& move : moves) stragglers_.insert(names[index(move.symbol)]);
    if (stragglers_.size() <= most) return true;
  }
  stragglers_.clear();
  open_.push_back({version, static_cast<std::uint32_t>(moves.size())});
  if (open_.size() > kRemembered) open_.pop_front();
  return false;
}

std::uint32_t MarketHours::few() const {
  // The top tenth, and not the median, or data that begins at night would make the night usual.
  const std::size_t rank = std::max(kLeastBroad, open_.size() / 10);
  if (open_.size() < rank) return 0;
  std::vector<std::uint32_t> movers(open_.size());
  std::ranges::transform(open_, movers.begin(), &Open::movers);
  std::ranges::nth_element(movers, movers.begin() + static_cast<std::ptrdiff_t>(rank - 1),
                           std::greater{});
  const std::uint32_t usual = movers[rank - 1];
  return std::min(usual / 10, 20 + usual / 100);
}

}  // namespace comove
