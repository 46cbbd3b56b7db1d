#include "arena/sweep.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace comove {
namespace {

/// The sweep ends with the batch in which half the slots miss more edges than this.
constexpr std::uint32_t kManyMisses = 6;
/// A slot that misses more than this is dropped at once, which bounds the list of missing edges.
constexpr std::uint32_t kMaxMisses = 24;
/// A batch is this share of the slots before it, so a sweep overshoots by no more.
constexpr std::size_t kBatchDivisor = 24;
constexpr std::size_t kLeastBatch = 2 * kTile;
constexpr std::size_t kTaskColumns = 2048;

class Sweep {
 public:
  Sweep(const Links& links, Crew& crew) : links_(links), crew_(crew) {}

  /// Returns whether it is worth going on.
  bool pass(std::span<const Contender> batch);
  NearClique finish() && { return {std::move(passed_), std::move(missing_)}; }

 private:
  /// What some rows miss among some columns.
  struct Found {
    std::vector<Edge> missing;
    Line<std::uint32_t> counts{};
  };

  Found compare(const Links::Block& block, Vertex first_row, std::size_t piece_of_columns) const;

  const Links& links_;
  Crew& crew_;
  std::vector<Vertex> passed_;
  /// By place.
  std::vector<Edge> missing_;
};

Sweep::Found Sweep::compare(const Links::Block& block, Vertex first_row,
                            std::size_t piece_of_columns) const {
  Found found;
  const auto before = std::span(passed_).first(first_row + std::popcount(block.rows));
  const Vertex first_column = piece_of_columns * kTaskColumns;
  if (first_column >= before.size()) return found;
  const auto columns = piece(before, piece_of_columns, kTaskColumns);
  std::vector<std::uint64_t> words(columns.size());
  links_.link(block, columns, words.data());
  std::uint64_t rows = block.rows;
  for (Vertex column = first_column; column < first_column + columns.size(); ++column) {
    // Within the block, only the rows that come after the column count.
    if (column >= first_row) rows &= ~std::uint64_t{1} << (column - first_row);
    for (auto rest = rows & ~words[column - first_column]; rest != 0; rest &= rest - 1) {
      const int i = std::countr_zero(rest);
      found.missing.push_back({first_row + i, column});
      if (++found.counts[i] > kMaxMisses) rows &= ~(std::uint64_t{1} << i);
    }
  }
  return found;
}

bool Sweep::pass(std::span<const Contender> batch) {
  const Vertex first = passed_.size();
  for (const Contender& contender : batch) passed_.push_back(contender.slot);
  const std::span<const Vertex> added = std::span(passed_).subspan(first);
  std::vector<Links::Block> blocks(count_pieces(added.size(), kTile));
  crew_.for_each(blocks.size(),
                 [&](std::size_t b) { blocks[b] = links_.pack(piece(added, b, kTile)); });
  std::vector<Found> found(blocks.size() * count_pieces(passed_.size(), kTaskColumns));
  crew_.for_each(found.size(), [&](std::size_t task) {
    const std::size_t b = task % blocks.size();
    found[task] = compare(blocks[b], first + b * kTile, task / blocks.size());
  });

  std::vector<std::uint32_t> misses(blocks.size() * kTile);
  for (std::size_t task = 0; task < found.size(); ++task) {
    for (std::size_t i = 0; i < kTile; ++i) {
      misses[task % blocks.size() * kTile + i] += found[task].counts[i];
    }
  }
  constexpr Vertex kDropped = UINT32_MAX;
  std::vector<Vertex> moved_to(batch.size(), kDropped);
  passed_.resize(first);
  for (std::size_t i = 0; i < batch.size(); ++i) {
    if (misses[i] > kMaxMisses) continue;
    moved_to[i] = passed_.size();
    passed_.push_back(batch[i].slot);
  }
  const auto move = [&](Vertex place) { return place < first ? place : moved_to[place - first]; };
  for (const Found& some : found) {
    for (const auto [a, b] : some.missing) {
      if (move(a) != kDropped && move(b) != kDropped) missing_.push_back({move(a), move(b)});
    }
  }
  const auto many = std::ranges::count_if(misses, [](auto count) { return count > kManyMisses; });
  return 2 * many <= std::ssize(batch);
}

}  // namespace

std::vector<Contender> rank_along(const Links& links, const std::vector<Vertex>& bearing,
                                  std::span<const Vertex> slots, Crew& crew) {
  const UnitSeries::Scores scores = links.series().closeness({&bearing, 1}, crew).front();
  std::vector<Contender> contenders;
  for (const Vertex v : slots) contenders.push_back({scores[v], v});
  std::sort(contenders.begin(), contenders.end());
  return contenders;
}

NearClique sweep(const Links& links, std::span<const Contender> contenders, Crew& crew) {
  Sweep state(links, crew);
  for (std::size_t done = 0; done < contenders.size();) {
    const std::size_t wanted = std::max(kLeastBatch, done / kBatchDivisor / kTile * kTile);
    const auto batch = contenders.subspan(done, std::min(wanted, contenders.size() - done));
    done += batch.size();
    if (!state.pass(batch)) break;
  }
  return std::move(state).finish();
}

}  // namespace comove
