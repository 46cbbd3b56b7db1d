#include "arena/sweep.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace comove {
namespace {

/// The sweep ends with the batch in which half the slots miss more edges than this.
constexpr std::uint32_t kManyMisses = 5;
/// A slot that misses more than this is dropped at once, which bounds the list of missing edges.
constexpr std::uint32_t kMaxMisses = 24;
/// A batch is this share of the slots before it, so a sweep overshoots by no more.
constexpr std::size_t kBatchDivisor = 24;
constexpr std::size_t kLeastBatch = 2 * kTile;
constexpr std::size_t kTaskColumns = 2048;

/// A place in the list of the slots that have been passed.
using Place = std::uint32_t;

class Sweep {
 public:
  Sweep(const Links& links, Crew& crew) : links_(links), crew_(crew) {}

  /// Returns whether it is worth going on.
  bool pass(std::span<const Contender> batch);
  Clique least_missing() const;

 private:
  /// What some rows miss among some columns.
  struct Found {
    std::vector<Edge> missing;
    Line<std::uint32_t> counts{};
  };

  Found compare(const Links::Block& block, Place first_row, std::size_t piece_of_columns) const;

  const Links& links_;
  Crew& crew_;
  std::vector<Vertex> passed_;
  /// By place.
  std::vector<Edge> missing_;
};

Sweep::Found Sweep::compare(const Links::Block& block, Place first_row,
                            std::size_t piece_of_columns) const {
  Found found;
  const auto before = std::span(passed_).first(first_row + std::popcount(block.rows));
  const Place first_column = piece_of_columns * kTaskColumns;
  if (first_column >= before.size()) return found;
  const auto columns = piece(before, piece_of_columns, kTaskColumns);
  std::vector<std::uint64_t> words(columns.size());
  links_.link(block, columns, words.data());
  std::uint64_t rows = block.rows;
  for (Place column = first_column; column < first_column + columns.size(); ++column) {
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
  const Place first = passed_.size();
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
  constexpr Place kDropped = UINT32_MAX;
  std::vector<Place> moved_to(batch.size(), kDropped);
  passed_.resize(first);
  for (std::size_t i = 0; i < batch.size(); ++i) {
    if (misses[i] > kMaxMisses) continue;
    moved_to[i] = passed_.size();
    passed_.push_back(batch[i].slot);
  }
  const auto move = [&](Place place) { return place < first ? place : moved_to[place - first]; };
  for (const Found& some : found) {
    for (const auto [a, b] : some.missing) {
      if (move(a) != kDropped && move(b) != kDropped) missing_.push_back({move(a), move(b)});
    }
  }
  const auto many = std::ranges::count_if(misses, [](auto count) { return count > kManyMisses; });
  return 2 * many <= std::ssize(batch);
}

/// Again and again, takes a slot that misses fewest of those left, and strikes out those it misses.
Clique Sweep::least_missing() const {
  std::vector<std::uint32_t> misses(passed_.size());
  for (const auto [a, b] : missing_) ++misses[a], ++misses[b];
  // Those that a place misses are in `missed`, from its start up to the next place's.
  std::vector<std::size_t> starts(passed_.size() + 1);
  std::inclusive_scan(misses.begin(), misses.end(), starts.begin(), std::plus{}, std::size_t{0});
  starts.back() = 2 * missing_.size();
  std::vector<Place> missed(starts.back());
  for (const auto [a, b] : missing_) missed[--starts[a]] = b, missed[--starts[b]] = a;
  const auto missed_by = [&](Place place) {
    return std::span(missed).subspan(starts[place], starts[place + 1] - starts[place]);
  };

  // A place is listed again whenever its count falls, so its first turn is at its true count.
  std::vector<std::vector<Place>> by_misses(misses.empty() ? 0 : std::ranges::max(misses) + 1);
  for (Place place = passed_.size(); place-- > 0;) by_misses[misses[place]].push_back(place);
  std::vector<bool> is_left(passed_.size(), true);
  Clique clique;
  for (std::size_t least = 0; least < by_misses.size();) {
    if (by_misses[least].empty()) {
      ++least;
      continue;
    }
    const Place taken = by_misses[least].back();
    by_misses[least].pop_back();
    if (!is_left[taken]) continue;
    is_left[taken] = false;
    clique.push_back(passed_[taken]);
    for (const Place struck : missed_by(taken)) {
      if (!is_left[struck]) continue;
      is_left[struck] = false;
      for (const Place other : missed_by(struck)) {
        if (!is_left[other]) continue;
        by_misses[--misses[other]].push_back(other);
        least = std::min<std::size_t>(least, misses[other]);
      }
    }
  }
  std::ranges::sort(clique);
  return clique;
}

}  // namespace

Clique sweep(const Links& links, std::span<const Contender> contenders, Crew& crew) {
  Sweep state(links, crew);
  for (std::size_t done = 0; done < contenders.size();) {
    const std::size_t wanted = std::max(kLeastBatch, done / kBatchDivisor / kTile * kTile);
    const auto batch = contenders.subspan(done, std::min(wanted, contenders.size() - done));
    done += batch.size();
    if (!state.pass(batch)) break;
  }
  return state.least_missing();
}

}  // namespace comove
