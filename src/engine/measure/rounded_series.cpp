#include "measure/rounded_series.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace comove {
namespace {

/// Returns that are longer than their residual by more than this factor would lose it in floats, so
/// all their pairs are left in doubt.
constexpr double kMostCancellation = 32;
constexpr float kEndlessDoubt = 1e18F;

constexpr std::size_t kTaskSlots = 1024;
/// The mean of this many of a set's series points the same way as that of all.
constexpr std::size_t kMeanSample = 512;

/// Covers the floats. A series has passed through some 16 roundings of 2^-24 each, while it was up
/// to kMostCancellation times as long, and each sum through one for every place.
float slack(const Window& window) {
  return static_cast<float>((4 * 16 * kMostCancellation + 8.0 * window.length()) * 0x1p-24);
}

bool is_faint(const Loading& x) {
  return x.mean * x.mean + x.market * x.market >
         kMostCancellation * kMostCancellation * x.spread * x.spread;
}

/// The series that are taken out of each slot's, in the order of the ring and with 0 as padding.
struct Directions {
  Directions(const SlotSeries& series, std::span<const Vertex> typical, std::size_t first)
      : constant(series.stride()), market(series.stride()), common(series.stride()) {
    const std::span<const Place> places = series.window().places();
    const Frame frame(series.window(), places.first(first));
    for (std::size_t t = first; t < places.size(); ++t) {
      constant[series.index(t)] = static_cast<float>(1 / std::sqrt(frame.length()));
      market[series.index(t)] = static_cast<float>(frame.market_direction(places[t]));
    }
    std::vector<double> sums(series.stride());
    const std::size_t sample = std::min(typical.size(), kMeanSample);
    for (std::size_t i = 0; i < sample; ++i) {
      const Vertex v = typical[i * typical.size() / sample];
      if (!series.is_eligible(v)) continue;
      const Loading& x = series.loading(v);
      const double scale = 1 / x.spread;
      const float* const returns = series.of(v);
      for (std::size_t t = 0; t < sums.size(); ++t)
        sums[t] += (returns[t] - x.mean * constant[t] - x.market * market[t]) * scale;
    }
    const double length =
        std::sqrt(std::inner_product(sums.begin(), sums.end(), sums.begin(), 0.0));
    for (std::size_t t = 0; t < sums.size() && length > 0; ++t)
      common[t] = static_cast<float>(sums[t] / length);
  }

  std::vector<float> constant;
  std::vector<float> market;
  std::vector<float> common;
};

}  // namespace

void RoundedSeries::round(const SlotSeries& series, std::span<const Vertex> typical, Grain grain,
                          Crew& crew) {
  round(
      series, typical, grain, 0, [&](Vertex v) { return series.loading(v); }, crew);
}

std::vector<float> RoundedSeries::round_from(const SlotSeries& series, std::size_t first,
                                             Crew& crew) {
  const Window& window = series.window();
  const Frame frame(window, window.places().first(first));
  std::vector<float> spreads(window.instruments());
  const auto loading_of = [&](Vertex v) {
    if (!series.is_eligible(v)) return Loading{};
    Moments moments = window.moments(v);
    for (std::size_t t = 0; t < first; ++t) {
      const auto x = static_cast<std::int64_t>(series.of(v)[series.index(t)]);
      moments.sum -= x;
      moments.squares -= x * x;
      moments.with_market -= static_cast<__int128_t>(x) * window.places()[t].market;
    }
    const Loading loading = frame.loading(moments);
    spreads[v] = static_cast<float>(loading.spread);
    return loading;
  };
  std::vector<Vertex> all(spreads.size());
  std::iota(all.begin(), all.end(), 0);
  round(series, all, Grain::kCoarse, first, loading_of, crew);
  return spreads;
}

void RoundedSeries::round(const SlotSeries& series, std::span<const Vertex> typical, Grain grain,
                          std::size_t first, absl::FunctionRef<Loading(Vertex)> loading_of,
                          Crew& crew) {
  series_ = &series;
  grain_ = grain;
  const std::size_t slots = series.window().instruments();
  const std::size_t stride = series.stride();
  bytes_.grow(series.tiles() * kTile * stride * width(grain));
  terms_.resize(slots);
  const Directions directions(series, kernel::is_short(stride) ? typical.first(0) : typical, first);
  crew.for_each(count_pieces(slots, kTaskSlots), [&](std::size_t task) {
    std::vector<float> room(stride);
    std::vector<Line<float>> copy(first == 0 ? 0 : count_tiles(stride));
    for (Vertex v = task * kTaskSlots; v < std::min(slots, (task + 1) * kTaskSlots); ++v) {
      series.prefetch(std::min<Vertex>(v + 2, slots - 1));
      const Loading x = loading_of(v);
      const bool varies = series.is_eligible(v) && x.spread > 0;
      const bool is_rounded = varies && !is_faint(x);
      const float* returns = series.of(v);
      if (first > 0) {
        auto* const kept = reinterpret_cast<float*>(copy.data());
        std::copy_n(std::exchange(returns, kept), stride, kept);
        for (std::size_t t = 0; t < first; ++t) kept[series.index(t)] = 0;
      }
      const kernel::Residual fit{.constant = directions.constant.data(),
                                 .direction = directions.market.data(),
                                 .common = directions.common.data(),
                                 .mean = static_cast<float>(x.mean),
                                 .market = static_cast<float>(x.market),
                                 .scale = is_rounded ? static_cast<float>(1 / x.spread) : 0};
      terms_[v] = kernel::round_series(returns, fit, stride, grain, room.data(),
                                       bytes_.as<std::uint8_t>() + v * stride * width(grain));
      if (varies && !is_rounded) terms_[v].doubts.fill(kEndlessDoubt);
    }
  });
}

