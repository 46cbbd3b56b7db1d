#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/random.hpp"
#include "generator/listing.hpp"
#include "generator/model.hpp"

namespace comove::generator {

/// An ordinary market: each move is a market, a sector and an industry factor, and noise. A new
/// group is planted every 100 seconds, every other one among the least connected instruments.
class FactorMarket final : public Model {
 public:
  /// With `first_crash`, the market falls 30 standard deviations in that second, and again each
  /// time that the last fall has been out of the window for half a minute.
  FactorMarket(const Profile& profile, std::span<const Listing> listings,
               std::optional<std::int64_t> first_crash, Random random);

  const Planting* step(std::int64_t second, std::span<double> moves) override;

 private:
  struct Loadings {
    double market = 0;
    double sector = 0;
    double industry = 0;
    double own = 0;
    std::uint32_t industry_number = 0;
  };

  /// Plants one group after another, from instruments that no other bed uses.
  struct Bed {
    std::vector<std::uint32_t> candidates;
    Planting group;
  };

  void make_beds(std::span<const Listing> listings);
  const Planting* plant(std::int64_t second);
  /// One second's move of a factor, or an instrument's own, with a variance of 1.
  double shock();
  double crash(std::int64_t second) const;

  Random random_;
  std::uint32_t planted_size_;
  std::optional<double> tails_;
  std::optional<std::int64_t> first_crash_;
  std::vector<Loadings> loadings_;
  std::array<Bed, 6> beds_;
};

}  // namespace comove::generator
