#include "generator/factor_market.hpp"

#include <algorithm>

#include "generator/draws.hpp"

namespace comove::generator {
namespace {

constexpr std::int64_t kPlantingGap = 100;
/// In standard deviations. With half the window under it, members correlate at about 2/3.
constexpr double kPlantedMove = 2;
/// An ordinary group's factor leans on the market, so that its members keep outside neighbours.
constexpr double kOrdinaryLean = 0.4;

bool is_low_degree(std::size_t bed) { return bed % 2 == 0; }

}  // namespace

FactorMarket::FactorMarket(const Profile& profile, std::span<const Listing> listings,
                           std::optional<std::int64_t> first_crash, Random random)
    : random_(random),
      planted_size_(profile.planted),
      tails_(profile.tails),
      first_crash_(first_crash) {
  for (const Listing& listing : listings) {
    const double market = uniform(random_, profile.bottom_loading, profile.top_loading);
    const double sector = uniform(random_, 0.25, 0.35);
    const double industry = uniform(random_, 0.15, 0.25);
    const double own = std::sqrt(1 - market * market - sector * sector - industry * industry);
    loadings_.push_back({market, sector, industry, own, listing.industry});
  }
  make_beds(listings);
}

void FactorMarket::make_beds(std::span<const Listing> listings) {
  std::vector<std::uint32_t> candidates;
  for (std::uint32_t i = 0; i < listings.size(); ++i) {
    // Where a move is under a tick, rounding hides it.
    if (listings[i].volatility * listings[i].price_in_ticks() >= 1) {
      candidates.push_back(i);
    }
  }
  std::ranges::stable_sort(candidates, {}, [&](std::uint32_t i) { return loadings_[i].market; });
  // The highest loadings are left to form the market's own largest group.
  const std::size_t third = candidates.size() / 3;
  for (std::size_t rank = 0; rank < 2 * third; ++rank) {
    const std::size_t bed = 2 * (rank % (beds_.size() / 2)) + (rank < third ? 0 : 1);
    beds_[bed].candidates.push_back(candidates[rank]);
  }
}

const Planting* FactorMarket::step(std::int64_t second, std::span<double> moves) {
  const double market = shock();
  const double fall = crash(second);
  std::array<double, kSectors> sectors{};
  std::array<double, kSectors * kIndustriesPerSector> industries{};
  std::ranges::generate(sectors, [&] { return shock(); });
  std::ranges::generate(industries, [&] { return shock(); });
  for (std::size_t i = 0; i < moves.size(); ++i) {
    const Loadings& on = loadings_[i];
    moves[i] = on.market * (market + fall) +
               on.sector * sectors[on.industry_number / kIndustriesPerSector] +
               on.industry * industries[on.industry_number] + on.own * shock();
  }

  const Planting* planted = second % kPlantingGap == 0 ? plant(second) : nullptr;
  for (std::size_t bed = 0; bed < beds_.size(); ++bed) {
    if (const Planting& group = beds_[bed].group; second < group.ends) {
      const double lean = is_low_degree(bed) ? 0 : kOrdinaryLean;
      const double factor = lean * market + std::sqrt(1 - lean * lean) * shock();
      for (const std::uint32_t member : group.members) {
        moves[member] += kPlantedMove * factor;
      }
    }
  }
  return planted;
}

const Planting* FactorMarket::plant(std::int64_t second) {
  const std::size_t number = second / kPlantingGap % beds_.size();
  Bed& bed = beds_[number];
  const auto size = std::lround(planted_size_ * uniform(random_, 0.85, 1.3));
  bed.group = {.kind = is_low_degree(number) ? "low_degree" : "ordinary",
               .members = sample(random_, bed.candidates, size),
               .starts = second,
               .ends = second + kWindow,
               .from = second + kWindow / 2,
               .to = second + kWindow + kWindow / 2};
  return bed.group.members.size() >= 3 ? &bed.group : nullptr;
}

double FactorMarket::shock() { return tails_ ? student(random_, *tails_) : normal(random_); }

double FactorMarket::crash(std::int64_t second) const {
  constexpr double kFall = -30;
  constexpr std::int64_t kGap = kWindow + 30;
  return first_crash_ && second >= *first_crash_ && (second - *first_crash_) % kGap == 0 ? kFall
                                                                                         : 0;
}

}  // namespace comove::generator
