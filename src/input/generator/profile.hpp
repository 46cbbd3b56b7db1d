#pragma once

#include <cstdint>
#include <string_view>

namespace comove::generator {

/// The correlation window, in seconds, and the threshold that the profiles are made for.
inline constexpr std::int64_t kWindow = 300;
inline constexpr double kThreshold = 0.4;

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
};

/// Throws Error, listing the names, if there is none by this one.
Profile find_profile(std::string_view name);

/// The same kind of market with another number of instruments, each as active as before.
Profile scaled(Profile profile, std::uint32_t instruments);

}  // namespace comove::generator
