#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "core.hpp"
#include "graph/edge_set.hpp"
#include "measure/slot_series.hpp"

namespace comove::experiment {

/// One stripe of a plain view in which every slot is held and moves.
///
/// With c for a pair's correlation over the core, and a and b for its two new returns in the core's
/// scale, its new correlation is (c + a b) / sqrt((1 + a^2) (1 + b^2)). Before the close this lists
/// the pairs that returns of up to `z` standard deviations could flip. After it, only those are
/// tested, and all the pairs of the slots that turn out louder. `Source` gives c.
template <typename Source>
class HotList {
 public:
  HotList(StripeId id, const WindowPtr& window, std::string_view edges, double z)
      : graph_(window->instruments()),
        threshold_(static_cast<float>(window->threshold_e4() / 1e4)),
        most_(static_cast<float>(z * z / window->length())) {
    for (Vertex v = 0; v < window->instruments(); ++v) {
      if (id.has_row(v)) rows_.push_back(v);
    }
    hot_.resize(window->instruments());
    apply_edge_set(edges, graph_);
    series_.move_to(window, 0, Crew::alone());
    source_.emplace(Core(*window), rows_);
  }

  std::size_t listed = 0;
  std::size_t loud_slots = 0;
  std::size_t source_bytes() const { return source_->bytes(); }

  /// Takes note of the flips that close() gave. They have left by then, so this is not timed.
  void apply(std::string_view flips) { apply_edge_set(flips, graph_); }

  void prepare() {
    source_->begin(core_.emplace(series_.window()));
    const __m512 low = _mm512_set1_ps(threshold_ - (1 - threshold_) * most_ - source_->doubt());
    const __m512 high = _mm512_set1_ps(threshold_ + (1 + threshold_) * most_ + source_->doubt());
    listed = 0;
    std::vector<Row> found(kGroup);
    for (Row& row : found) row.resize(graph_.size());
    in_groups(rows_, [&](Slots rows) {
      for (Row& row : found) row.size = 0;
      source_->visit_rows(rows, true, [&](std::size_t i, Vertex column, __m512 c) {
        if (column >= rows[i]) return;
        // A pair that is sure to flip is listed too.
        const __mmask16 was = edges_at(rows[i], column);
        const __mmask16 hot = ((_mm512_cmp_ps_mask(c, low, _CMP_GE_OQ) & ~was) |
                               (_mm512_cmp_ps_mask(c, high, _CMP_LE_OQ) & was)) &
                              first_lanes(rows[i] - column);
        const __m512i columns = lanes_from(column);
        found[i].append(
            hot, _mm512_mask_or_epi32(columns, was, columns, _mm512_set1_epi32(INT32_MIN)), c);
      });
      for (std::size_t i = 0; i < rows.size(); ++i) {
        hot_[rows[i]].assign(found[i]);
        listed += found[i].size;
      }
    });
  }

  std::string close(const WindowPtr& window) {
    const Vertex slots = window->instruments();
    const double weight = std::sqrt(1 - 1.0 / window->length());
    move_.assign(slots + 2 * kLanes, 0);
    bar_.assign(move_.size(), 0);
    std::vector<Vertex> loud, loud_rows;
    for (Vertex v = 0; v < slots; ++v) {
      const double x = window->at(window->places().back(), v);
      move_[v] = static_cast<float>(weight * (x - core_->mean[v]) * core_->scale[v]);
      bar_[v] = std::sqrt(threshold_ * (1 + move_[v] * move_[v]));
      if (is_loud(v)) loud.push_back(v);
    }
    std::ranges::set_intersection(loud, rows_, std::back_inserter(loud_rows));
    loud_slots = loud.size();
    series_.move_to(window, 1, Crew::alone());
    series_.keep_last_steps(0);

    flips_.resize(slots);
    for (const Vertex row : rows_) flips_[row].clear();
    in_groups(loud_rows, [&](Slots rows) { test_loud_rows(rows); });
    std::vector<Vertex> quiet_rows;
    std::ranges::set_difference(rows_, loud_rows, std::back_inserter(quiet_rows));
    source_->choose_columns(loud);
    in_groups(quiet_rows, [&](Slots rows) {
      test_loud_columns(rows, loud);
      for (const Vertex row : rows) test_listed(row);
    });
    EdgeSetWriter writer;
    for (const Vertex row : rows_) writer.add_columns(row, flips_[row]);
    return std::move(writer).finish();
  }

 private:
  static constexpr std::size_t kGroup = 64;

  /// The top bit of a column says that the pair is an edge.
  struct Row {
    std::vector<std::int32_t> columns;
    std::vector<float> correlations;
    std::size_t size = 0;

