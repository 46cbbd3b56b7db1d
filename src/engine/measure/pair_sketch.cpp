#include "measure/pair_sketch.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <set>
#include <utility>

namespace comove {
namespace {

/// Settling a pair costs about as much as renewing this many. A block with a greater share of
/// doubtful pairs is renewed on the spot, and one with an eighth of that share is worn.
constexpr std::size_t kSettlingCost = 12;

/// Doubtful pairs are settled in lists of about this length.
constexpr std::size_t kSettledAtOnce = 1024;

/// In a wider market, one thread may not renew a step's blocks within the step.
constexpr std::size_t kMostSlotsForOneHand = 50'000;

/// When a block that keeps no cells is due.
constexpr std::uint64_t kNever = INT64_MAX;

constexpr std::uint64_t bit(Vertex i) { return std::uint64_t{1} << i % kTile; }

/// The bits from number `first` up.
constexpr std::uint64_t bits_from(Vertex first) { return first < kTile ? UINT64_MAX << first : 0; }

}  // namespace

/// The steps between two renewals of a block. A renewal takes time in proportion to the window,
/// and an estimate in proportion to the steps since. Only the estimate delays the graph, but in a
/// very wide market their sum counts for more.
std::uint32_t PairSketch::period() const {
  const bool is_wide = series_.window().instruments() > kMostSlotsForOneHand;
  return std::clamp(series_.window().length() / (is_wide ? 20 : 32), 4U, 48U);
}

void PairSketch::begin(WindowPtr window, Crew& crew) {
  const std::size_t steps_before = series_.steps().size();
  const bool slides = series_.move_to(std::move(window), now_ ? period() : 0, crew);
  if (slides) position_ += series_.steps().size() - steps_before;
  now_ = std::make_shared<Anchor>(series_, position_);
  grow();

  // A caller that prepares has only been interrupted, and will catch up when it is idle again.
  const std::uint32_t grace = std::exchange(preparing_, false) ? period() : 0;
  std::set<Anchor*> anchors;
  std::uint64_t oldest = position_;
  for (Block& block : blocks_) {
    if (!slides || block.due + grace <= position_) block.anchor = nullptr;
    if (!block.anchor) continue;
    anchors.insert(block.anchor.get());
    oldest = std::min(oldest, block.anchor->position());
  }
  for (Anchor* anchor : anchors) anchor->follow(series_);
  series_.keep_last_steps(position_ - oldest);
  if (!series_.replaced().empty()) mend_replaced(crew);
}

void PairSketch::grow() {
  const Vertex slots = series_.window().instruments();
  while (blocks_.size() < count_blocks(id_, slots)) {
    blocks_.push_back({.id = {id_, static_cast<std::uint32_t>(blocks_.size())}});
  }
  std::size_t columns = 0;
  for (const Block& block : blocks_) columns += block.id.tiles(slots) * kTile;
  cells_.grow(columns * sizeof(Line<std::int8_t>));
  auto* next = cells_.as<Line<std::int8_t>>();
  for (Block& block : blocks_) {
    for (Vertex i = 0; i < block.id.rows_before(slots); ++i) block.rows[i] = block.id.row(i);
    block.cells = {next, block.id.tiles(slots) * kTile};
    next += block.cells.size();
  }
}

/// Gives new cells to the pairs of the slots whose series were replaced. Either loop reads each
/// series once, and holds those that it is multiplied with in the cache.
void PairSketch::mend_replaced(Crew& crew) {
  std::vector<Vertex> rows;
  for (const Vertex v : series_.replaced()) {
    if (id_.has_row(v) && block_of(v).anchor) rows.push_back(v);
  }
  std::vector<std::atomic<bool>> spoilt(blocks_.size());
  crew.for_each(rows.empty() ? 0 : rows.back() / kTile + 1,
                [&](std::size_t tile) { mend_rows(rows, tile, spoilt); });
  crew.for_each(blocks_.size(), [&](std::size_t i) {
    Block& block = blocks_[blocks_.size() - 1 - i];
    if (block.anchor && (spoilt[block.id.index] || !mend_columns(block))) block.anchor = nullptr;
  });
}

/// Mends one tile of these rows, and notes each block in which a pair fits no cell.
void PairSketch::mend_rows(std::span<const Vertex> rows, std::size_t tile,
                           std::span<std::atomic<bool>> spoilt) {
  Line<Vertex> columns{};
  std::iota(columns.begin(), columns.end(), tile * kTile);
  rows = {std::ranges::upper_bound(rows, columns.front()), rows.end()};
  const auto sums = series_.sums_of_products(rows, columns);
  for (std::size_t k = 0; k < rows.size(); ++k) {
    Block& block = block_of(rows[k]);
    std::uint64_t beyond = 0;
    const auto cells =
        block.anchor->cells_for(rows[k], block.anchor->loadings_of_tile(tile), sums[k], beyond);
    const Vertex i = block.id.rows_before(rows[k]);
    for (Vertex c = 0; c < kTile; ++c) block.cells[columns[c]][i] = cells[c];
    if (any_held(columns, beyond & ~bits_from(rows[k] - columns.front()))) {
      spoilt[block.id.index] = true;
    }
  }
}

/// Returns false if a pair fits no cell.
bool PairSketch::mend_columns(Block& block) {
  const std::span<const Vertex> columns(
      series_.replaced().begin(), std::ranges::lower_bound(series_.replaced(), block.cells.size()));
  const auto sums = series_.sums_of_products(columns, block.rows);
  const Anchor::Loadings rows = block.anchor->loadings_of(block.rows);
  const std::uint64_t existing = ~bits_from(block.id.rows_before(series_.window().instruments()));
  for (std::size_t k = 0; k < columns.size(); ++k) {
    std::uint64_t beyond = 0;
    block.cells[columns[k]] = block.anchor->cells_for(columns[k], rows, sums[k], beyond);
    const std::uint64_t pairs = existing & bits_from(block.id.rows_before(columns[k] + 1));
    if (any_held(block.rows, beyond & pairs)) return false;
  }
  return true;
}

/// Whether any of the `chosen` slots has a holder.
bool PairSketch::any_held(const Line<Vertex>& slots, std::uint64_t chosen) const {
  for (; chosen != 0; chosen &= chosen - 1) {
    if (series_.window().symbols().columns[slots[std::countr_zero(chosen)]] != kNoColumn)
      return true;
  }
  return false;
}

/// Anchors the block in the present window, and gives it its next turn after `position`.
void PairSketch::renew(Block& block, std::uint64_t position) {
  if (block.anchor != now_) now_->fill(block.cells, block.rows, series_);
  block.anchor = now_;
  block.is_worn = false;
  block.due = position + period() - (position + block.id.index) % period();
}

bool PairSketch::prepare(Crew& crew) {
  preparing_ = true;
  const std::uint64_t next = position_ + 1;
  std::vector<Block*> due;
  for (Block& block : blocks_) {
    if (block.due <= next || block.is_worn) due.push_back(&block);
  }
  const std::size_t hands = series_.tiles() * kTile > kMostSlotsForOneHand ? crew.hands() : 1;
  const std::size_t count = std::min(due.size(), hands);
  std::ranges::partial_sort(due, due.begin() + static_cast<std::ptrdiff_t>(count), {},
                            [&](const Block* block) {
                              return std::pair(std::min(block->due, next + 1), block->id.index);
                            });
  crew.for_each(count, [&](std::size_t i) { renew(*due[i], next); });
  return count > 0;
}

void PairSketch::test_block(std::uint32_t index, std::vector<std::uint64_t>& linked) {
  Block& block = blocks_[index];
  if (!block.anchor) renew(block, position_);
  linked.resize(block.cells.size());
  thread_local std::vector<std::uint64_t> doubtful;
  doubtful.resize(linked.size());

  const std::size_t cost = estimate(block, linked, doubtful) * kSettlingCost;
  const std::size_t pairs = linked.size() * kTile;
  if (block.anchor != now_ && cost > pairs) {
    renew(block, position_);
    estimate(block, linked, doubtful);
  } else if (block.anchor != now_ && 8 * cost > pairs) {
    block.is_worn = true;
  }
  settle(block, doubtful, linked);
}

void PairSketch::drop_linked(std::uint32_t index, std::span<std::uint64_t> pairs) {
  Block& block = blocks_[index];
  thread_local std::vector<std::uint64_t> linked;
  // Cells that exist are cheaper to go on with than to make.
  const std::size_t worth = block.anchor ? 8 * kSettlingCost : 2 * kSettlingCost;
  if (bit_matrix::count_bits(pairs) * worth > pairs.size() * kTile) {
    test_block(index, linked);
  } else {
    block.anchor = nullptr;
    block.due = kNever;
    block.is_worn = false;
    linked.assign(pairs.begin(), pairs.end());
    keep_eligible(block, {linked});
    settle(block, linked, linked);
  }
  for (std::size_t column = 0; column < pairs.size(); ++column) pairs[column] &= ~linked[column];
}

/// Sets the bits of the pairs that seem linked, and of those that may not be what they seem.
/// Returns how many those are.
std::size_t PairSketch::estimate(const Block& block, std::span<std::uint64_t> linked,
                                 std::span<std::uint64_t> doubtful) const {
  kernel::estimate(block.cells, block.rows, block.anchor->terms(*now_, series_), linked.data(),
                   doubtful.data());
  keep_eligible(block, {linked, doubtful});
  return bit_matrix::count_bits(doubtful);
}

/// Clears the bits that stand for no pair, or for one that cannot be an edge.
void PairSketch::keep_eligible(const Block& block,
                               std::initializer_list<std::span<std::uint64_t>> sets) const {
  const auto is_eligible = [&](Vertex v) { return (series_.eligible(v / kTile) & bit(v)) != 0; };
  std::uint64_t rows = 0;
  for (Vertex i = 0; i < block.id.rows_before(series_.window().instruments()); ++i) {
    if (is_eligible(block.rows[i])) rows |= bit(i);
  }
  const Vertex first_row = block.id.row(0);
  for (Vertex first = 0; first < block.cells.size(); first += kTile) {
    const bool is_plain = (rows & series_.eligible(first / kTile)) == UINT64_MAX;
    if (is_plain && first + kTile <= first_row) continue;
    for (Vertex column = first; column < first + kTile; ++column) {
      std::uint64_t pairs = is_eligible(column) ? rows : 0;
      if (column >= first_row) pairs &= bits_from(block.id.rows_before(column + 1));
      for (const auto words : sets) words[column] &= pairs;
    }
  }
}

/// Makes the doubtful pairs' bits in `linked` right. The two may be the same words.
void PairSketch::settle(const Block& block, std::span<const std::uint64_t> doubtful,
                        std::span<std::uint64_t> linked) const {
  thread_local std::vector<Vertex> room;
  std::array<Edge, kSettledAtOnce + kTile> pairs;  // NOLINT(*-member-init)
  std::size_t size = 0;
  const auto settle_listed = [&] {
    for (const auto [row, column] : series_.keep_linked({pairs.data(), std::exchange(size, 0)})) {
      linked[column] |= bit(block.id.rows_before(row));
    }
  };
  for (const Vertex column : list_columns(doubtful, room)) {
    std::uint64_t rest = doubtful[column];
    for (linked[column] &= ~rest; rest != 0; rest &= rest - 1) {
      pairs[size++] = {block.rows[std::countr_zero(rest)], column};
    }
    if (size >= kSettledAtOnce) settle_listed();
  }
  settle_listed();
}

}  // namespace comove
