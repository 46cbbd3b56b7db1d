#include "view/statistics.hpp"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "view/single_step.hpp"

namespace comove {
namespace {

/// Returns are padded with zeros to whole blocks, whose loops the compiler vectorises.
constexpr std::size_t kBlock = 4;

std::size_t padded(std::size_t length) { return (length + kBlock - 1) / kBlock * kBlock; }

}  // namespace

std::optional<double> correlation(const Window& window, Vertex a, Vertex b) {
  const Loading x = loading(window, a);
  const Loading y = loading(window, b);
  if (x.spread == 0 || y.spread == 0) return std::nullopt;
  return correlation(x, y, sum_of_products(window, a, b));
}

void GroupStatistics::gather(std::span<const Clique> groups) {
  const auto places = window_->places();
  const bool plain = window_->view().horizon() == 1 && window_->clamped() == 0;
  std::vector<Vertex> absent;
  for (const Clique& group : groups) {
    std::ranges::copy_if(group, std::back_inserter(absent),
                         [&](Vertex v) { return places_[v] == kAbsent; });
  }
  // In rising order, neighbours find the lines that they share still in the cache.
  std::ranges::sort(absent);
  for (const Vertex v : absent) {
    places_[v] = members_.size();
    Member& member = members_.emplace_back(Member{loading(*window_, v)});
    member.returns.resize(padded(places.size()));
    std::ranges::transform(places, member.returns.begin(),
                           [&](const Place& place) { return window_->at(place, v); });
    if (plain && window_->cap(v) == kReturnLimit) {
      member.step_sum = window_->moments(v).sum;
    } else {
      for (const Place& place : places) member.step_sum += window_->step_at(place, v);
    }
  }
}

GroupStatistics::Cohesion GroupStatistics::cohesion(const Clique& members) {
  if (members.size() < 2) return {};
  gather({&members, 1});
  // The variance of the sum of the standardised members is the sum of all their correlations,
  // each member's own 1 included.
  std::vector<double> sums(padded(window_->length()));
  double mean = 0;
  double market = 0;
  double varying = 0;
  std::vector<std::span<const std::int32_t>> series;
  for (const Vertex v : members) {
    const Member& member = members_[places_[v]];
    series.emplace_back(member.returns);
    if (member.loading.spread == 0) continue;
    const double weight = 1 / member.loading.spread;
    mean += member.loading.mean * weight;
    market += member.loading.market * weight;
    ++varying;
    for (std::size_t at = 0; at < sums.size(); at += kBlock) {
      for (std::size_t i = 0; i < kBlock; ++i) sums[at + i] += member.returns[at + i] * weight;
    }
  }
  const double squares = std::inner_product(sums.begin(), sums.end(), sums.begin(), 0.0);
  const auto pairs = static_cast<double>(members.size() * (members.size() - 1));
  const double value =
      std::clamp((squares - mean * mean - market * market - varying) / pairs, -1.0, 1.0);
  return {value, find_single_step(*window_, series, sums, value)};
}

double GroupStatistics::return_bp(const Clique& members) {
  if (members.empty()) return 0;
  gather({&members, 1});
  std::int64_t sum = 0;
  for (const Vertex v : members) sum += members_[places_[v]].step_sum;
  return static_cast<double>(sum) / (1000.0 * static_cast<double>(members.size()));
}

}  // namespace comove
