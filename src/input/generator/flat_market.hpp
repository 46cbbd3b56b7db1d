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
/// then just over the threshold, and nothing else sets them apart. What lifts them over it is two
/// shared jumps in the window. While half the members take either jump the other way, the group is
/// two small cliques, so it forms in one known second and ends in another.
class FlatMarket final : public Model {
 public:
  FlatMarket(const Profile& profile, Random random);

  const Planting* step(std::int64_t second, std::span<double> moves) override;

 private:
  /// A window of moves, with mean 0 and variance 1.
  using Cycle = std::array<double, kWindow>;

  /// A random cycle that is uncorrelated with the market and with each of `others`.
  Cycle draw_cycle(std::span<const Cycle> others);
  /// Gives `members` own moves that are orthogonal, and 0 at the jumps of the bed's groups.
  void make_bed(std::vector<std::uint32_t> members);
  void jump(std::int64_t second, std::span<double> moves) const;
  const Planting* plant(std::int64_t second);

  Random random_;
  Cycle market_{};
  std::vector<Cycle> own_;
  /// The members of the groups, which take turns.
  std::vector<std::vector<std::uint32_t>> beds_;
  Planting planted_;
};

}  // namespace comove::generator
