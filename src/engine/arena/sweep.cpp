#include "arena/sweep.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

namespace comove {
namespace {

using Slots = std::vector<Vertex>;
using Block = RoundedSeries::Block;
using Find = RoundedSeries::Find;

/// A sweep ends with the batch in which half the slots miss more edges than the first of these and
/// the second share of the slots before them. Going further finds no member more.
constexpr std::uint32_t kManyMisses = 16;
constexpr std::uint32_t kManyMissesDivisor = 2500;
/// A slot with this many times as many, or with more weak pairs than this, is dropped, which bounds
/// the lists.
constexpr std::uint32_t kMostMissesFactor = 4;
constexpr std::uint32_t kMostWeakPairs = 2048;
constexpr std::size_t kLeastBatch = 2 * kTile;
/// This bounds what a stop loses.
constexpr std::size_t kMostBatch = 32 * kTile;
constexpr std::size_t kFetchAhead = 2;

constexpr std::uint64_t bit(std::size_t i) { return std::uint64_t{1} << i; }

/// A sweep overshoots by up to a batch, but the crew waits for its slowest thread after each. So a
/// batch is a share of the slots before it, and a smaller one the more edges the last one missed.
std::size_t next_batch(std::size_t done, double misses_per_slot) {
  const std::size_t divisor = misses_per_slot < 0.001 ? 2
                              : misses_per_slot < 0.1 ? 6
                              : misses_per_slot < 2   ? 16
                                                      : 32;
  return std::clamp(done / divisor / kTile * kTile, kLeastBatch, kMostBatch);
}

/// So that even a short sweep has tasks for a crew.
std::size_t count_task_columns(std::size_t slots) {
  return std::clamp<std::size_t>(std::bit_ceil(slots / 8), 128, 2048);
}

std::vector<Block> pack_all(const RoundedSeries& rounded, std::span<const Vertex> slots,
                            Crew& crew) {
  std::vector<Block> blocks(count_tiles(slots.size()));
  crew.for_each(blocks.size(),
                [&](std::size_t b) { blocks[b] = rounded.pack(piece(slots, b, kTile)); });
  return blocks;
}

/// Of two eligible slots.
float excess_of(const SlotSeries& series, Vertex a, Vertex b) {
  const double products = series.sum_of_products(a, b);
  return std::copysign(series.excess(a, b, products),
                       series.are_linked(a, b, products) ? 1.0F : -1.0F);
}

/// Lists the weak pairs of the last of `slots`, from place `first` on, with those before them.
class Comparison {
 public:
  struct Count {
    std::uint32_t pairs = 0;
    std::uint32_t misses = 0;
  };

  Comparison(const RoundedSeries& rounded, std::span<const Vertex> slots, Vertex first,
             float margin, Count most, Crew& crew, const std::stop_token& stop)
      : counts(slots.size() - first),
        rounded_(rounded),
        slots_(slots),
        margin_(margin),
        most_(most),
        task_columns_(count_task_columns(slots.size())) {
    const std::vector<Block> blocks = pack_all(rounded, slots.subspan(first), crew);
    pairs.resize(blocks.size() * count_pieces(slots.size(), task_columns_));
    std::vector<Line<Count>> own(pairs.size());
    crew.for_each(pairs.size(), [&](std::size_t task) {
      if (stop.stop_requested()) return;
      const std::size_t b = task % blocks.size();
      pairs[task] = compare(blocks[b], first + b * kTile, task / blocks.size(), own[task]);
    });
    for (std::size_t task = 0; task < own.size(); ++task) {
      const std::size_t row = task % blocks.size() * kTile;
      for (std::size_t i = row; i < std::min(row + kTile, counts.size()); ++i) {
        counts[i].pairs += own[task][i - row].pairs;
        counts[i].misses += own[task][i - row].misses;
      }
    }
  }

  /// Whether there were so many that some are not listed.
  bool is_over(Count count) const {
    return count.pairs > most_.pairs || count.misses > most_.misses;
  }

  std::vector<std::vector<WeakPair>> pairs;
  /// For each of those slots.
  std::vector<Count> counts;

 private:
  float measure(Vertex a, Vertex b) const {
    const SlotSeries& series = rounded_.series();
    if (!series.is_eligible(a) || !series.is_eligible(b)) return -1;
    return margin_ > 0 ? excess_of(series, a, b) : series.are_linked(a, b) ? 1 : -1;
  }

  std::vector<WeakPair> compare(const Block& block, Vertex first, std::size_t part,
                                Line<Count>& own) const {
    const auto before = piece(slots_, 0, first + kTile);
    if (part * task_columns_ >= before.size()) return {};
    const auto columns = piece(before, part, task_columns_);
    thread_local std::vector<Find> room;
    const std::span<const Find> finds =
        margin_ > 0 ? rounded_.scan_weak(block, columns, room, margin_)
                    : rounded_.scan(block, columns, RoundedSeries::Rare::kBelow, room);
    const auto to_measure = [&](const Find& find) {
      return margin_ > 0 ? find.sure : find.doubtful;
    };
    std::vector<WeakPair> found;
    std::uint64_t open = UINT64_MAX;
    for (std::size_t f = 0; f < finds.size(); ++f) {
      if (const std::size_t later = f + kFetchAhead;
          later < finds.size() && (to_measure(finds[later]) & open) != 0)
        rounded_.series().prefetch(columns[finds[later].column]);
      const Vertex column = part * task_columns_ + finds[f].column;
      const std::uint64_t after =
          column < first ? UINT64_MAX : ~std::uint64_t{1} << (column - first);
      for (auto rest = (finds[f].sure | finds[f].doubtful) & open & after; rest != 0;
           rest &= rest - 1) {
        const int i = std::countr_zero(rest);
        WeakPair pair{.places = {first + i, column}};
        if ((to_measure(finds[f]) & bit(i)) != 0) {
          pair.excess = measure(slots_[first + i], slots_[column]);
        } else if (margin_ > 0) {
          pair.excess = WeakPair::kUnmeasured;
        }
        if (pair.excess > margin_) continue;
        found.push_back(pair);
        own[i] = {own[i].pairs + 1, own[i].misses + (std::signbit(pair.excess) ? 1 : 0)};
        if (is_over(own[i])) open &= ~bit(i);
      }
    }
    return found;
  }

