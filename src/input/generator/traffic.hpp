#pragma once

#include <cstdint>
#include <vector>

#include "base/random.hpp"
#include "generator/profile.hpp"

namespace comove::generator {

/// Who quotes, and how often. Activity follows Zipf's law, and instrument 0 has the least.
class Traffic {
 public:
  explicit Traffic(const Profile& profile);

  /// The quotes that are due in this millisecond of live time. Call it once for each, in order.
  std::uint32_t quotes_in(std::int64_t millisecond);

  std::uint32_t draw_instrument(Random& random) const {
    return lottery_[random() % kLotteryTickets];
  }

 private:
  static constexpr std::size_t kLotteryTickets = 1 << 18;

  /// Each instrument holds tickets in proportion to its activity.
  std::vector<std::uint32_t> lottery_;
  std::uint64_t rate_;
  std::uint64_t calm_rate_ = 0;
  bool bursts_;
  /// In thousandths of a quote.
  std::uint64_t owed_ = 0;
};

}  // namespace comove::generator