    void resize(std::size_t count) {
      columns.resize(count + kLanes);
      correlations.resize(count + kLanes);
    }
    void append(__mmask16 which, __m512i at, __m512 values) {
      _mm512_storeu_si512(&columns[size], _mm512_maskz_compress_epi32(which, at));
      _mm512_storeu_ps(&correlations[size], _mm512_maskz_compress_ps(which, values));
      size += std::popcount(which);
    }
    void assign(const Row& other) {
      size = other.size;
      columns.assign(other.columns.data(), other.columns.data() + size + kLanes);
      correlations.assign(other.correlations.data(), other.correlations.data() + size + kLanes);
    }
  };

  static __mmask16 first_lanes(std::size_t count) {
    return (1 << std::min<std::size_t>(count, kLanes)) - 1;
  }
  static __m512i lanes_from(Vertex first) {
    return _mm512_add_epi32(_mm512_set1_epi32(static_cast<int>(first)),
                            _mm512_set_epi32(15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0));
  }
  static void in_groups(Slots rows, auto visit) {
    for (std::size_t i = 0; i < rows.size(); i += kGroup) {
      visit(rows.subspan(i, std::min(kGroup, rows.size() - i)));
    }
  }

  bool is_loud(Vertex v) const { return move_[v] * move_[v] > most_; }
  __mmask16 edges_at(Vertex row, Vertex column) const {
    return graph_.row(row)[column / 64] >> column % 64;
  }

  /// Adds the flips among the `valid` lanes.
  void test(Vertex row, __m512i columns, __m512 c, __m512 moves, __m512 bars, __mmask16 was,
            __mmask16 valid) {
    const __m512 margin = c + move_[row] * moves - bar_[row] * bars;
    const __m512 doubt = source_->doubt() + 1e-5F * bar_[row] * bars;
    const __mmask16 close = _mm512_cmp_ps_mask(_mm512_abs_ps(margin), doubt, _CMP_LE_OQ);
    const __mmask16 flipped = _mm512_cmp_ps_mask(margin, __m512{}, _CMP_GT_OQ) ^ was;
    for (unsigned rest = (close | flipped) & valid; rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      const Vertex column = std::bit_cast<__v16si>(columns)[lane];
      if ((close >> lane & 1) == 0 || series_.are_linked(row, column) != (was >> lane & 1)) {
        flips_[row].push_back(column);
      }
    }
  }

  void test_loud_rows(Slots rows) {
    source_->visit_rows(rows, false, [&](std::size_t i, Vertex column, __m512 c) {
      if (column >= rows[i]) return;
      test(rows[i], lanes_from(column), c, _mm512_loadu_ps(&move_[column]),
           _mm512_loadu_ps(&bar_[column]), edges_at(rows[i], column),
           first_lanes(rows[i] - column));
    });
  }

  void test_loud_columns(Slots rows, Slots loud) {
    source_->visit_chosen(rows, [&](std::size_t i, std::size_t k, __m512 c) {
      if (k >= loud.size()) return;
      const __mmask16 there = first_lanes(loud.size() - k);
      const __m512i columns = _mm512_maskz_loadu_epi32(there, &loud[k]);
      const __m512i words =
          _mm512_i32gather_epi32(_mm512_srli_epi32(columns, 5), graph_.row(rows[i]).data(), 4);
      test(rows[i], columns, c, _mm512_i32gather_ps(columns, move_.data(), 4),
           _mm512_i32gather_ps(columns, bar_.data(), 4),
           _mm512_test_epi32_mask(_mm512_rorv_epi32(words, columns), _mm512_set1_epi32(1)),
           there & _mm512_cmplt_epi32_mask(columns, _mm512_set1_epi32(static_cast<int>(rows[i]))));
    });
  }

  void test_listed(Vertex row) {
    const Row& hot = hot_[row];
    const std::size_t from_loud = flips_[row].size();
    for (std::size_t k = 0; k < hot.size; k += kLanes) {
      const __m512i marked = _mm512_maskz_loadu_epi32(first_lanes(hot.size - k), &hot.columns[k]);
      const __m512i columns = _mm512_and_si512(marked, _mm512_set1_epi32(INT32_MAX));
      const __m512 moves = _mm512_i32gather_ps(columns, move_.data(), 4);
      const __m512 squares = moves * moves;
      test(row, columns, _mm512_loadu_ps(&hot.correlations[k]), moves,
           _mm512_sqrt_ps(threshold_ * (1 + squares)), _mm512_movepi32_mask(marked),
           first_lanes(hot.size - k) &
               _mm512_cmp_ps_mask(squares, _mm512_set1_ps(most_), _CMP_LE_OQ));
    }
    std::ranges::inplace_merge(flips_[row], flips_[row].begin() + from_loud);
  }

  Graph graph_;
  float threshold_;
  /// Of the square of a return that is not loud.
  float most_;
  std::vector<Vertex> rows_;
  SlotSeries series_;
  std::optional<Core> core_;
  std::optional<Source> source_;
  std::vector<Row> hot_;
  std::vector<float> move_, bar_;
  std::vector<std::vector<Vertex>> flips_;
};

}  // namespace comove::experiment
