#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "arena/near_pairs.hpp"
#include "arena/pair_scan.hpp"

namespace comove {

/// Works out a window's whole graph, and a sparse one mostly before the close.
///
/// It stores the products of the NearPairs, in an emerging view for both windows. After the close
/// it multiplies only the pairs that those say nothing of. If they are many, it scans all pairs.
class GraphAhead {
 public:
  /// The series is borrowed.
  explicit GraphAhead(KnownSeries& series) : series_(series) {}

  /// To be called whenever the series says that stored products no longer hold.
  void forget_products();

  /// For a series that has been prepared. It keeps what it has done if it is stopped.
  void prepare(const std::stop_token& stop);

  /// Closes the series, and at the same time that of the earlier window. Returns as that does.
  bool close(const WindowPtr& window);

  /// For a series that has closed: the exact graph.
  Bundles edges();
  /// The same, unless it would take a scan of all pairs.
  std::optional<Bundles> edges_if_foreseen();
  /// Whether the last was found without a scan of all pairs.
  bool was_foreseen() const { return was_foreseen_; }

 private:
  using Standing = NearPairs::Standing;

  /// Of one tile's near pairs.
  struct Products {
    bool are_stored = false;
    std::vector<std::int16_t> recent;
    /// May be left empty.
    std::vector<std::int16_t> earlier;
  };

  /// Pairs that are linked in the view's own window.
  struct Links {
    std::vector<Edge> pairs;
    /// Their products in the earlier window, if there is one.
    std::vector<std::int16_t> earlier;
  };

  /// Returns its earlier window, and keeps a series for that if there is one.
  const WindowPtr& fit_earlier(const Window& window);
  std::optional<Bundles> foreseen_edges(bool has_products);
  Links near_links(std::size_t tile, std::span<const Standing> standings, bool has_products) const;
  Links fresh_links(std::span<const Vertex> columns, std::span<const Vertex> rows,
                    std::span<const Standing> standings) const;
  Links scanned_links(std::span<const Vertex> unwatched, std::span<const Standing> standings) const;
  void keep_new(Links& links) const;

  KnownSeries& series_;
  /// For an emerging view.
  std::optional<KnownSeries> earlier_;
  NearPairs near_;
  /// Of the closed window, if many of its slots are unwatched.
  RoundedSeries rounded_;
  /// By tile.
  std::vector<Products> products_;
  bool was_foreseen_ = false;
};

}  // namespace comove
