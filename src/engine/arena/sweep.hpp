#pragma once

#include <cstdint>
#include <limits>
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

  /// The excess of a pair that is known to be linked, until measure() has been called.
  static constexpr float kUnmeasured = std::numeric_limits<float>::quiet_NaN();
};

/// Some slots, with the pairs among them that are under the threshold plus a margin.
struct Swept {
  std::vector<Vertex> slots;
  /// In lists of any length, each pair once.
  std::vector<std::vector<WeakPair>> pairs;

  NearClique near_clique() const;

  /// Gives each pair its excess, and drops those that are over the margin after all. That takes a
  /// quarter of the sweep's time, and no clique waits for it. `series` is at the sweep's window.
  /// Returns whether it has ended. If it is asked to stop, it keeps what it has done.
  bool measure(const SlotSeries& series, float margin, Crew& crew,
               const std::stop_token& stop = {});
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
  /// As Swept::measure(), once it has ended.
  bool measure(Crew& crew, const std::stop_token& stop) {
    return swept_.measure(rounded_.series(), margin_, crew, stop);
  }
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
