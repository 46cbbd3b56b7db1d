#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

#include "base/random.hpp"
#include "generator/profile.hpp"

namespace comove::generator {

/// Who quotes, and how often. Activity follows Zipf's law, and instrument 0 has the least.
class Traffic {
 public:
  /// Every `parts`th instrument from number `part` is its own.
  Traffic(const Profile& profile, std::uint32_t part, std::uint32_t parts);

  /// The quotes that are due in this millisecond of live time. Call it once for each, in order.
  std::uint32_t quotes_in(std::int64_t millisecond);

  /// A quote goes to the instrument that holds a ticket drawn at random.
  static std::uint32_t draw_ticket(Random& random) { return random() % kLotteryTickets; }
  std::uint32_t holder(std::uint32_t ticket) const { return lottery_[ticket]; }
  bool is_own(std::uint32_t ticket) const { return own_[ticket]; }

  /// The tickets from this one on are those of `instrument` and of the later ones.
  std::uint32_t first_ticket(std::uint32_t instrument) const;

 private:
  static constexpr std::size_t kLotteryTickets = 1 << 18;

  /// Each instrument holds tickets in proportion to its activity.
  std::vector<std::uint32_t> lottery_;
  /// By ticket. Unlike the lottery, it fits in the nearest cache.
  std::bitset<kLotteryTickets> own_;
  std::uint64_t rate_;
  std::uint64_t calm_rate_ = 0;
  bool bursts_;
  /// In thousandths of a quote.
  std::uint64_t owed_ = 0;
};

}  // namespace comove::generator