  const RoundedSeries& rounded_;
  std::span<const Vertex> slots_;
  float margin_;
  Count most_;
  std::size_t task_columns_;
};

}  // namespace

NearClique Swept::near_clique() const {
  NearClique near{.slots = slots};
  for (const std::vector<WeakPair>& some : pairs) {
    for (const WeakPair& pair : some) {
      if (std::signbit(pair.excess)) near.missing.push_back(pair.places);
    }
  }
  return near;
}

bool Swept::measure(const SlotSeries& series, float margin, Crew& crew,
                    const std::stop_token& stop) {
  crew.for_each(pairs.size(), [&](std::size_t list) {
    if (stop.stop_requested()) return;
    std::vector<WeakPair>& some = pairs[list];
    for (std::size_t i = 0; i < some.size(); ++i) {
      if (!std::isnan(some[i].excess)) continue;
      series.prefetch(slots[some[std::min(i + kFetchAhead, some.size() - 1)].places.b]);
      some[i].excess = excess_of(series, slots[some[i].places.a], slots[some[i].places.b]);
    }
    std::erase_if(some, [margin](const WeakPair& pair) { return pair.excess > margin; });
  });
  return !stop.stop_requested();
}

Slots rank_by_share(const RoundedSeries& rounded, std::span<const Vertex> slots) {
  return rank_by(slots, [&](Vertex v) { return rounded.share(v); });
}

Slots rank_by(std::span<const Vertex> slots, absl::FunctionRef<float(Vertex)> share) {
  constexpr int kGrades = 8192;
  const auto grade = [&](Vertex v) {
    return std::clamp(static_cast<int>((1 - share(v)) / 2 * kGrades), 0, kGrades - 1);
  };
  std::vector<std::uint32_t> starts(kGrades + 1);
  for (const Vertex v : slots) ++starts[grade(v) + 1];
  std::inclusive_scan(starts.begin(), starts.end(), starts.begin());
  Slots ranking(slots.size());
  for (const Vertex v : slots) ranking[starts[grade(v)]++] = v;
  return ranking;
}

Sweep::Sweep(const RoundedSeries& rounded, Slots ranking, float margin)
    : rounded_(rounded), ranking_(std::move(ranking)), margin_(margin), next_batch_(kLeastBatch) {}

bool Sweep::go_on(Crew& crew, const std::stop_token& stop) {
  while (done_ < ranking_.size() && !stop.stop_requested()) take_batch(crew, stop);
  return done_ == ranking_.size();
}

void Sweep::take_batch(Crew& crew, const std::stop_token& stop) {
  constexpr Vertex kDropped = UINT32_MAX;
  const auto batch = piece(std::span<const Vertex>(ranking_).subspan(done_), 0, next_batch_);
  const Vertex first = swept_.slots.size();
  swept_.slots.insert(swept_.slots.end(), batch.begin(), batch.end());
  const std::uint32_t many_misses = kManyMisses + first / kManyMissesDivisor;
  Comparison compared(rounded_, swept_.slots, first, margin_,
                      {kMostWeakPairs, kMostMissesFactor * many_misses}, crew, stop);
  swept_.slots.resize(first);
  if (stop.stop_requested()) return;

  Slots places(batch.size());
  std::size_t many = 0;
  std::size_t misses = 0;
  for (std::size_t i = 0; i < batch.size(); ++i) {
    const bool is_over = compared.is_over(compared.counts[i]);
    many += is_over || compared.counts[i].misses > many_misses ? 1 : 0;
    misses += compared.counts[i].misses;
    places[i] = is_over ? kDropped : swept_.slots.size();
    if (!is_over) swept_.slots.push_back(batch[i]);
  }
  const auto move = [&](Vertex place) { return place < first ? place : places[place - first]; };
  for (std::vector<WeakPair>& pairs : compared.pairs) {
    for (WeakPair& pair : pairs) pair.places = {move(pair.places.a), move(pair.places.b)};
    std::erase_if(pairs, [](const WeakPair& pair) {
      return pair.places.a == kDropped || pair.places.b == kDropped;
    });
    if (!pairs.empty()) swept_.pairs.push_back(std::move(pairs));
  }
  done_ = 2 * many > batch.size() ? ranking_.size() : done_ + batch.size();
  next_batch_ = next_batch(done_, static_cast<double>(misses) / static_cast<double>(batch.size()));
}

Swept sweep_down(const RoundedSeries& rounded, Slots ranking, float margin, Crew& crew) {
  Sweep sweep(rounded, std::move(ranking), margin);
  sweep.go_on(crew);
  return std::move(sweep).take();
}

}  // namespace comove
