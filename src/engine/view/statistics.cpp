#include "view/statistics.hpp"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "view/single_step.hpp"

namespace comove {
namespace {

/// Returns are padded with zeros to whole blocks, whose loops the compiler vectorises.
constexpr std::size_t kBlock = 4;
constexpr std::size_t kMembersAtOnce = 128;

std::size_t padded(std::size_t length) { return (length + kBlock - 1) / kBlock * kBlock; }

}  // namespace

std::optional<double> correlation(const Window& window, Vertex a, Vertex b) {
  const Loading x = loading(window, a);
  const Loading y = loading(window, b);
  if (x.spread == 0 || y.spread == 0) return std::nullopt;
  return correlation(x, y, sum_of_products(window, a, b));
}

void GroupStatistics::gather(std::span<const Clique> groups, Crew& crew) {
  std::vector<Vertex> absent;
  for (const Clique& group : groups) {
    std::ranges::copy_if(group, std::back_inserter(absent),
                         [&](Vertex v) { return places_[v] == kAbsent; });
  }
  // In rising order, neighbours find the lines that they share still in the cache.
  std::ranges::sort(absent);
  for (const Vertex v : absent) {
    places_[v] = members_.size();
    members_.emplace_back();
  }
  crew.for_each((absent.size() + kMembersAtOnce - 1) / kMembersAtOnce, [&](std::size_t task) {
    const auto rest = std::span(absent).subspan(task * kMembersAtOnce);
    read(rest.first(std::min(kMembersAtOnce, rest.size())));
  });
}

/// Reads a slice at a time, so that the cache misses of different members overlap.
void GroupStatistics::read(std::span<const Vertex> vertices) {
  const auto places = window_->places();
  const bool plain = window_->view().horizon() == 1 && window_->clamped() == 0;
  Member* const members = &members_[places_[vertices.front()]];
  std::vector<std::size_t> summed_by_step;
  for (std::size_t i = 0; i < vertices.size(); ++i) {
    members[i].loading = loading(*window_, vertices[i]);
    members[i].returns.resize(padded(places.size()));
    if (plain && window_->cap(vertices[i]) == kReturnLimit) {
      members[i].step_sum = window_->moments(vertices[i]).sum;
    } else {
      summed_by_step.push_back(i);
    }
  }
  for (std::size_t t = 0; t < places.size(); ++t) {
    for (std::size_t i = 0; i < vertices.size(); ++i) {
      members[i].returns[t] = window_->at(places[t], vertices[i]);
    }
    for (const std::size_t i : summed_by_step) {
      members[i].step_sum += window_->step_at(places[t], vertices[i]);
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
