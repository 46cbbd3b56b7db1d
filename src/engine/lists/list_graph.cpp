#include "lists/list_graph.hpp"

#include <algorithm>
#include <memory>

namespace comove::lists {

void ListGraph::prepare(const WindowPtr& last, const std::stop_token& stop) {
  recent_.prepare(last, stop);
  if (earlier_ && last->earlier()) earlier_->prepare(last->earlier(), stop);
}

Graph ListGraph::close(const WindowPtr& window) {
  Crew& crew = recent_.series().crew();
  const Window* const earlier = window->earlier().get();
  recent_.close(window);
  if (earlier == nullptr) earlier_.reset();
  if (earlier != nullptr) (earlier_ ? *earlier_ : earlier_.emplace(crew)).close(window->earlier());

  // A link is new only if both its ends moved in the earlier window.
  const Vertex slots = window->instruments();
  std::vector<std::uint64_t> open(count_tiles(slots));
  for (Vertex v = 0; v < slots; ++v) {
    const bool is_open =
        recent_.series().is_eligible(v) && (earlier == nullptr || earlier->moves_enough(v));
    open[v / kTile] |= std::uint64_t{is_open} << v % kTile;
  }
  Graph graph(slots);
  const auto link_tile = [&](std::size_t tile, std::uint64_t* matrix) {
    const Vertex first = tile * kTile;
    std::vector<std::uint64_t> words(slots - first);
    for (Vertex v = first; v < slots; ++v) {
      words[v - first] = open[tile] & low_bits(v - first) & -(open[v / kTile] >> v % kTile & 1);
    }
    recent_.keep_if(true, tile, words);
    if (earlier_) earlier_->keep_if(false, tile, words);
    for (Vertex v = first; v < slots; ++v) matrix[v * graph.row_words() + tile] = words[v - first];
  };
  graph.rewrite(
      [&](std::uint64_t* matrix) {
        crew.for_each(open.size(), [&](std::size_t tile) { link_tile(tile, matrix); });
      },
      crew);
  return graph;
}

void ListGraph::Pairs::prepare(const WindowPtr& last, const std::stop_token& stop) {
  if (series_.prepare(last)) multiplied_ = 0;
  multiply(stop);
}

void ListGraph::Pairs::close(const WindowPtr& window) {
  if (!series_.close(window)) multiplied_ = 0;
  const std::span<const Vertex> unforeseen = series_.unforeseen();
  const bool was_ahead = multiplied_ > 0;
  multiply({});
  for (std::size_t i = 0; was_ahead && i < count_tiles(unforeseen.size()); ++i) {
    const std::span<const Vertex> some = piece(unforeseen, i, kTile);
    some.size() <= KnownSeries::kFew ? multiply_again<KnownSeries::kFew>(some)
                                     : multiply_again<kTile>(some);
  }
}

std::size_t ListGraph::Pairs::first_row(std::size_t tile) const {
  return tile * series_.slots() - kTile * (tile * tile - tile) / 2;
}

void ListGraph::Pairs::multiply(const std::stop_token& stop) {
  const std::size_t tiles = count_tiles(series_.slots());
  rows_.grow(first_row(tiles) * sizeof(Row));
  while (multiplied_ < tiles && !stop.stop_requested()) {
    const std::size_t count = std::min<std::size_t>(series_.crew().hands(), tiles - multiplied_);
    series_.crew().for_each(count, [&](std::size_t task) {
      const std::size_t tile = multiplied_ + task;
      series_.multiply(piece(slots(), tile, kTile), slots().subspan(tile * kTile),
                       rows_.as<Row>() + first_row(tile));
    });
    multiplied_ += count;
  }
}

/// Replaces the products of up to kWidth slots with all the others.
template <std::size_t kWidth>
void ListGraph::Pairs::multiply_again(std::span<const Vertex> some) {
  using Products = KnownSeries::Products<kWidth>;
  const auto products = std::make_unique_for_overwrite<Products[]>(series_.slots());
  series_.multiply(some, slots(), products.get());
  Row* const rows = rows_.as<Row>();
  for (const Vertex v : slots()) {
    for (std::size_t i = 0; i < some.size(); ++i) {
      const Vertex lesser = std::min(some[i], v);
      const std::size_t tile = lesser / kTile;
      rows[first_row(tile) + std::max(some[i], v) - tile * kTile][lesser % kTile] = products[v][i];
    }
  }
}

void ListGraph::Pairs::keep_if(bool linked, std::size_t tile,
                               std::span<std::uint64_t> words) const {
  const std::span<const Vertex> columns = piece(slots(), tile, kTile);
  const std::span<const Vertex> rows = slots().subspan(tile * kTile);
  const auto misses = std::make_unique_for_overwrite<KnownSeries::Misses[]>(rows.size());
  series_.find_misses<kTile>(
      columns, {rows_.as<Row>() + first_row(tile), rows.data(), series_.first(rows.size())},
      misses.get());
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const bool is_sure = ((misses[i].possible ^ misses[i].sure) & words[i]) == 0;
    const std::uint64_t missed =
        is_sure ? misses[i].sure : series_.settle(columns, rows[i], misses[i], words[i]);
    words[i] &= linked ? ~missed : missed;
  }
}

}  // namespace comove::lists
