#include "arena/links.hpp"

#include <algorithm>

namespace comove {

void Links::move_to(const WindowPtr& window, Crew& crew) {
  recent_.move_to(window, crew);
  if (const WindowPtr& earlier = window->earlier()) {
    (earlier_ ? *earlier_ : earlier_.emplace()).move_to(earlier, crew);
  } else {
    earlier_.reset();
  }
}

bool Links::is_eligible(Vertex v) const {
  return recent_.is_eligible(v) && (!earlier_ || earlier_->window().moves_enough(v));
}

Links::Block Links::pack(std::span<const Vertex> slots) const {
  Block block{.recent = recent_.pack(slots)};
  if (earlier_) block.earlier = earlier_->pack(slots);
  for (std::size_t i = 0; i < slots.size(); ++i) {
    block.rows |= std::uint64_t{1} << i;
    block.eligible |= std::uint64_t{is_eligible(slots[i])} << i;
  }
  return block;
}

void Links::link(const Block& block, std::span<const Vertex> columns, std::uint64_t* words) const {
  recent_.link(block.recent, columns, words);
  if (!earlier_) return;
  // Few columns have any link, and only those are looked at in the longer, earlier window.
  std::vector<Vertex> linked;
  for (std::size_t c = 0; c < columns.size(); ++c) {
    if (words[c] != 0) words[c] &= is_eligible(columns[c]) ? block.eligible : 0;
    if (words[c] != 0) linked.push_back(columns[c]);
  }
  std::vector<std::uint64_t> old(linked.size());
  earlier_->link(block.earlier, linked, old.data());
  for (std::size_t c = 0, next = 0; next < old.size(); ++c) {
    if (words[c] != 0) words[c] &= ~old[next++];
  }
}

std::vector<std::uint64_t> Links::link(std::span<const Vertex> rows,
                                       std::span<const Vertex> columns) const {
  std::vector<std::uint64_t> words(columns.size());
  link(pack(rows), columns, words.data());
  return words;
}

void Links::fill(Graph& graph, std::span<const Vertex> slots, std::span<const std::uint64_t> rings,
                 Crew& crew) const {
  graph.grow(slots.size());
  const std::size_t tiles = count_tiles(slots.size());
  std::vector<Block> blocks(tiles);
  crew.for_each(tiles, [&](std::size_t b) { blocks[b] = pack(piece(slots, b, kTile)); });
  std::vector<std::uint64_t> tile_rings(tiles, rings.empty() ? 1 : 0);
  for (std::size_t i = 0; i < rings.size(); ++i) tile_rings[i / kTile] |= rings[i];

  const std::size_t width = graph.row_words();
  const auto fill_tile = [&](std::uint64_t* matrix, std::size_t tile) {
    const std::span<const Vertex> rows = piece(slots, tile, kTile);
    for (std::size_t b = 0; b <= tile; ++b) {
      Line<std::uint64_t> words{};
      if ((tile_rings[b] & tile_rings[tile]) != 0) link(blocks[b], rows, words.data());
      for (std::size_t i = 0; i < rows.size(); ++i)
        matrix[(tile * kTile + i) * width + b] = words[i];
    }
  };
  graph.rewrite(
      [&](std::uint64_t* matrix) {
        std::fill(matrix + slots.size() * width, matrix + graph.size() * width, 0);
        // The longest rows first, so that all threads finish together.
        crew.for_each(tiles, [&](std::size_t task) { fill_tile(matrix, tiles - 1 - task); });
      },
      crew);
}

}  // namespace comove
