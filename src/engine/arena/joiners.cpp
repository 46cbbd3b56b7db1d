#include "arena/joiners.hpp"

#include <algorithm>
#include <atomic>
#include <bit>

namespace comove {
namespace {

using Slots = std::vector<Vertex>;
using Misses = KnownSeries::Misses;

constexpr std::size_t kTaskRows = 1024;

/// Drops the outsiders that surely miss one of up to kTile members.
void sift(const KnownSeries& series, std::span<const Vertex> members, Slots& outsiders) {
  std::vector<Slots> kept(count_pieces(outsiders.size(), kTaskRows));
  series.crew().for_each(kept.size(), [&](std::size_t task) {
    const auto rows = piece<Vertex>(outsiders, task, kTaskRows);
    const std::vector<Misses> misses = series.find_misses(members, rows);
    for (std::size_t i = 0; i < rows.size(); ++i) {
      if ((misses[i].sure & low_bits(members.size())) == 0) kept[task].push_back(rows[i]);
    }
  });
  outsiders.clear();
  for (const Slots& some : kept) outsiders.insert(outsiders.end(), some.begin(), some.end());
}

/// Drops all the outsiders that miss one of the members.
void keep_fitting(const KnownSeries& series, std::span<const Vertex> members, Slots& outsiders) {
  std::vector<std::atomic<std::uint64_t>> missing(count_tiles(outsiders.size()));
  const std::size_t tasks = missing.size() * count_pieces(members.size(), kTaskRows);
  series.crew().for_each(tasks, [&](std::size_t task) {
    const auto columns = piece<Vertex>(outsiders, task % missing.size(), kTile);
    const auto rows = piece(members, task / missing.size(), kTaskRows);
    std::atomic<std::uint64_t>& all = missing[task % missing.size()];
    if ((~all & low_bits(columns.size())) == 0) return;
    const std::vector<Misses> misses = series.find_misses(columns, rows);
    std::uint64_t fitting = ~all & low_bits(columns.size());
    for (const Misses& own : misses) fitting &= ~own.sure;
    for (std::size_t i = 0; i < rows.size() && fitting != 0; ++i) {
      if ((misses[i].possible & fitting) != 0)
        fitting &= ~series.settle(columns, rows[i], misses[i], fitting);
    }
    all |= ~fitting;
  });
  std::size_t kept = 0;
  for (std::size_t i = 0; i < outsiders.size(); ++i) {
    if ((missing[i / kTile] >> i % kTile & 1) == 0) outsiders[kept++] = outsiders[i];
  }
  outsiders.resize(kept);
}

}  // namespace

Slots find_joiners(const KnownSeries& series, std::span<const Vertex> members, Slots outsiders) {
  // The loosest members rule out most, so each round has far fewer outsiders than the last.
  constexpr std::size_t kGrowth = 6;
  if (members.size() > kTile) {
    sift(series, members.first(KnownSeries::kFew), outsiders);
    sift(series, piece(members.subspan(KnownSeries::kFew), 0, kTile), outsiders);
  }
  for (std::size_t count = kGrowth * kTile; !members.empty(); count *= kGrowth) {
    const auto some = piece(members, 0, count);
    keep_fitting(series, some, outsiders);
    members = members.subspan(some.size());
  }
  Slots joiners;
  while (!outsiders.empty()) {
    const std::size_t first = joiners.size();
    const auto next = piece<Vertex>(outsiders, 0, kTile);
    const std::vector<Misses> misses = series.find_misses(next, next);
    for (std::uint64_t fitting = low_bits(next.size()); fitting != 0;) {
      const int c = std::countr_zero(fitting);
      fitting &= fitting - 1;
      fitting &= ~series.settle(next, next[c], misses[c], fitting);
      joiners.push_back(next[c]);
    }
    outsiders.erase(outsiders.begin(), outsiders.begin() + std::ssize(next));
    keep_fitting(series, std::span(joiners).subspan(first), outsiders);
  }
  return joiners;
}

}  // namespace comove
