#include "correlation/track.hpp"

#include <algorithm>
#include <utility>

namespace comove {

Track::Track(const Shape& shape) : shape_(shape) {
  window_.places_.resize(shape.length);
  window_.symbols_ = std::make_shared<Symbols>();
}

void Track::set_symbols(std::shared_ptr<const Symbols> symbols) {
  const auto before = std::exchange(window_.symbols_, std::move(symbols));
  const std::vector<Column>& columns = window_.symbols_->columns;
  window_.series_.resize(columns.size());
  if (shape_.robust) sizes_.resize(columns.size());
  for (Vertex v = 0; v < columns.size(); ++v) {
    if (v >= before->columns.size() || before->columns[v] != columns[v]) recount(v, kReturnLimit);
  }
}

void Track::slide(const std::deque<TapeEntry>& entries, std::size_t newest,
                  std::span<const std::uint64_t> keys) {
  if (newest < shape_.lag) return;
  std::vector<Place>& places = window_.places_;
  accumulate(places.front(), -1);
  std::shift_left(places.begin(), places.end(), 1);
  places.back() = make_place(entries, newest - shape_.lag, keys);
  accumulate(places.back(), 1);
}

Window Track::window() {
  for (Vertex v = 0; v < sizes_.size(); ++v) {
    if (const std::int32_t cap = robust_cap(sizes_[v]); cap != window_.cap(v)) recount(v, cap);
  }
  return window_;
}

Place Track::make_place(const std::deque<TapeEntry>& entries, std::size_t at,
                        std::span<const std::uint64_t> keys) {
  const TapeEntry& entry = entries[at];
  Place place{entry.version, entry.returns, entry.returns};
  if (shape_.horizon > 1) {
    totals_.resize(keys.size());
    entry.returns->for_each_move([&](Column c, std::int32_t x) { totals_[index(c)] += x; });
    if (at >= shape_.horizon) {
      const Slice& expired = *entries[at - shape_.horizon].returns;
      expired.for_each_move([&](Column c, std::int32_t x) { totals_[index(c)] -= x; });
    }
    std::vector<std::int32_t> clamped = totals_;
    for (std::int32_t& x : clamped) x = std::clamp(x, -kReturnLimit, kReturnLimit);
    place.returns = Slice::make(clamped, keys);
  }
  if (shape_.market_neutral) {
    place.market = shape_.robust ? robust_market(*place.returns) : place.returns->market();
  }
  return place;
}

void Track::accumulate(const Place& place, int sign) {
  if (place.returns->is_zero() && place.step_returns->is_zero()) return;
  window_.market_.sum += sign * place.market;
  window_.market_.squares += static_cast<__int128_t>(sign * place.market) * place.market;
  for (Vertex v = 0; v < window_.instruments(); ++v) accumulate(place, v, sign);
}

[[gnu::always_inline]] inline void Track::accumulate(const Place& place, Vertex v, int sign) {
  Window::Series& series = window_.series_[v];
  const std::int64_t x = window_.at(place, v);
  series.moments.sum += sign * x;
  series.moments.squares += sign * x * x;
  series.moments.with_market += static_cast<__int128_t>(sign * x) * place.market;
  series.moves += window_.step_at(place, v) != 0 ? sign : 0;
  if (shape_.robust) sizes_[v].add((*place.returns)[window_.symbols_->columns[v]], sign);
}

/// Works out one slot's sums afresh, for a new holder or a new cap.
void Track::recount(Vertex v, std::int32_t cap) {
  window_.series_[v] = {.cap = cap};
  if (shape_.robust) sizes_[v] = {};
  for (const Place& place : window_.places_) {
    if (!place.returns->is_zero() || !place.step_returns->is_zero()) accumulate(place, v, 1);
  }
}

}  // namespace comove