void RoundedSeries::reserve(const SlotSeries& series, Grain grain) {
  const std::size_t bytes = series.tiles() * kTile * series.stride() * width(grain);
  if (bytes <= reserved_) return;
  bytes_.grow(bytes);
  std::fill_n(bytes_.as<std::uint8_t>() + reserved_, bytes - reserved_, 0);
  reserved_ = bytes;
  terms_.resize(series.window().instruments());
}

RoundedSeries::Grain RoundedSeries::grain_for(const SlotSeries& series) {
  constexpr double kCoarseDoubt = 0.018;
  // Settling a pair costs about as much as the second byte of this many.
  constexpr std::size_t kSettlingCost = 80;
  const std::size_t slots = series.window().instruments();
  if (slots < 2 * kTile) return Grain::kFine;
  Line<Vertex> rows{};
  Line<Vertex> columns{};
  for (std::size_t i = 0; i < kTile; ++i) {
    rows[i] = i * slots / kTile;
    columns[i] = rows[i] + slots / (2 * kTile);
  }
  const std::vector<Line<double>> products = series.sums_of_products(rows, columns);
  std::size_t near = 0;
  for (std::size_t i = 0; i < kTile; ++i) {
    for (std::size_t c = 0; c < kTile; ++c) {
      if (series.is_eligible(rows[i]) && series.is_eligible(columns[c]))
        near += std::abs(series.excess(rows[i], columns[c], products[i][c])) < kCoarseDoubt ? 1 : 0;
    }
  }
  return near * kSettlingCost > std::size_t{kTile} * kTile ? Grain::kFine : Grain::kCoarse;
}

kernel::RoundedShelf RoundedSeries::shelf() const {
  return {bytes_.as<std::uint8_t>(), terms_.data(), series_->stride(), series_->window().length(),
          grain_};
}

RoundedSeries::Block RoundedSeries::pack(std::span<const Vertex> slots) const {
  Block block;
  kernel::pack_rows(shelf(), slots, block);
  return block;
}

std::span<const RoundedSeries::Find> RoundedSeries::scan(const Block& block,
                                                         std::span<const Vertex> columns, Rare rare,
                                                         std::vector<Find>& room,
                                                         float margin) const {
  const Window& window = series_->window();
  const float bar = static_cast<float>(window.threshold_e4()) / 1e4F + margin;
  room.resize(std::max(room.size(), columns.size()));
  return {room.data(),
          kernel::scan_rows(block, shelf(), columns, rare, bar, slack(window), room.data())};
}

std::span<const RoundedSeries::Find> RoundedSeries::scan_weak(const Block& block,
                                                              std::span<const Vertex> columns,
                                                              std::vector<Find>& room,
                                                              float margin) const {
  const Window& window = series_->window();
  const float threshold = static_cast<float>(window.threshold_e4()) / 1e4F;
  room.resize(std::max(room.size(), columns.size()));
  return {room.data(), kernel::scan_below(block, shelf(), columns, threshold + margin, threshold,
                                          slack(window), room.data())};
}

std::vector<Bundle> link_rows(const RoundedSeries& rounded, std::span<const Vertex> rows,
                              std::span<const Vertex> columns) {
  constexpr std::size_t kFetchAhead = 4;
  const SlotSeries& returns = rounded.series();
  thread_local std::vector<RoundedSeries::Find> room;
  const auto finds = rounded.scan(rounded.pack(rows), columns, RoundedSeries::Rare::kAbove, room);
  std::vector<Bundle> bundles(finds.size());
  for (std::size_t i = 0; i < finds.size(); ++i) {
    if (i + kFetchAhead < finds.size() && finds[i + kFetchAhead].doubtful != 0)
      returns.prefetch(columns[finds[i + kFetchAhead].column]);
    const auto [c, sure, doubtful] = finds[i];
    bundles[i] = {columns[c], sure | returns.linked_among(rows, doubtful, columns[c])};
  }
  return bundles;
}

}  // namespace comove
