#include "roles/gateway/lists/standing.hpp"

#include <algorithm>

namespace comove {

void Standing::note_version(double lost_share) {
  (strikes_ <<= 1)[0] = lost_share >= kStrike;
  (routs_ <<= 1)[0] = lost_share >= kRout;
  const std::size_t enough = is_slow_ ? 2 : 3;
  if (trust_ > 0 && strikes_.count() >= enough) {
    change_trust(routs_.count() >= enough || trust_ <= kTrial ? 0 : trust_ / 2);
    is_slow_ |= trust_ == 0;
    rest_ = std::min(2 * rest_, kLongestRest);
    return;
  }
  const bool is_on_trial = is_slow_ && trust_ > 0;
  if (++since_change_ < (is_on_trial ? kSpan : std::max(rest_, kSpan))) return;
  if (is_on_trial) is_slow_ = false;
  if (trust_ < 1) return change_trust(std::max(2 * trust_, kTrial));
  since_change_ = 0;
  rest_ = std::max(rest_, kSpan) / 2;
}

void Standing::change_trust(double trust) {
  trust_ = trust;
  strikes_.reset();
  routs_.reset();
  since_change_ = 0;
}

}  // namespace comove
