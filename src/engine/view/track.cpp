#include "view/track.hpp"

#include <algorithm>
#include <utility>

#include "view/moves.hpp"

namespace comove {

Track::Track(const Shape& shape) : shape_(shape) {
  window_.places_.resize(shape.length);
  window_.symbols_ = std::make_shared<Symbols>();
}

[[gnu::always_inline]] inline void Track::add_moments(const Place& place, Vertex v, int sign) {
  Moments& moments = window_.series_[v].moments;
  const std::int64_t x = window_.at(place, v);
  moments.sum += sign * x;
  moments.squares += sign * x * x;
  moments.with_market += static_cast<__int128_t>(sign * x) * place.market;
}

void Track::set_symbols(std::shared_ptr<const Symbols> symbols) {
  const auto before = std::exchange(window_.symbols_, std::move(symbols));
  const std::vector<Column>& columns = window_.symbols_->columns;
  window_.series_.resize(columns.size());
  if (shape_.robust) sizes_.resize(columns.size());
  if (shape_.limit > kReturnLimit) large_.resize(columns.size());
  for (Vertex v = 0; v < before->columns.size(); ++v) {
    if (v >= columns.size() || before->columns[v] != columns[v]) slots_.erase(before->keys[v]);
  }
  for (Vertex v = 0; v < columns.size(); ++v) {
    if (v >= before->columns.size() || before->columns[v] != columns[v]) recount(v);
  }
}

void Track::set_passed_over(Jumps jumps) {
  Jumps& held = window_.places_.back().passed_over;
  accumulate(held, -1);
  held = std::move(jumps);
  accumulate(held, 1);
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
  std::vector<Vertex> recapped;
  for (Vertex v = 0; v < std::max(sizes_.size(), large_.size()); ++v) {
    Window::Series& series = window_.series_[v];
    if (const std::int32_t cap = wanted_cap(v); cap != series.cap) {
      series.moments = {};
      series.cap = cap;
      recapped.push_back(v);
    }
  }
  // Every return is a cache miss. Taken a place at a time, many of those overlap.
  for (const Place& place : window_.places_) {
    for (const Vertex v : recapped) add_moments(place, v, 1);
  }
  return window_;
}

std::int32_t Track::wanted_cap(Vertex v) const {
  const std::int32_t limit = !large_.empty() && large_[v] > 0 ? shape_.limit : kReturnLimit;
  return shape_.robust ? robust_cap(sizes_[v], limit) : limit;
}

Place Track::make_place(const std::deque<TapeEntry>& entries, std::size_t at,
                        std::span<const std::uint64_t> keys) {
  const TapeEntry& entry = entries[at];
  Place place{entry.version, entry.returns, entry.returns};
  place.gaps = entry.gaps;
  place.passed_over = entry.passed_over;
  if (shape_.horizon > 1 || entry.returns->largest() > shape_.limit) {
    const auto add = [&](const Slice& slice, int sign) {
      slice.for_each_move([&](Column c, std::int32_t x) {
        totals_[index(c)] += sign * std::clamp(x, -shape_.limit, shape_.limit);
      });
    };
    if (shape_.horizon == 1) totals_.clear();
    totals_.resize(keys.size());
    add(*entry.returns, 1);
    if (shape_.horizon > 1 && at >= shape_.horizon) add(*entries[at - shape_.horizon].returns, -1);
    clamp_returns(place, keys);
  }
  if (shape_.market_neutral) {
    place.market = shape_.robust ? robust_market(*place.returns) : place.returns->market();
  }
  return place;
}

/// Makes the place's returns from the totals over the horizon.
void Track::clamp_returns(Place& place, std::span<const std::uint64_t> keys) {
  std::vector<std::int32_t> returns(totals_.size());
  for (std::uint32_t i = 0; i < totals_.size(); ++i) {
    returns[i] = static_cast<std::int32_t>(
        std::clamp<std::int64_t>(totals_[i], -shape_.limit, shape_.limit));
    place.clamped += returns[i] != totals_[i] ? 1 : 0;
  }
  place.step_returns->for_each_move([&](Column c, std::int32_t x) {
    place.clamped += std::abs(x) > shape_.limit && returns[index(c)] == totals_[index(c)] ? 1 : 0;
  });
  place.returns = Slice::make(returns, keys);
}

void Track::accumulate(const Jumps& jumps, int sign) {
  if (!jumps) return;
  for (const Jump& jump : *jumps) {
    const auto slot = slots_.find(jump.key);
    if (slot != slots_.end()) window_.series_[slot->second].price_change += sign * jump.value;
  }
}

void Track::accumulate(const Place& place, int sign) {
  accumulate(place.gaps, sign);
  accumulate(place.passed_over, sign);
  if (place.returns->is_zero() && place.step_returns->is_zero()) return;
  window_.market_.sum += sign * place.market;
  window_.market_.squares += static_cast<__int128_t>(sign * place.market) * place.market;
  for (Vertex v = 0; v < window_.instruments(); ++v) accumulate(place, v, sign);
}

[[gnu::always_inline]] inline void Track::accumulate(const Place& place, Vertex v, int sign) {
  add_moments(place, v, sign);
  const std::int32_t step = window_.step_at(place, v);
  window_.series_[v].moves += step != 0 ? sign : 0;
  window_.series_[v].price_change += sign * growth_of(step);
  if (!shape_.robust && large_.empty()) return;
  const std::int32_t uncapped = (*place.returns)[window_.symbols_->columns[v]];
  if (shape_.robust) sizes_[v].add(uncapped, sign);
  if (std::abs(uncapped) > kReturnLimit) large_[v] += sign;
}

/// Works out one slot's sums afresh, for a new holder.
void Track::recount(Vertex v) {
  window_.series_[v] = {};
  if (shape_.robust) sizes_[v] = {};
  if (!large_.empty()) large_[v] = 0;
  if (window_.symbols_->columns[v] == kNoColumn) return;
  const std::uint64_t key = window_.symbols_->keys[v];
  slots_[key] = v;
  for (const Place& place : window_.places_) {
    window_.series_[v].price_change += jump_of(place.gaps, key) + jump_of(place.passed_over, key);
    if (!place.returns->is_zero() || !place.step_returns->is_zero()) accumulate(place, v, 1);
  }
}

}  // namespace comove
