#include "lists/list_graph.hpp"

#include <hwy/cache_control.h>

#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "measure/signed_links.hpp"
#include "view/digest.hpp"

namespace comove::lists {
namespace {

using kernel::kBand;

/// Rewriting a square of the graph takes as long as flipping about this many of its edges.
constexpr std::size_t kFlipsInASquare = 16;

/// Calls `visit(square, first row, first column)` for each of that many squares.
void for_each_square(std::size_t squares, auto visit) {
  for (std::size_t square = 0, row = 0; square < squares; row += kBand) {
    for (std::size_t column = 0; column <= row; column += kBand) visit(square++, row, column);
  }
}

/// As PairSums::close(), in a residual view.
PairSums::Links link_by_size(const Window& window) {
  const SignedLinks pairs(window);
  std::vector<Vertex> slots(window.instruments());
  std::iota(slots.begin(), slots.end(), 0);
  PairSums::Links links(PairSums::first_square(count_pieces(slots.size(), kBand)));
  for (std::size_t tile = 0; tile < count_tiles(slots.size()); ++tile) {
    pairs.before(piece<Vertex>(slots, tile, kTile), [&](Vertex column, std::uint64_t rows) {
      for (; rows != 0; rows &= rows - 1) {
        const Vertex row = tile * kTile + std::countr_zero(rows);
        const std::size_t square = PairSums::first_square(row / kBand) + column / kBand;
        links[square][row % kBand] |= 1U << column % kBand;
      }
    });
  }
  return links;
}

}  // namespace

void ListGraph::prepare(const WindowPtr& last, const std::stop_token& stop) {
  if (last->view().residual()) return;
  recent_.prepare(last, stop);
  if (!last->earlier()) return earlier_.reset();
  if (!earlier_) earlier_.emplace(crew_);
  earlier_->prepare(last->earlier(), stop);
}

const Graph& ListGraph::close(const WindowPtr& window) {
  PairSums::Links links = window->view().residual() ? link_by_size(*window) : recent_.close(window);
  if (window->earlier()) keep_new(links, window->earlier());
  graph_.grow(window->instruments());
  links_.resize(links.size());
  if (!flip_to(links, window->symbols())) rewrite(links, window->symbols());
  links_ = std::move(links);
  return graph_;
}

/// A link is new only if both its ends moved in the earlier window.
void ListGraph::keep_new(PairSums::Links& links, const WindowPtr& earlier) {
  if (!earlier_) earlier_.emplace(crew_);
  const PairSums::Links old = earlier_->close(earlier);
  std::vector<std::uint16_t> moved(earlier->instruments() / kBand + 1);
  for (Vertex v = 0; v < earlier->instruments(); ++v) {
    moved[v / kBand] |= (earlier->moves_enough(v) ? 1U : 0U) << v % kBand;
  }
  for_each_square(links.size(), [&](std::size_t square, Vertex row, Vertex column) {
    for (std::size_t r = 0; r < kBand; ++r) {
      links[square][r] &= ~old[square][r] & moved[column / kBand] & -(moved[row / kBand] >> r & 1);
    }
  });
}

/// Returns false, and does nothing, if too many edges differ.
bool ListGraph::flip_to(const PairSums::Links& links, const Symbols& symbols) {
  // A short graph takes no less to rewrite than one of 128 vertices.
  const std::size_t most = kFlipsInASquare * (links.size() + 36);
  std::vector<Edge> flips;
  for_each_square(links.size(), [&](std::size_t square, Vertex row, Vertex column) {
    if (flips.size() > most) return;
    kernel::for_each_difference(links[square], links_[square], [&](Vertex r, Vertex c) {
      flips.emplace_back(row + r, column + c);
    });
  });
  if (flips.size() > most) return false;
  // The search will read most rows, and they come sooner in a stream.
  for (Vertex v = 0; v < graph_.size(); ++v) {
    for (std::size_t w = 0; w < graph_.row_words(); w += Graph::kBlockWords) {
      hwy::Prefetch(&graph_.row(v)[w]);
    }
  }
  for (const auto [a, b] : flips) {
    graph_.flip(a, b);
    hash_ ^= hash_edge(symbols.keys[a], symbols.keys[b]);
  }
  return true;
}

void ListGraph::rewrite(const PairSums::Links& links, const Symbols& symbols) {
  graph_.rewrite(
      [&](std::uint64_t* matrix) {
        for_each_square(links.size(), [&](std::size_t square, Vertex row, Vertex column) {
          for (std::size_t r = 0; r < kBand; ++r) {
            auto* const bytes = reinterpret_cast<char*>(matrix + (row + r) * graph_.row_words());
            std::memcpy(bytes + column / 8, &links[square][r], sizeof links[square][r]);
          }
        });
      },
      crew_);
  hash_ = hash_graph(graph_, symbols);
}

}  // namespace comove::lists
