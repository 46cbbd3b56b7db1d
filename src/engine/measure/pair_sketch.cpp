#include "measure/pair_sketch.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <set>
#include <utility>

namespace comove {
namespace {

/// Settling a pair costs about as much as renewing this many. A block with a greater share of
/// doubtful pairs is renewed on the spot, and one with an eighth of that share before the next
/// step.
constexpr std::size_t kSettlingCost = 12;

/// A column with doubtful pairs is fetched this many such columns before it is needed.
constexpr std::size_t kFetchAhead = 3;

constexpr std::uint64_t bit(Vertex i) { return std::uint64_t{1} << i % kTile; }

/// A bit for each of the block's rows from number `first` on.
constexpr std::uint64_t rows_from(Vertex first) { return first < kTile ? UINT64_MAX << first : 0; }

}  // namespace

/// The steps between two renewals of a block. A renewal takes time in proportion to the window,
/// and an estimate in proportion to the steps since.
std::uint32_t PairSketch::period() const {
  return std::clamp(series_.window().length() / 32, 4U, 48U);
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

/// Gives new cells to the pairs of the slots whose series were replaced.
void PairSketch::mend_replaced(Crew& crew) {
  const Window& window = series_.window();
  std::vector<std::atomic<bool>> spoilt(blocks_.size());
  const auto mend = [&](Block& block, Vertex i, Vertex column) {
    const Vertex row = block.rows[i];
    const auto cell = block.anchor->cell_for(row, column, series_.sum_of_products(row, column));
    const auto is_held = [&](Vertex v) { return window.symbols().columns[v] != kNoColumn; };
    if (cell) {
      block.cells[column][i] = *cell;
    } else if (is_held(row) && is_held(column)) {
      spoilt[block.id.index] = true;
    }
  };

  // Either loop reads each series once, and holds those that it is multiplied with in the cache.
  std::vector<std::pair<Block*, Vertex>> rows;
  for (const Vertex v : series_.replaced()) {
    if (!id_.has_row(v)) continue;
    Block& block = blocks_[v / (kTile * id_.count)];
    if (block.anchor) rows.emplace_back(&block, block.id.rows_before(v));
  }
  crew.for_each(rows.empty() ? 0 : series_.tiles(), [&](std::size_t tile) {
    for (Vertex column = tile * kTile; column < (tile + 1) * kTile; ++column) {
      for (const auto& [block, i] : rows) {
        if (column < block->rows[i]) mend(*block, i, column);
      }
    }
  });
  crew.for_each(blocks_.size(), [&](std::size_t index) {
    Block& block = blocks_[index];
    const Vertex end = block.anchor ? block.id.rows_before(window.instruments()) : 0;
    for (const Vertex column : series_.replaced()) {
      for (Vertex i = block.id.rows_before(column + 1); i < end; ++i) mend(block, i, column);
    }
  });
  for (Block& block : blocks_) {
    if (spoilt[block.id.index]) block.anchor = nullptr;
  }
}

/// Anchors the block in the present window, and gives it its next turn after `position`.
void PairSketch::renew(Block& block, std::uint64_t position) {
  if (block.anchor != now_) now_->fill(block.cells, block.rows, series_);
  block.anchor = now_;
  block.due = position + period() - (position + block.id.index) % period();
}

bool PairSketch::prepare() {
  preparing_ = true;
  const auto block = std::ranges::min_element(blocks_, {}, &Block::due);
  if (block == blocks_.end() || block->due > position_ + 1) return false;
  renew(*block, position_ + 1);
  return true;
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
    block.due = std::min(block.due, position_ + 1);
  }
  settle(block, doubtful, linked);
}

/// Sets the bits of the pairs that seem linked, and of those that may not be what they seem.
/// Returns how many those are.
std::size_t PairSketch::estimate(const Block& block, std::span<std::uint64_t> linked,
                                 std::span<std::uint64_t> doubtful) const {
  kernel::estimate(block.cells, block.rows, block.anchor->terms(*now_, series_), linked.data(),
                   doubtful.data());
  const auto is_eligible = [&](Vertex v) { return (series_.eligible(v / kTile) & bit(v)) != 0; };
  std::uint64_t rows = 0;
  for (Vertex i = 0; i < block.id.rows_before(series_.window().instruments()); ++i) {
    if (is_eligible(block.rows[i])) rows |= bit(i);
  }
  const Vertex first_row = block.id.row(0);
  for (Vertex first = 0; first < linked.size(); first += kTile) {
    const bool is_plain = (rows & series_.eligible(first / kTile)) == UINT64_MAX;
    if (is_plain && first + kTile <= first_row) continue;
    for (Vertex column = first; column < first + kTile; ++column) {
      std::uint64_t pairs = is_eligible(column) ? rows : 0;
      if (column >= first_row) pairs &= rows_from(block.id.rows_before(column + 1));
      linked[column] &= pairs;
      doubtful[column] &= pairs;
    }
  }
  return bit_matrix::count_bits(doubtful);
}

void PairSketch::settle(const Block& block, std::span<const std::uint64_t> doubtful,
                        std::span<std::uint64_t> linked) const {
  thread_local std::vector<Vertex> room;
  const std::span<const Vertex> columns = list_columns(doubtful, room);
  for (std::size_t at = 0; at < columns.size(); ++at) {
    if (at + kFetchAhead < columns.size()) series_.prefetch(columns[at + kFetchAhead]);
    const Vertex column = columns[at];
    linked[column] &= ~doubtful[column];
    for (std::uint64_t rest = doubtful[column]; rest != 0; rest &= rest - 1) {
      const Vertex i = std::countr_zero(rest);
      linked[column] |= std::uint64_t{series_.are_linked(block.rows[i], column)} << i;
    }
  }
}

}  // namespace comove
