#pragma once

#include <algorithm>

#include "core.hpp"
#include "measure/pages.hpp"

namespace comove::experiment {

/// The core's correlations, from an exact running sum for every pair.
class DenseSums {
 public:
  DenseSums(const Core& core, Slots rows) : starts_(core.mean.size()) {
    for (const Vertex row : rows) starts_[row] = std::exchange(size_, size_ + row + kLanes);
    pages_.grow(bytes());
    // The first update adds the newest place, and takes out the oldest.
    const auto places = core.window->places().first(core.window->length() - 1);
    constexpr Vertex kColumns = 128;
    std::vector<std::vector<double>> returns;
    for (const Place& place : places) returns.push_back(returns_at(*core.window, place));
    std::vector<double> chunk(places.size() * kColumns), by_row;
    for (const Vertex row : rows) {
      for (std::size_t t = 0; t < places.size(); ++t) by_row.push_back(returns[t][row]);
    }
    for (Vertex first = 0; first < rows.back(); first += kColumns) {
      for (std::size_t t = 0; t < places.size(); ++t) {
        std::copy_n(&returns[t][first], kColumns, &chunk[t * kColumns]);
      }
      for (std::size_t i = 0; i < rows.size(); ++i) {
        for (Vertex c = 0; c < kColumns && first + c < rows[i]; c += kLanes) {
          __m512d low{}, high{};
          for (std::size_t t = 0; t < places.size(); ++t) {
            low += by_row[i * places.size() + t] * _mm512_loadu_pd(&chunk[t * kColumns + c]);
            high += by_row[i * places.size() + t] * _mm512_loadu_pd(&chunk[t * kColumns + c + 8]);
          }
          _mm512_storeu_pd(sums(rows[i]) + first + c, low);
          _mm512_storeu_pd(sums(rows[i]) + first + c + 8, high);
        }
      }
    }
  }

  std::size_t bytes() const { return size_ * sizeof(double); }
  float doubt() const { return 1e-6F; }

  void begin(const Core& core) {
    core_ = &core;
    entering_ = returns_at(*core.window, core.window->places().back());
    leaving_ = returns_at(*core.window, core.window->places().front());
  }

  /// Calls visit(i, column, correlations) for all the columns of each rows[i]. The first call for a
  /// row after begin() must `update` it.
  void visit_rows(Slots rows, bool update, auto visit) {
    for (std::size_t i = 0; i < rows.size(); ++i) {
      const Vertex row = rows[i];
      const double total = core_->mean[row] * static_cast<double>(core_->places().size());
      const double entering = entering_[row], leaving = leaving_[row], scale = core_->scale[row];
      const auto half = [&](Vertex c) {
        _mm_prefetch(sums(row) + c + 512, _MM_HINT_T0);
        __m512d sum = _mm512_loadu_pd(sums(row) + c);
        if (update) {
          sum +=
              entering * _mm512_loadu_pd(&entering_[c]) - leaving * _mm512_loadu_pd(&leaving_[c]);
          _mm512_storeu_pd(sums(row) + c, sum);
        }
        return _mm512_cvtpd_ps((sum - total * _mm512_loadu_pd(&core_->mean[c])) * scale *
                               _mm512_loadu_pd(&core_->scale[c]));
      };
      for (Vertex c = 0; c < row; c += kLanes) {
        visit(i, c, _mm512_insertf32x8(_mm512_castps256_ps512(half(c)), half(c + 8), 1));
      }
    }
  }

  void choose_columns(Slots columns) { chosen_ = columns; }

  /// Calls visit(i, k, correlations) for the chosen columns, from the k-th on, before each rows[i].
  void visit_chosen(Slots rows, auto visit) {
    for (std::size_t i = 0; i < rows.size(); ++i) {
      const Vertex row = rows[i];
      const double total = core_->mean[row] * static_cast<double>(core_->places().size());
      const std::size_t end = std::ranges::lower_bound(chosen_, row) - chosen_.begin();
      for (std::size_t k = 0; k < end; k += kLanes) {
        __m512 correlations{};
        for (std::size_t lane = 0; lane < kLanes && k + lane < end; ++lane) {
          const Vertex c = chosen_[k + lane];
          _mm_prefetch(sums(row) + chosen_[std::min(k + lane + 32, end - 1)], _MM_HINT_T0);
          correlations[lane] = static_cast<float>((sums(row)[c] - total * core_->mean[c]) *
                                                  core_->scale[row] * core_->scale[c]);
        }
        visit(i, k, correlations);
      }
    }
  }

 private:
  static std::vector<double> returns_at(const Window& window, const Place& place) {
    std::vector<double> returns(window.instruments() + 128);
    for (Vertex v = 0; v < window.instruments(); ++v) returns[v] = window.at(place, v);
    return returns;
  }

  double* sums(Vertex row) const { return pages_.as<double>() + starts_[row]; }

  std::vector<std::size_t> starts_;
  std::size_t size_ = 0;
  Pages pages_;
  const Core* core_ = nullptr;
  std::vector<double> entering_, leaving_;
  Slots chosen_;
};

}  // namespace comove::experiment
