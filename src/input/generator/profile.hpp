#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace comove::generator {

/// The correlation window, in seconds, and the threshold that the profiles are made for.
inline constexpr std::int64_t kWindow = 300;
inline constexpr double kThreshold = 0.4;

/// How quotes travel from the exchange to the producer. It changes no quote, only when each comes.
struct Delivery {
  /// One for each line, which carry the instruments in turn. With none, quotes come on time.
  std::vector<Duration> lags;
  /// Each line's lag varies by up to this much more, which keeps the quotes in order.
  Duration jitter{};
  /// One live quote in ten comes up to this much later still, and so behind newer ones.
  Duration disorder{};
  /// The whole feed is held back by this much, as a delayed feed is.
  std::chrono::seconds delay{};

  bool is_prompt() const { return lags.empty() && jitter == 0s && disorder == 0s && delay == 0s; }
};

/// The lines take turns to lose their source, for the last `length` of each `period` of live time.
struct Silence {
  std::chrono::seconds length{};
  std::chrono::seconds period{60};
};

/// A kind of synthetic market.
struct Profile {
  std::string_view name;
  std::uint32_t instruments = 0;
  /// Quotes a second. Every instrument quotes once a second even if this is lower.
  std::uint32_t rate = 0;
  /// Market loadings are uniform from `bottom_loading` up to this, which sets the graph's density.
  double top_loading = 0;
  /// The typical size of a planted group.
  std::uint32_t planted = 0;
  /// The most active 5% quote twice as often, and the whole feed comes in bursts.
  bool busy = false;
  bool crashes = false;
  /// A FlatMarket in place of a FactorMarket.
  bool flat = false;
  double bottom_loading = 0.25;
  /// The exponent of Zipf's law for how often instruments quote. With 0, all are equally active.
  double skew = 0.9;
  /// Moves follow Student's t with this many degrees of freedom. Without, they are normal.
  std::optional<double> tails;
  /// How many instruments are delisted in a second. Each is replaced by a new listing.
  double churn = 0;
  /// Once a minute, this many symbols have one quote each and are never seen again.
  std::uint32_t junk = 0;
  Silence silence;
  Delivery delivery;
};

/// Throws Error, listing the names, if there is none by this one.
Profile find_profile(std::string_view name);

/// The same kind of market with another number of instruments, each as active as before.
Profile scaled(Profile profile, std::uint32_t instruments);

}  // namespace comove::generator
