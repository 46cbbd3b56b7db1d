#include "measure/anchor.hpp"

#include <algorithm>
#include <cmath>

#include "measure/cell.hpp"

namespace comove {

Anchor::Anchor(const SlotSeries& series, std::uint64_t position)
    : position_(position),
      threshold_(static_cast<float>(series.window().threshold_e4() / 1e4)),
      centre_(std::min(threshold_, cell::kLimit - 1.01F)),
      mean_(series.tiles()),
      market_(series.tiles()),
      spread_(series.tiles()) {
  for (Vertex v = 0; v < series.window().instruments(); ++v) take_loading(series, v);
}

void Anchor::take_loading(const SlotSeries& series, Vertex v) {
  const Loading& loading = series.loading(v);
  mean_[v] = static_cast<float>(loading.mean);
  market_[v] = static_cast<float>(loading.market);
  spread_[v] = static_cast<float>(loading.spread);
  has_market_ = has_market_ || loading.market != 0;
}

void Anchor::fill(std::span<Line<std::int8_t>> cells, const Line<Vertex>& rows,
                  const SlotSeries& series) const {
  // What the mean and the market leave of a row is at right angles to both. So its product with a
  // column's plain returns is that with what they leave of the column, and the columns need no
  // work.
  const std::vector<double> direction = market_direction(series.window());
  const double constant = 1 / std::sqrt(static_cast<double>(direction.size()));
  std::vector<Line<float>> residuals(direction.size());
  for (Vertex i = 0; i < kTile; ++i) {
    const Loading& x = series.loading(rows[i]);
    const double scale = x.spread > 0 ? 1 / x.spread : 0;
    const float* const returns = series.of(rows[i]);
    for (std::size_t t = 0, at = series.index(0); t < direction.size(); ++t) {
      const double residual = returns[at] - x.mean * constant - x.market * direction[t];
      residuals[at][i] = static_cast<float>(residual * scale);
      if (++at == direction.size()) at = 0;
    }
  }
  for (Vertex first = 0; first < cells.size(); first += kTile) {
    Line<float> scales;
    for (Vertex c = 0; c < kTile; ++c) {
      scales[c] = spread_[first + c] > 0 ? 1 / spread_[first + c] : 0;
    }
    kernel::fill_cells(&cells[first], residuals, series.of(first), series.stride(), scales,
                       centre_);
  }
}

void Anchor::follow(const SlotSeries& series) {
  for (SlotValues* values : {&mean_, &market_, &spread_}) values->grow(series.tiles());
  for (const Vertex v : series.replaced()) take_loading(series, v);
}

Anchor::Loadings Anchor::loadings_of(const Line<Vertex>& slots) const {
  Loadings found{};
  for (Vertex i = 0; i < kTile; ++i) {
    found.mean[i] = mean_[slots[i]];
    found.market[i] = market_[slots[i]];
    found.spread[i] = spread_[slots[i]];
  }
  return found;
}

Anchor::Loadings Anchor::loadings_of_tile(std::size_t tile) const {
  return {mean_.lines()[tile], market_.lines()[tile], spread_.lines()[tile]};
}

Line<std::int8_t> Anchor::cells_for(Vertex a, const Loadings& others, const Line<double>& products,
                                    std::uint64_t& beyond) const {
  // The loops are plain so that the compiler vectorises them. The tiny divisor gives a slot without
  // variance a correlation of 0 if its pairs' sums agree with that, and else one far out of range.
  constexpr double kTiny = 0x1p-300;
  const double mean = mean_[a], market = market_[a], spread = spread_[a];
  Line<float> numbers{};
  for (Vertex i = 0; i < kTile; ++i) {
    const double shared = products[i] - mean * others.mean[i] - market * others.market[i];
    numbers[i] = static_cast<float>(shared / (spread * others.spread[i] + kTiny) - centre_);
  }
  Line<std::int8_t> cells{};
  for (Vertex i = 0; i < kTile; ++i) cells[i] = cell::from(numbers[i]);
  int misfits = 0;
  for (Vertex i = 0; i < kTile; ++i) misfits += std::abs(numbers[i]) >= cell::kLimit ? 1 : 0;
  beyond = 0;
  for (Vertex i = 0; i < kTile && misfits > 0; ++i) {
    beyond |= std::uint64_t{std::abs(numbers[i]) >= cell::kLimit} << i;
  }
  return cells;
}

std::vector<kernel::Term> Anchor::terms(const Anchor& now, const SlotSeries& series) const {
  // Apart from the cell's relative error, a margin has three errors, for row a and column b:
  //   - the cell's absolute error, times a.spread * b.spread;
  //   - the rounding in fill(), times a.spread and the root of b's sum of squares, which is that of
  //     the sum of the squares of its three loadings;
  //   - the rounding of the margin's own sum, times the sum of the sizes of its products.
  // All are sums of products of a number for the row and one for the column. By the Cauchy-Schwarz
  // inequality they add up to no more than the product of the two doubts that the slacks give.
  const std::size_t age = now.position_ - position_;
  const float in_fill = kernel::rounding_of_sum(series.window().length());
  const float in_sum = kernel::rounding_of_sum(2 * age + 7);
  // This term's values are also multiplied by the cell, which is below 2.
  const float in_cell = cell::kAbsoluteError + in_fill + 3 * in_sum;
  std::vector<kernel::Term> terms = {{centre_, &spread_, in_cell, in_cell},
                                     {1, &mean_, in_sum, in_sum + in_fill},
                                     {-1, &now.mean_, in_sum, in_sum},
                                     {-now.threshold_, &now.spread_, in_sum, in_sum}};
  if (has_market_) terms.push_back({1, &market_, in_sum, in_sum + in_fill});
  if (now.has_market_) terms.push_back({-1, &now.market_, in_sum, in_sum});
  for (auto step = series.steps().end() - age; step != series.steps().end(); ++step) {
    terms.push_back({1, &step->entering, in_sum, in_sum});
    terms.push_back({-1, &step->leaving, in_sum, in_sum});
  }
  return terms;
}

}  // namespace comove
