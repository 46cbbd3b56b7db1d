#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/crew.hpp"
#include "measure/kernel.hpp"
#include "measure/slot_series.hpp"
#include "measure/unit_kernel.hpp"

namespace comove {

/// A bit for each of up to kTile columns.
constexpr std::uint64_t low_bits(std::size_t count) {
  return count >= kTile ? ~std::uint64_t{0} : (std::uint64_t{1} << count) - 1;
}

/// Tells exactly whether any pairs of a window reach its threshold, mostly before it has closed.
///
/// All places but the newest are *known* a step early. Over those, each slot's series is rid of its
/// mean and of the market, scaled to one length, and rounded to 16 bits, so that the product of two
/// is their correlation r. The close gives each slot an angle, whose sine is the newest place's
/// share of its series, and a pair's correlation is then
///
///     r * cosine * cosine' + sine * sine'.
///
/// So products may be stored before the close and used after it. The few pairs within the rounding
/// error of the threshold are settled from the returns.
class KnownSeries {
 public:
  static constexpr std::size_t kFew = kernel::kFewRows;
  using Misses = kernel::Misses;
  template <std::size_t kWidth>
  using Products = kernel::Products<kWidth>;

  /// The length of a rounded series. No place passes 16 bits, and no sum of products 31.
  static constexpr double kLength = 32'000;
  /// The stored product of a correlation of 1.
  static constexpr float kUnit = kLength * kLength / (1 << kernel::kProductShift);

  /// The crew is borrowed, for passes over the whole market.
  explicit KnownSeries(Crew& crew) : crew_(crew) {}

  /// Moves to the known places of the window that is to follow `last`. Until the close all sines
  /// are 0, and answers are not exact. Returns false if it was there already.
  bool prepare(const WindowPtr& last);

  /// Moves to any window. Returns whether products stored since prepare() still hold, but for those
  /// of replaced slots.
  bool close(const WindowPtr& window);

  bool is_closed() const { return is_closed_; }
  Crew& crew() const { return crew_; }
  /// The last one given to either.
  const Window& window() const { return *window_; }
  Vertex slots() const { return all_.size(); }
  /// The numbers up to `count`, which is at most slots().
  std::span<const Vertex> first(std::size_t count) const { return std::span(all_).first(count); }
  float threshold() const { return static_cast<float>(window_->threshold_e4()) / 1e4F; }
  /// The sine of an ordinary step.
  float usual_sine() const { return 1 / std::sqrt(static_cast<float>(window_->length())); }
  /// The sine of a step that is this many times as large, but well under the threshold.
  float calm_sine(float times) const { return std::min(times * usual_sine(), 0.8F * threshold()); }
  /// A pair whose stored product is under this has no edge, if the size of either sine is at most
  /// `calm` and neither slot is unforeseen.
  std::int16_t far_product(float calm) const;

  /// Both parts are 0 if the slot can have no edge, and not numbers if it is faint.
  kernel::Angle angle(Vertex v) const {
    return {cosines_[v / kTile][v % kTile], sines_[v / kTile][v % kTile]};
  }
  bool is_eligible(Vertex v) const { return angle(v).cosine != 0 || angle(v).sine != 0; }
  /// The length of the slot's known returns, less their mean and the market.
  float spread(Vertex v) const { return fits_[v / kTile].spreads[v % kTile]; }
  /// The slots whose sines are over `size`, and under its negative. They rise.
  std::vector<Vertex> rises_over(float size) const { return list_over(sines_, 1, size); }
  std::vector<Vertex> falls_over(float size) const { return list_over(sines_, -1, size); }
  /// The size of the slot's return in the step that has left, for its spread, or 0 if not known.
  float leaving(Vertex v) const { return leaving_[v / kTile][v % kTile]; }
  std::vector<Vertex> leaving_over(float size) const { return list_over(leaving_, 1, size); }

