#pragma once

#include <optional>
#include <stop_token>
#include <vector>

#include "graph/graph.hpp"
#include "measure/known_series.hpp"

namespace comove::lists {

/// Works out a small window's whole graph, dense or sparse, mostly before the close. It stores the
/// products of all pairs, so the close takes one pass over two bytes for each.
class ListGraph {
 public:
  /// The crew is borrowed.
  explicit ListGraph(Crew& crew) : recent_(crew) {}

  /// For the window that is to follow `last`. It keeps what it has done if it is stopped.
  void prepare(const WindowPtr& last, const std::stop_token& stop);

  /// The exact graph of any window.
  Graph close(const WindowPtr& window);

  /// As KnownSeries::held().
  const SlotSeries& returns() const { return recent_.series().held(); }

 private:
  /// The pairs of one window.
  class Pairs {
   public:
    explicit Pairs(Crew& crew) : series_(crew) {}

    const KnownSeries& series() const { return series_; }
    void prepare(const WindowPtr& last, const std::stop_token& stop);
    void close(const WindowPtr& window);

    /// `words` has one for each slot from the tile's first on, with a bit for each of the tile's.
    /// It clears the bits of the pairs that are linked, or those of the pairs that are not.
    void keep_if(bool linked, std::size_t tile, std::span<std::uint64_t> words) const;

   private:
    using Row = KnownSeries::Products<kTile>;

    std::span<const Vertex> slots() const { return series_.first(series_.slots()); }
    std::size_t first_row(std::size_t tile) const;
    void multiply(const std::stop_token& stop);
    template <std::size_t kWidth>
    void multiply_again(std::span<const Vertex> some);

    KnownSeries series_;
    /// For each tile, its products with each slot from its first on.
    Pages rows_;
    /// How many tiles have them.
    std::size_t multiplied_ = 0;
  };

  Pairs recent_;
  /// For an emerging view.
  std::optional<Pairs> earlier_;
};

}  // namespace comove::lists
