#pragma once

#include <cstdint>
#include <span>
#include <stop_token>
#include <utility>
#include <vector>

#include "arena/near_clique.hpp"
#include "measure/rounded_series.hpp"

/// Finds the few missing edges among slots that are nearly a clique.
namespace comove {

/// A pair that misses its edge, or is not far from that.
struct WeakPair {
  /// In a list of slots, the later first.
  Edge places;
  /// How far its correlation is above the threshold. Its sign says exactly whether the edge is
  /// missing, and a sweep without a margin gives no more than that.
  float excess = -1;
};

/// Some slots, with the pairs among them that are under the threshold plus a margin.
struct Swept {
  std::vector<Vertex> slots;
  /// In lists of any length, each pair once.
  std::vector<std::vector<WeakPair>> pairs;

  NearClique near_clique() const;
};

/// `slots` by their shares of some series, the greatest first.
std::vector<Vertex> rank_by(std::span<const Vertex> slots, absl::FunctionRef<float(Vertex)> share);
/// `slots` by their share of the common series, the greatest first.
std::vector<Vertex> rank_by_share(const RoundedSeries& rounded, std::span<const Vertex> slots);

/// Goes down the ranking, and notes the weak pairs of each slot with those before it. It drops a
/// slot that has very many, and ends where most miss many edges. Its time is that of the pairs
/// which it has passed.
class Sweep {
 public:
  /// The series is borrowed, and stays at its window.
  Sweep(const RoundedSeries& rounded, std::vector<Vertex> ranking, float margin);

  /// Returns whether it has ended. If it is asked to stop, it keeps all but its last batch.
  bool go_on(Crew& crew, const std::stop_token& stop = {});
  Swept take() && { return std::move(swept_); }

 private:
  void take_batch(Crew& crew, const std::stop_token& stop);

  const RoundedSeries& rounded_;
  std::vector<Vertex> ranking_;
  float margin_;
  std::size_t done_ = 0;
  std::size_t next_batch_;
  Swept swept_;
};

/// A whole Sweep.
Swept sweep_down(const RoundedSeries& rounded, std::vector<Vertex> ranking, float margin,
                 Crew& crew);

}  // namespace comove
