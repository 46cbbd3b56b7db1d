#pragma once

#include <array>
#include <vector>

#include "base/random.hpp"
#include "generator/model.hpp"
#include "generator/profile.hpp"

namespace comove::generator {

/// A market built to defeat local search. Every instrument leans on the market by exactly the same
/// amount, which puts the typical pair on the threshold, and its own moves repeat once a window,
/// so that no run of luck makes it better connected than another.
///
/// A buried group's members are given own moves that are all but orthogonal. Each pair of them is
/// then just over the threshold, and nothing else sets them apart.
class FlatMarket final : public Model {
 public:
  FlatMarket(const Profile& profile, Random random);

  const Planting* step(std::int64_t second, std::span<double> moves) override;

 private:
  /// A window of moves, with mean 0 and variance 1.
  using Cycle = std::array<double, kWindow>;

  struct Bed {
    Planting group;
    /// One for each member.
    std::vector<Cycle> cycles;
  };

  /// A random cycle that is uncorrelated with the market and with each of `others`.
  Cycle draw_cycle(std::span<const Cycle> others);
  const Planting* plant(std::int64_t second);

  Random random_;
  std::uint32_t planted_size_;
  Cycle market_{};
  std::vector<Cycle> own_;
  std::array<Bed, 4> beds_;
};

}  // namespace comove::generator
