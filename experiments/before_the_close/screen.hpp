#pragma once

#include <algorithm>
#include <cstdint>

#include "core.hpp"

namespace comove::experiment {

/// The core's correlations, from a 16-bit matrix product. Nothing is kept from step to step.
class Screen {
 public:
  Screen(const Core& /*core*/, Slots /*rows*/) {}

  std::size_t bytes() const { return all_.size() * sizeof(Pair); }
  float doubt() const { return doubt_; }

  void begin(const Core& core) {
    const Window& window = *core.window;
    const auto places = core.places();
    depth_ = (places.size() + 1) / 2;
    all_.assign((window.instruments() / kPanel + 1) * kPanel * depth_, {});
    double worst = 0;
    for (Vertex first = 0; first < window.instruments(); first += kPanel) {
      double errors[kPanel] = {};
      for (std::size_t t = 0; t < places.size(); ++t) {
        for (Vertex v = first; v < std::min(first + kPanel, window.instruments()); ++v) {
          const double x = (window.at(places[t], v) - core.mean[v]) * core.scale[v] * kUnit;
          const double whole = std::nearbyint(x);
          all_[at(v, t / 2)].values[t % 2] = static_cast<std::int16_t>(whole);
          errors[v - first] += (x - whole) * (x - whole);
        }
      }
      worst = std::max(worst, *std::ranges::max_element(errors));
    }
    doubt_ = static_cast<float>(2.01 * std::sqrt(worst) / kUnit + 1e-6);
  }

  /// As in DenseSums.
  void visit_rows(Slots rows, bool /*update*/, auto visit) const {
    multiply(rows, all_, rows.back(), visit);
  }

  void choose_columns(Slots columns) {
    chosen_ = columns;
    packed_ = pack(columns);
  }

  void visit_chosen(Slots rows, auto visit) const {
    multiply(rows, packed_, std::ranges::lower_bound(chosen_, rows.back()) - chosen_.begin(),
             visit);
  }

 private:
  static constexpr Vertex kPanel = 2 * kLanes;
  static constexpr float kUnit = 32000;

  /// Two neighbouring places of one series.
  struct alignas(4) Pair {
    std::int16_t values[2];
  };

  std::size_t at(Vertex v, std::size_t t) const {
    return (v / kPanel * depth_ + t) * kPanel + v % kPanel;
  }

  std::vector<Pair> pack(Slots slots) const {
    std::vector<Pair> packed((slots.size() / kPanel + 1) * kPanel * depth_);
    for (Vertex i = 0; i < slots.size(); ++i) {
      for (std::size_t t = 0; t < depth_; ++t) packed[at(i, t)] = all_[at(slots[i], t)];
    }
    return packed;
  }

  void multiply(Slots rows, const std::vector<Pair>& columns, Vertex end, auto visit) const {
    if (end == 0) return;
    const std::vector<Pair> own = pack(rows);
    for (Vertex c = 0; c < end; c += kPanel) {
      for (Vertex i = 0; i < rows.size(); i += 8) {
        __m512i sums[16] = {};
        const Pair* across = &columns[at(c, 0)];
        const Pair* down = &own[at(i, 0)];
        for (std::size_t t = 0; t < depth_; ++t, across += kPanel, down += kPanel) {
          _mm_prefetch(across + depth_ * kPanel + i / 8 % 2 * kLanes, _MM_HINT_T1);
          const __m512i low = _mm512_loadu_si512(across),
                        high = _mm512_loadu_si512(across + kLanes);
#pragma GCC unroll 8
          for (int r = 0; r < 8; ++r) {
            // GCC 12 copies the sums around the intrinsic.
            asm("vpdpwssd %3,%2,%0\n\tvpdpwssd %4,%2,%1"
                : "+&v"(sums[2 * r]), "+&v"(sums[2 * r + 1])
                : "v"(_mm512_set1_epi32(std::bit_cast<int>(down[r]))), "v"(low), "v"(high));
          }
        }
        __m512 correlations[16];
#pragma GCC unroll 16
        for (int k = 0; k < 16; ++k)
          correlations[k] = _mm512_cvtepi32_ps(sums[k]) * (1 / kUnit / kUnit);
        for (Vertex k = 0; k < 16 && i + k / 2 < rows.size(); ++k) {
          visit(i + k / 2, c + k % 2 * kLanes, correlations[k]);
        }
      }
    }
  }

  std::size_t depth_ = 0;
  std::vector<Pair> all_, packed_;
  Slots chosen_;
  float doubt_ = 0;
};

}  // namespace comove::experiment
