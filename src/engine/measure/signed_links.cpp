#include "measure/signed_links.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measure/signed_links.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Multiplies two columns, whose series follow each other, with all the rows. Sets their `sums`,
/// and the bits of the `near` rows, whose sums reach the product of the bars in size.
void multiply_two(std::span<const Line<float>> rows, const Line<float>& row_bars,
                  const float* series, const float* bars, Line<float>* sums, std::uint64_t* near) {
  const hn::CappedTag<float, kTile / 4> tag;
  const std::size_t lanes = hn::Lanes(tag);
  near[0] = near[1] = 0;
  for (std::size_t first = 0; first < kTile; first += 4 * lanes) {
    auto a0 = hn::Zero(tag), a1 = a0, a2 = a0, a3 = a0, b0 = a0, b1 = a0, b2 = a0, b3 = a0;
    for (std::size_t t = 0; t < rows.size(); ++t) {
      const auto x = hn::Set(tag, series[t]);
      const auto y = hn::Set(tag, series[rows.size() + t]);
      const auto add = [&](std::size_t part, auto& a, auto& b) HWY_ATTR {
        const auto row = hn::Load(tag, &rows[t][first + part * lanes]);
        a = hn::MulAdd(row, x, a);
        b = hn::MulAdd(row, y, b);
      };
      add(0, a0, b0);
      add(1, a1, b1);
      add(2, a2, b2);
      add(3, a3, b3);
    }
    const auto keep = [&](std::size_t column, std::size_t part, auto sum) HWY_ATTR {
      const std::size_t row = first + part * lanes;
      hn::Store(sum, tag, &sums[column][row]);
      const auto bar = hn::Mul(hn::Load(tag, &row_bars[row]), hn::Set(tag, bars[column]));
      std::uint8_t bytes[8] = {};
      hn::StoreMaskBits(tag, hn::Ge(hn::Abs(sum), bar), bytes);
      near[column] |= std::bit_cast<std::uint64_t>(bytes) << row;
    };
    keep(0, 0, a0), keep(0, 1, a1), keep(0, 2, a2), keep(0, 3, a3);
    keep(1, 0, b0), keep(1, 1, b1), keep(1, 2, b2), keep(1, 3, b3);
  }
}

}  // namespace comove::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
#include "wire/view.hpp"

namespace comove {
namespace {

HWY_EXPORT(multiply_two);

/// Far more than the rounding of two bars and of their product.
constexpr double kSlack = 1e-5;
constexpr float kNeverReached = std::numeric_limits<float>::infinity();

}  // namespace

SignedLinks::SignedLinks(const Window& window)
    : length_(window.length()), threshold_e4_(window.threshold_e4()) {
  const auto needed = std::max(wire::moves_needed(window.view(), window.settings()), 1U);
  std::vector<Vertex> all(window.instruments());
  std::iota(all.begin(), all.end(), 0);
  std::erase_if(all, [&](Vertex v) { return !window.moves_enough(v); });
  window.for_each_series(&Place::returns, all, [&](Vertex v, std::span<std::int32_t> series) {
    if (length_ - std::ranges::count(series, 0) < needed) return;
    const std::int64_t squares = window.moments(v).squares;
    slots_.push_back(v);
    series_.insert(series_.end(), series.begin(), series.end());
    squares_.push_back(squares);
    bars_.push_back(static_cast<float>(
        std::sqrt(static_cast<double>(squares) * threshold_e4_ / 1e4 * (1 - kSlack))));
  });
  // Columns are taken in twos.
  series_.resize(series_.size() + length_);
  bars_.push_back(kNeverReached);
}

void SignedLinks::before(std::span<const Vertex> rows, Visit visit) const {
  scan(rows, true, visit);
}

void SignedLinks::after(std::span<const Vertex> rows, Visit visit) const {
  scan(rows, false, visit);
}

void SignedLinks::scan(std::span<const Vertex> rows, bool is_before, Visit visit) const {
  if (rows.empty()) return;
  const auto place_of = [&](Vertex v) -> std::size_t {
    return std::ranges::lower_bound(slots_, v) - slots_.begin();
  };
  std::vector<Line<float>> packed(length_);
  Line<float> row_bars;
  row_bars.fill(kNeverReached);
  Line<std::int64_t> row_squares{};
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const std::size_t at = place_of(rows[i]);
    if (at == slots_.size() || slots_[at] != rows[i]) continue;
    for (std::size_t t = 0; t < length_; ++t) packed[t][i] = series_[at * length_ + t];
    row_bars[i] = bars_[at];
    row_squares[i] = squares_[at];
  }
  const auto settle = [&](std::size_t at, const Line<float>& sums, std::uint64_t near) {
    std::uint64_t linked = 0;
    for (; near != 0; near &= near - 1) {
      const int i = std::countr_zero(near);
      if (is_before ? slots_[at] >= rows[i] : slots_[at] <= rows[i]) continue;
      const __int128_t shared = static_cast<std::int64_t>(sums[i]) * 10'000;
      const __int128_t bar = std::int64_t{threshold_e4_} * threshold_e4_ * row_squares[i];
      if (shared * shared >= bar * squares_[at]) linked |= std::uint64_t{1} << i;
    }
    if (linked != 0) visit(slots_[at], linked);
  };
  const std::size_t end = is_before ? place_of(rows.back()) : slots_.size();
  for (std::size_t at = is_before ? 0 : place_of(rows.front()); at < end; at += 2) {
    Line<float> sums[2];
    std::uint64_t near[2];
    HWY_DYNAMIC_DISPATCH(multiply_two)
    (packed, row_bars, &series_[at * length_], &bars_[at], sums, near);
    settle(at, sums[0], near[0]);
    if (at + 1 < end) settle(at + 1, sums[1], near[1]);
  }
}

}  // namespace comove
#endif
