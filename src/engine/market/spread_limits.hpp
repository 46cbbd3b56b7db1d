#pragma once

#include <cstdint>
#include <map>

#include "base/time.hpp"
#include "comove/record.pb.h"

namespace comove {

/// The `max_spread` of each version that is not sealed. A quote is judged as it is stored, and only
/// its price is kept, so a version that has quotes keeps its limit when the settings change.
class SpreadLimits {
 public:
  explicit SpreadLimits(std::uint32_t max_spread_e4) : latest_(max_spread_e4) {}
  explicit SpreadLimits(const wire::BookState& state);
  void save(wire::BookState& state) const;

  std::uint32_t at(Version version) const {
    const auto earlier = earlier_.lower_bound(version);
    return earlier == earlier_.end() ? latest_ : earlier->second;
  }

  /// The last version with an earlier limit than the latest, or 0.
  Version latest_after() const { return earlier_.empty() ? Version{} : earlier_.rbegin()->first; }

  /// Sets the limit of the versions after both `after` and latest_after().
  void change(std::uint32_t max_spread_e4, Version after);

  void forget_until(Version sealed) {
    earlier_.erase(earlier_.begin(), earlier_.upper_bound(sealed));
  }

 private:
  /// By the last version that each holds for.
  std::map<Version, std::uint32_t> earlier_;
  std::uint32_t latest_;
};

}  // namespace comove
