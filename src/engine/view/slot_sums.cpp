#include "view/slot_sums.hpp"

#include "view/moves.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

/// after = before + entering * in - leaving * out
void slide_weighted(const std::int64_t* before, std::int64_t* after,
                    std::span<const std::int32_t> entering, std::int32_t in,
                    std::span<const std::int32_t> leaving, std::int32_t out) {
  vectorised([=] {
    for (std::size_t i = 0; i < entering.size(); ++i) {
      after[i] = before[i] + std::int64_t{entering[i]} * in - std::int64_t{leaving[i]} * out;
    }
  });
}

/// Adds `sign` times what each return's growth has more than the return, which is mostly nothing.
void add_excess_growth(std::span<const std::int32_t> returns, int sign, std::int64_t* changes) {
  if (largest_size(returns) <= kGrowthAlike) return;
  for (std::size_t i = 0; i < returns.size(); ++i) {
    if (std::abs(returns[i]) > kGrowthAlike) {
      changes[i] += sign * (growth_of(returns[i]) - returns[i]);
    }
  }
}

std::uint16_t still_after(std::uint16_t still, std::int32_t step, std::uint16_t stretch) {
  return step != 0 ? 0 : std::min<std::uint16_t>(still + 1, stretch);
}

std::uint16_t lively_after(std::uint16_t lively, bool is_idle, std::uint16_t length) {
  return is_idle ? 0 : std::min<std::uint16_t>(lively + 1, length);
}

}  // namespace

void cap_all(std::span<std::int32_t> returns, std::int32_t cap) {
  vectorised([=] {
    for (std::int32_t& x : returns) x = within_cap(x, cap);
  });
}

void SlotSums::for_each_array(auto visit) {
  for (auto* array : {&sum_, &squares_, &price_change_}) visit(*array);
  for (auto* array : {&moves_, &still_, &lively_}) visit(*array);
  if (!with_market_) return;
  for (auto* array : {&market_low_, &market_high_}) visit(*array);
}

SlotSums SlotSums::blank() const {
  SlotSums blank(length_, with_market_);
  blank.for_each_array([this](auto& array) { array.resize(size()); });
  return blank;
}

void SlotSums::resize(std::size_t slots) {
  still_.resize(slots, shortest_stretch());
  for_each_array([slots](auto& array) { array.resize(slots, 0); });
}

std::size_t SlotSums::count_moving(std::uint32_t least) const {
  return vectorised([least, moves = std::span(moves_)] {
    std::uint32_t count = 0;
    for (const std::uint16_t own : moves) count += own >= least ? 1 : 0;
    return count;
  });
}

void SlotSums::slide_moments(const SlotSums& before, std::size_t first, Returns entering,
                             Returns leaving) {
  vectorised([in = entering.values, out = leaving.values, old_sum = &before.sum_[first],
              old_squares = &before.squares_[first], sum = &sum_[first],
              squares = &squares_[first]] {
    for (std::size_t i = 0; i < in.size(); ++i) {
      const std::int32_t change = in[i] - out[i];
      sum[i] = old_sum[i] + change;
      squares[i] = old_squares[i] + std::int64_t{change} * (in[i] + out[i]);
    }
  });
  if (!with_market_) return;
  slide_weighted(&before.market_low_[first], &market_low_[first], entering.values,
                 entering.market % kMarketBase, leaving.values, leaving.market % kMarketBase);
  slide_weighted(&before.market_high_[first], &market_high_[first], entering.values,
                 entering.market / kMarketBase, leaving.values, leaving.market / kMarketBase);
}

void SlotSums::slide_moves(const SlotSums& before, std::size_t first,
                           std::span<const std::int32_t> entering,
                           std::span<const std::int32_t> leaving) {
  vectorised([=, old_changes = &before.price_change_[first], changes = &price_change_[first],
              old_moves = &before.moves_[first], moves = &moves_[first]] {
    for (std::size_t i = 0; i < entering.size(); ++i) {
      changes[i] = old_changes[i] + (entering[i] - leaving[i]);
    }
    for (std::size_t i = 0; i < entering.size(); ++i) {
      moves[i] = old_moves[i] + (entering[i] != 0 ? 1 : 0) - (leaving[i] != 0 ? 1 : 0);
    }
  });
  vectorised([entering, length = length_, stretch = shortest_stretch(),
              old_still = &before.still_[first], still = &still_[first],
              old_lively = &before.lively_[first], lively = &lively_[first]] {
    for (std::size_t i = 0; i < entering.size(); ++i) {
      still[i] = still_after(old_still[i], entering[i], stretch);
    }
    for (std::size_t i = 0; i < entering.size(); ++i) {
      lively[i] = lively_after(old_lively[i], still[i] == stretch, length);
    }
  });
  add_excess_growth(entering, 1, &price_change_[first]);
  add_excess_growth(leaving, -1, &price_change_[first]);
}

void SlotSums::count_moments(std::size_t v, std::span<const std::int32_t> series,
                             std::span<const std::int64_t> market) {
  vectorised([=, this] {
    std::int64_t sum = 0;
    std::int64_t squares = 0;
    for (const std::int64_t x : series) {
      sum += x;
      squares += x * x;
    }
    sum_[v] = sum;
    squares_[v] = squares;
    if (!with_market_) return;
    std::int64_t low = 0;
    std::int64_t high = 0;
    for (std::size_t t = 0; t < series.size(); ++t) {
      low += series[t] * (market[t] % kMarketBase);
      high += series[t] * (market[t] / kMarketBase);
    }
    market_low_[v] = low;
    market_high_[v] = high;
  });
}

void SlotSums::count_moves(std::size_t v, std::span<const std::int32_t> series) {
  const std::uint16_t stretch = shortest_stretch();
  moves_[v] = still_[v] = 0;
  lively_[v] = length_;
  price_change_[v] = 0;
  for (const std::int32_t step : series) {
    moves_[v] += step != 0 ? 1 : 0;
    price_change_[v] += growth_of(step);
    still_[v] = still_after(still_[v], step, stretch);
    lively_[v] = lively_after(lively_[v], still_[v] == stretch, length_);
  }
}

}  // namespace comove
