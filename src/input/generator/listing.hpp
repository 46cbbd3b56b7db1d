#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/random.hpp"
#include "generator/profile.hpp"

namespace comove::generator {

inline constexpr std::uint32_t kSectors = 11;
inline constexpr std::uint32_t kIndustriesPerSector = 6;

/// An invented company.
struct Listing {
  std::string symbol;
  std::string name;
  std::uint32_t industry = 0;
  /// In dollars, at the start.
  double price = 0;
  /// A cent, or a hundredth of one for a price under a dollar.
  std::int64_t tick_nanos = 0;
  /// The standard deviation of one second's return.
  double volatility = 0;

  std::uint32_t sector() const { return industry / kIndustriesPerSector; }
  std::string_view sector_name() const;
  double price_in_ticks() const;
};

/// The profile's instruments, with distinct symbols.
std::vector<Listing> make_listings(const Profile& profile, Random random);

}  // namespace comove::generator
