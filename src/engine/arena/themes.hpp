#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "measure/known_series.hpp"

namespace comove {

/// The series along which the slots that a large group leaves are most alike, such as each sector's
/// together with the market's. A ranking along one has a group at its top.
///
/// They come from clustering a sample of the slots by what their common series leaves of them
/// (spherical k-means). So they need no hint, and nothing that was prepared.
class Themes {
 public:
  /// `ranking` has eligible slots of the closed window, by their share of the common series.
  Themes(const KnownSeries& series, std::span<const Vertex> ranking);

  /// The slots that are not marked, ranked along the theme that promises the largest group of them.
  std::vector<Vertex> best_ranking(std::span<const std::uint8_t> marks) const;

 private:
  struct Theme {
    std::vector<Vertex> ranking;
    /// So many of the first have shares at which nearly all pairs are linked.
    std::size_t close = 0;
  };

  /// The common series is the first.
  std::vector<Theme> themes_;
};

}  // namespace comove
