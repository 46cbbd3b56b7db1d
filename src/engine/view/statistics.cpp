#include "view/statistics.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "view/moves.hpp"
#include "view/single_step.hpp"

namespace comove {
namespace {

/// Returns are padded with zeros to whole blocks, whose loops the compiler vectorises.
constexpr std::size_t kBlock = 4;
/// Members are read in tasks of at least this many, and in about this many tasks at most.
constexpr std::size_t kLeastAtOnce = 32;
constexpr std::size_t kMostTasks = 32;
/// Members drop out of groups and come back, so each is kept for this many windows.
constexpr std::uint32_t kMaxIdle = 16;

std::size_t padded(std::size_t length) { return (length + kBlock - 1) / kBlock * kBlock; }

}  // namespace

std::optional<double> correlation(const Window& window, Vertex a, Vertex b) {
  const Loading x = loading(window, a);
  const Loading y = loading(window, b);
  if (x.spread == 0 || y.spread == 0) return std::nullopt;
  return correlation(window, a, x, b, y, sum_of_products(window, a, b));
}

void GroupStatistics::move_to(const Window& next, Crew& crew) {
  const Window& last = *std::exchange(window_, &next);
  const std::optional<std::size_t> shift = next.places_since(last);
  std::erase_if(members_, [&](Member& member) {
    const Vertex v = member.vertex;
    return !shift || ++member.idle > kMaxIdle || v >= next.instruments() ||
           next.symbols().columns[v] != last.symbols().columns[v] || next.cap(v) != last.cap(v);
  });
  places_.assign(next.instruments(), kAbsent);
  if (!shift) {
    hindsight_ = {};
    return;
  }
  hindsight_.move_on(last, next, *shift);
  for (std::size_t i = 0; i < members_.size(); ++i) places_[members_[i].vertex] = i;
  read(members_, next.length() - *shift, crew);
}

void GroupStatistics::gather(std::span<const Clique> groups, Crew& crew) {
  std::vector<Vertex> absent;
  for (const Clique& group : groups) {
    for (const Vertex v : group) {
      if (places_[v] == kAbsent) {
        absent.push_back(v);
      } else {
        members_[places_[v]].idle = 0;
      }
    }
  }
  // In rising order, neighbours find the lines that they share still in the cache.
  std::ranges::sort(absent);
  absent.erase(std::unique(absent.begin(), absent.end()), absent.end());
  for (const Vertex v : absent) {
    places_[v] = members_.size();
    members_.push_back({.vertex = v});
  }
  read(std::span(members_).last(absent.size()), 0, crew);
}

/// Changes nothing if the members are held already.
void GroupStatistics::hold(const Clique& members) {
  if (std::ranges::any_of(members, [&](Vertex v) { return places_[v] == kAbsent; })) {
    gather({&members, 1});
  }
}

/// Reads the places from `first_place` on. Each member has those before as its newest. A task reads
/// a slice at a time, so that the cache misses of its members overlap.
void GroupStatistics::read(std::span<Member> members, std::size_t first_place, Crew& crew) const {
  const auto places = window_->places();
  const std::size_t at_once = std::max(kLeastAtOnce, members.size() / kMostTasks);
  crew.for_each((members.size() + at_once - 1) / at_once, [&](std::size_t task) {
    const auto rest = members.subspan(task * at_once);
    const auto some = rest.first(std::min(at_once, rest.size()));
    for (Member& member : some) {
      member.loading = loading(*window_, member.vertex);
      member.returns.resize(padded(places.size()));
      std::shift_left(member.returns.begin(), member.returns.begin() + std::ssize(places),
                      std::ssize(places) - static_cast<std::ptrdiff_t>(first_place));
    }
    for (std::size_t t = first_place; t < places.size(); ++t) {
      for (Member& member : some) member.returns[t] = window_->at(places[t], member.vertex);
    }
  });
}

GroupStatistics::Cohesion GroupStatistics::cohesion(const Clique& members, Crew& crew) {
  if (members.size() < 2) return {};
  hold(members);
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
  // The mean and the market go before anything is squared. Where they are nearly all of a series,
  // a difference of squares would have no digits left.
  const std::vector<double> direction = market_direction(*window_);
  const double level = mean / std::sqrt(window_->length());
  double squares = 0;
  for (std::size_t t = 0; t < direction.size(); ++t) {
    sums[t] -= level + market * direction[t];
    squares += sums[t] * sums[t];
  }
  const auto pairs = static_cast<double>(members.size() * (members.size() - 1));
  const double value = std::clamp((squares - varying) / pairs, -1.0, 1.0);
  const std::optional<Version> rests_on = find_single_step(*window_, series, sums, value, crew);
  return {value, rests_on, std::move(sums)};
}

double GroupStatistics::return_bp(const Clique& members) const {
  std::vector<Growth> changes;
  changes.reserve(members.size());
  for (const Vertex v : members) changes.push_back(window_->price_change(v));
  return group_move_bp(changes);
}

}  // namespace comove
