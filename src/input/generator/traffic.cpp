#include "generator/traffic.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace comove::generator {
namespace {

struct Burst {
  std::int64_t first_ms;
  std::int64_t every_ms;
  std::int64_t length_ms;
  /// The rate, in thirds of the profile's.
  std::uint64_t thirds;
};

/// At 300,000 quotes a second: 3 M/s for 100 ms, of which every fourth straddles a window's close,
/// and 1 M/s for 3 s.
constexpr auto kBursts =
    std::to_array<Burst>({{2'950, 7'250, 100, 30}, {10'500, 30'000, 3'000, 10}});

}  // namespace

Traffic::Traffic(const Profile& profile, std::uint32_t part, std::uint32_t parts)
    : rate_(profile.rate), bursts_(profile.busy) {
  std::vector<double> cumulative;
  double usual_total = 0;
  double total = 0;
  for (std::uint32_t rank = profile.instruments; rank > 0; --rank) {
    const double weight = std::pow(rank + 10, -profile.skew);
    usual_total += weight;
    total += profile.busy && 20 * rank <= profile.instruments ? 2 * weight : weight;
    cumulative.push_back(total);
  }
  calm_rate_ = std::llround(profile.rate * (total / usual_total));
  for (std::size_t ticket = 0; ticket < kLotteryTickets; ++ticket) {
    const double place = (static_cast<double>(ticket) + 0.5) / kLotteryTickets * total;
    lottery_.push_back(std::ranges::lower_bound(cumulative, place) - cumulative.begin());
    own_[ticket] = lottery_.back() % parts == part;
  }
}

std::uint32_t Traffic::first_ticket(std::uint32_t instrument) const {
  return std::ranges::lower_bound(lottery_, instrument) - lottery_.begin();
}

std::uint32_t Traffic::quotes_in(std::int64_t millisecond) {
  std::uint64_t rate = calm_rate_;
  for (const Burst& burst : kBursts) {
    const std::int64_t since = millisecond - burst.first_ms;
    if (bursts_ && since >= 0 && since % burst.every_ms < burst.length_ms) {
      rate = std::max(rate, rate_ * burst.thirds / 3);
    }
  }
  owed_ += rate;
  const auto due = static_cast<std::uint32_t>(owed_ / 1000);
  owed_ %= 1000;
  return due;
}

}  // namespace comove::generator