  /// The slots about which products stored before the close say nothing. A new holder or a new
  /// cap has changed their known returns, or they are *faint*: the mean and the market are nearly
  /// all of them.
  std::span<const Vertex> unforeseen() const { return unforeseen_; }
  bool is_unforeseen(Vertex v) const { return is_unforeseen_[v] != 0; }

  /// Sets out[i][c] to the product of rows[i] and columns[c]. There are up to kWidth columns.
  template <std::size_t kWidth>
  void multiply(std::span<const Vertex> columns, std::span<const Vertex> rows,
                Products<kWidth>* out) const;

  /// Sets out[i] to the columns that the row at rows.places[i] misses an edge to.
  template <std::size_t kWidth>
  void find_misses(std::span<const Vertex> columns, kernel::StoredRows<kWidth> rows,
                   Misses* out) const;
  /// Both in one, for up to kTile columns.
  std::vector<Misses> find_misses(std::span<const Vertex> columns,
                                  std::span<const Vertex> rows) const;

  /// Exactly those of the columns in `among` that `row` misses.
  std::uint64_t settle(std::span<const Vertex> columns, Vertex row, Misses misses,
                       std::uint64_t among) const;

  /// The same for single pairs: their products, and the places of those that are exactly linked.
  /// The second is only for after the close.
  void multiply(std::span<const Edge> pairs, std::vector<std::int16_t>& products) const;
  std::vector<std::uint32_t> find_links(std::span<const Edge> pairs,
                                        std::span<const std::int16_t> products) const;

  /// A series that is no slot's, over the places of the window. Only these two know their order.
  using Direction = std::vector<float>;
  /// The sum of the slots' series, each of length 1. A faint slot counts as 0.
  Direction sum_of(std::span<const Vertex> slots) const;
  /// About the correlation of directions[d] and rows[i], at [d][i].
  std::vector<std::vector<float>> shares_of(std::span<const Direction> directions,
                                            std::span<const Vertex> rows) const;

  /// The window's returns by slot, for those who compare all of them. Only after the close.
  const SlotSeries& whole();

 private:
  struct alignas(64) Chunk : std::array<float, kernel::kPlacesAtOnce> {};

  static std::vector<Vertex> list_over(std::span<const Line<float>> values, float sign, float bar);
  void leave_out(const WindowPtr& window, std::size_t place);
  float round_slot(Vertex v, const Place& left_out, const float* returns);
  bool is_followed_by(const Window& window) const;
  bool replace_slots(const Window& before);
  void take_newest();
  kernel::Angle angle_unless_faint(Vertex v) const {
    return std::isnan(angle(v).sine) ? kernel::Angle{} : angle(v);
  }
  void rule_out(Vertex v);
  float doubt() const;
  void grow(Vertex slots);
  const float* returns_of(Vertex v) const;
  bool are_linked(Vertex a, Vertex b) const;

  Crew& crew_;
  WindowPtr window_;
  bool is_closed_ = false;
  SlotSeries returns_;
  /// The ring of `returns_` has the oldest known place at the first of these, and one that is not
  /// known at the second.
  std::size_t oldest_ = 0;
  std::size_t gap_ = 0;
  /// The rings of the slots that the close has replaced.
  std::unordered_map<Vertex, std::vector<Chunk>> replaced_;

  /// Over the known places. The last two are in the order of the ring, and have a length of 1.
  MarketMoments market_;
  double market_scatter_ = 0;
  std::vector<float> constant_;
  std::vector<float> direction_;

  Pages units_;
  /// A bound on the length of any rounded series' difference from the true one.
  float error_ = 0;
  std::vector<Vertex> all_;
  /// By tile. A faint slot's spread is not a number.
  std::vector<kernel::Fits> fits_;
  std::vector<Line<float>> cosines_;
  std::vector<Line<float>> sines_;
  std::vector<Line<float>> leaving_;
  std::vector<Vertex> unforeseen_;
  std::vector<std::uint8_t> is_unforeseen_;
};

}  // namespace comove
