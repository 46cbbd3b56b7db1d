#include "arena/themes.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "arena/sweep.hpp"

namespace comove {
namespace {

using Slots = std::vector<Vertex>;
using Direction = KnownSeries::Direction;

/// With the common series. Half as many do as well for a market of 11 sectors.
constexpr std::size_t kThemes = 2 * KnownSeries::kFew;
constexpr std::size_t kSample = 1024;
constexpr int kClusteringRounds = 4;
/// A cluster is only a sample, and often of a part of its theme. So the theme is the mean of this
/// many of the market's slots that are closest to it.
constexpr std::size_t kTop = 256;
/// Nearly all pairs are linked if their correlations are this many deviations over the threshold.
constexpr float kCloseDeviations = 2.5F;

Slots spread_sample(std::span<const Vertex> slots, std::size_t most) {
  Slots sample(std::min(slots.size(), most));
  for (std::size_t i = 0; i < sample.size(); ++i)
    sample[i] = slots[i * slots.size() / sample.size()];
  return sample;
}

void take_out(Direction& from, const Direction& common) {
  const float share = std::inner_product(from.begin(), from.end(), common.begin(), 0.0F);
  const float squares = std::inner_product(common.begin(), common.end(), common.begin(), 1e-20F);
  for (std::size_t t = 0; t < from.size(); ++t) from[t] -= share / squares * common[t];
}

std::vector<Slots> cluster(const KnownSeries& series, const Slots& sample) {
  const Direction common = series.sum_of(sample);
  std::vector<Slots> clusters;
  for (const Vertex seed : spread_sample(sample, kThemes - 1)) clusters.push_back({seed});
  for (int round = 0; round < kClusteringRounds; ++round) {
    std::vector<Direction> centres;
    for (Slots& members : clusters)
      take_out(centres.emplace_back(series.sum_of(std::exchange(members, {}))), common);
    const std::vector<std::vector<float>> shares = series.shares_of(centres, sample);
    for (std::size_t i = 0; i < sample.size(); ++i) {
      const auto nearest = std::ranges::max_element(shares, {}, [i](auto& of) { return of[i]; });
      clusters[nearest - shares.begin()].push_back(sample[i]);
    }
  }
  std::erase(clusters, Slots{});
  return clusters;
}

/// The places of the shares that reach `least`, the greatest first.
Slots rank_places(std::span<const float> shares, float least) {
  Slots places;
  for (Vertex place = 0; place < shares.size(); ++place) {
    if (shares[place] >= least) places.push_back(place);
  }
  return rank_by(places, [&](Vertex place) { return shares[place]; });
}

}  // namespace

Themes::Themes(const KnownSeries& series, std::span<const Vertex> ranking) {
  // Two slots with a share s correlate at s * s, give or take (1 - s * s) times the usual sine.
  const float threshold = series.threshold();
  const float least = std::sqrt(threshold);
  const float close =
      std::sqrt(threshold + kCloseDeviations * series.usual_sine() * (1 - threshold));

  std::vector<Direction> directions{series.sum_of(piece(ranking, 0, kTop))};
  for (const Slots& members : cluster(series, spread_sample(ranking, kSample)))
    directions.push_back(series.sum_of(members));
  Slots slots(ranking.begin(), ranking.end());
  std::ranges::sort(slots);
  themes_.resize(directions.size());
  for (int round = 0; round < 2; ++round) {
    const std::vector<std::vector<float>> shares = series.shares_of(directions, slots);
    series.crew().for_each(themes_.size(), [&](std::size_t t) {
      Theme& theme = themes_[t];
      theme.ranking = rank_places(shares[t], least);
      theme.close = std::ranges::count_if(theme.ranking,
                                          [&](Vertex place) { return shares[t][place] >= close; });
      for (Vertex& place : theme.ranking) place = slots[place];
      directions[t] = series.sum_of(piece<Vertex>(theme.ranking, 0, kTop));
    });
  }
}

Slots Themes::best_ranking(std::span<const std::uint8_t> marks) const {
  const auto is_left = [&](Vertex v) { return marks[v] == 0; };
  const auto best = std::ranges::max_element(themes_, {}, [&](const Theme& theme) {
    return std::ranges::count_if(std::span(theme.ranking).first(theme.close), is_left);
  });
  Slots ranking;
  std::ranges::copy_if(best->ranking, std::back_inserter(ranking), is_left);
  return ranking;
}

}  // namespace comove
