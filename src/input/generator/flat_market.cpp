#include "generator/flat_market.hpp"

#include <algorithm>
#include <numeric>

#include "generator/draws.hpp"

namespace comove::generator {
namespace {

/// The share of variance that is new each second. It keeps the pairs at the threshold flipping.
constexpr double kFresh = 0.001;
/// The share that is the market's, and so the typical correlation.
constexpr double kCommon = kThreshold;
/// How far a buried pair is above the threshold: about five standard deviations of the fresh noise.
constexpr double kMargin = 0.015;
/// The share of a member's own variance that is in the two jumps.
constexpr double kShared = (kThreshold + kMargin - kCommon) / (1 - kCommon - kFresh);
/// A group forms this often and lasts this long, so that eight are there at a time.
constexpr std::int64_t kGap = 15;
constexpr std::int64_t kLife = 120;
/// A bed's group comes back after this long.
constexpr std::int64_t kPeriod = 2 * kWindow;

double covariance(std::span<const double> a, std::span<const double> b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0) / kWindow;
}

void standardise(std::span<double> cycle) {
  const double deviation = std::sqrt(covariance(cycle, cycle));
  for (double& move : cycle) move /= deviation;
}

/// A cycle that moves only once.
std::array<double, kWindow> spike(std::int64_t at) {
  std::array<double, kWindow> cycle{};
  cycle[at] = std::sqrt(kWindow);
  return cycle;
}

/// The seconds of the first two jumps that all of a bed's members take the same way. The group
/// forms with the later one, and ends when the earlier one leaves the window.
std::array<std::int64_t, 2> shared_jumps(std::size_t bed) {
  const auto delay = static_cast<std::int64_t>(bed) * kGap;
  return {kLife + delay, kWindow + delay};
}

/// Until a group forms, an earlier jump in the window keeps its members apart. The first bed's
/// would be in second 0, which makes no return, so that bed sits out the first period.
std::int64_t wait_of(std::size_t bed) { return bed == 0 ? kPeriod : 0; }

}  // namespace

FlatMarket::FlatMarket(const Profile& profile, Random random) : random_(random) {
  // The market stands still at every jump, or a jump would change a member's degree.
  std::vector<Cycle> jumps;
  for (std::int64_t at = 0; at < kWindow; at += kGap) jumps.push_back(spike(at));
  market_ = draw_cycle(jumps);
  for (std::uint32_t i = 0; i < profile.instruments; ++i) {
    own_.push_back(draw_cycle({}));
  }

  std::vector<std::uint32_t> everyone(profile.instruments);
  std::iota(everyone.begin(), everyone.end(), 0);
  const std::size_t size = profile.planted;
  const auto chosen = sample(random_, everyone, size * (kPeriod / kGap));
  for (std::size_t at = 0; at + size <= chosen.size(); at += size) {
    make_bed({chosen.begin() + at, chosen.begin() + at + size});
  }
}

FlatMarket::Cycle FlatMarket::draw_cycle(std::span<const Cycle> others) {
  Cycle cycle;
  std::ranges::generate(cycle, [&] { return normal(random_); });
  const auto remove = [&](const Cycle& other) {
    const double share = covariance(cycle, other);
    for (std::size_t at = 0; at < cycle.size(); ++at) {
      cycle[at] -= share * other[at];
    }
  };
  Cycle constant;
  constant.fill(1);
  remove(constant);
  remove(market_);
  std::ranges::for_each(others, remove);
  standardise(cycle);
  return cycle;
}

void FlatMarket::make_bed(std::vector<std::uint32_t> members) {
  std::vector<Cycle> taken;
  for (const std::int64_t second : shared_jumps(beds_.size())) {
    taken.push_back(spike(second % kWindow));
  }
  for (const std::uint32_t member : members) {
    taken.push_back(draw_cycle(taken));
    std::ranges::transform(taken.back(), own_[member].begin(),
                           [](double move) { return std::sqrt(1 - kShared) * move; });
  }
  beds_.push_back(std::move(members));
}

const Planting* FlatMarket::step(std::int64_t second, std::span<double> moves) {
  const std::size_t phase = second % kWindow;
  for (std::size_t i = 0; i < moves.size(); ++i) {
    moves[i] = own_[i][phase];
  }
  jump(second, moves);
  for (double& move : moves) {
    move = std::sqrt(kCommon) * market_[phase] + std::sqrt(1 - kCommon - kFresh) * move +
           std::sqrt(kFresh) * normal(random_);
  }
  return plant(second);
}

void FlatMarket::jump(std::int64_t second, std::span<double> moves) const {
  const double height = std::sqrt(kShared * kWindow / 2);
  for (std::size_t bed = 0; bed < beds_.size(); ++bed) {
    for (const std::int64_t first : shared_jumps(bed)) {
      if ((second - first) % kWindow != 0) continue;
      const bool together = second >= first + wait_of(bed) && (second - first) % kPeriod == 0;
      for (std::size_t i = 0; i < beds_[bed].size(); ++i) {
        moves[beds_[bed][i]] += together || i % 2 == 0 ? height : -height;
      }
    }
  }
}

const Planting* FlatMarket::plant(std::int64_t second) {
  if (second < kLife || second % kGap != 0) return nullptr;
  const std::size_t bed = (second - kLife) % kPeriod / kGap;
  if (bed >= beds_.size() || second < kLife + wait_of(bed)) return nullptr;
  const std::int64_t formed = second + kWindow - kLife + 1;
  planted_ = {.kind = "buried",
              .members = beds_[bed],
              .starts = second,
              .ends = formed,
              .from = formed,
              .to = formed + kLife - 1};
  return &planted_;
}

}  // namespace comove::generator
