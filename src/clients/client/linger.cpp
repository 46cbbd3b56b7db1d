#include "client/linger.hpp"

#include <algorithm>
#include <utility>

namespace comove {
namespace {

/// A producer is not told the setting `grace_ms`, so it goes by the default.
constexpr Duration kUsualGrace = 5ms;
constexpr Duration kClosingSpacing = 250us;

}  // namespace

void Linger::note_cut(std::uint64_t through, bool is_all, Instant now) {
  if (std::exchange(cut_through_, through) == through) return;
  cut_at_ = now;
  if (is_all) told_ = newest_;
}

/// Every window ends on a whole second, and closes once the leader has quotes from a grace later.
Instant Linger::due() const {
  const UnixNanos end = std::chrono::floor<std::chrono::seconds>(newest_);
  const bool may_close = told_ < newest_ && told_ <= end + kUsualGrace && vouched_ < end;
  return cut_at_ + (may_close ? std::min(spacing_, kClosingSpacing) : spacing_);
}

}  // namespace comove
