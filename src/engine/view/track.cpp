#include "view/track.hpp"

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

#include "view/vectorised.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

/// Slots are taken this many at a time, so that their returns stay in the nearest cache.
constexpr std::size_t kBlock = 1024;
using Block = std::array<std::int32_t, kBlock>;

std::span<std::int32_t> read_block(const Slice& slice, std::span<const Column> columns,
                                   Block& room) {
  slice.read(columns, room.data());
  return {room.data(), columns.size()};
}

/// Of two lists in rising order.
std::vector<Vertex> united(std::span<const Vertex> a, std::span<const Vertex> b) {
  std::vector<Vertex> both;
  std::ranges::set_union(a, b, std::back_inserter(both));
  return both;
}

/// Within an hour, a move of over 10% is more often a bad price than a real one, and would outweigh
/// the rest of a window. Over longer steps such moves are ordinary.
std::int32_t clamp_of(const wire::Settings& settings) {
  return settings.whole_returns() && wire::step_of(settings) > 1h ? kWholeReturnLimit
                                                                  : kReturnLimit;
}

}  // namespace

Track::Shape Track::Shape::of(const wire::View& view, const wire::Settings& settings) {
  return {.length = window_of(view, settings),
          .horizon = view.horizon(),
          .market_neutral = view.market_neutral(),
          .robust = view.robust(),
          .residual = view.residual(),
          .limit = clamp_of(settings)};
}

std::optional<Track::Shape> Track::Shape::earlier(const wire::View& view,
                                                  const wire::Settings& settings) {
  if (!view.emerging()) return std::nullopt;
  Shape shape = of(view, settings);
  shape.lag = std::exchange(shape.length, settings.window());
  return shape;
}

Track::Track(const Shape& shape, const std::deque<TapeEntry>& entries,
             std::span<const std::uint64_t> keys)
    : shape_(shape),
      sums_(std::in_place, shape.length, shape.market_neutral),
      cap_watch_(shape.robust, shape.limit) {
  std::vector<Place> places(shape.length);
  window_.symbols_ = std::make_shared<Symbols>();
  const std::size_t end = entries.size() - std::min<std::size_t>(entries.size(), shape.lag);
  for (std::size_t at = 0; at < end; ++at) {
    Place place = make_place(entries, at, keys);
    if (end - at > shape.length) continue;
    window_.market_.sum += place.market;
    window_.market_.squares += static_cast<__int128_t>(place.market) * place.market;
    accumulate(place.gaps, 1);
    accumulate(place.passed_over, 1);
    places[shape.length - (end - at)] = std::move(place);
  }
  window_.places_ = Places(places);
}

SlotSums& Track::own_sums() {
  if (!sums_) sums_ = *std::exchange(window_.sums_, nullptr);
  return *sums_;
}

void Track::set_symbols(std::shared_ptr<const Symbols> symbols) {
  const auto before = std::exchange(window_.symbols_, std::move(symbols));
  const Symbols& now = *window_.symbols_;
  const Vertex slots = now.columns.size();
  if (slots != before->columns.size()) own_sums().resize(slots);
  if (cap_watch_.is_needed()) {
    cap_watch_.resize(slots);
    window_.caps_.resize(slots, kReturnLimit);
  }
  std::erase_if(uncounted_, [&](Vertex v) { return v >= slots; });
  std::vector<Vertex> changed;
  for (Vertex v = 0; v < std::max<std::size_t>(slots, before->columns.size()); ++v) {
    const bool was_there = v < before->columns.size();
    if (was_there && v < slots && before->columns[v] == now.columns[v]) continue;
    if (was_there) slots_.erase(before->keys[v]);
    if (v < slots) changed.push_back(v);
  }
  for (const Vertex v : changed) {
    if (now.columns[v] != kNoColumn) slots_[now.keys[v]] = v;
  }
  uncounted_ = united(uncounted_, changed);
}

void Track::set_passed_over(Jumps jumps) {
  ahead_.reset();
  accumulate(places().back().passed_over, -1);
  accumulate(jumps, 1);
  window_.places_.set_passed_over(std::move(jumps));
}

void Track::slide(const std::deque<TapeEntry>& entries, std::size_t newest,
                  std::span<const std::uint64_t> keys) {
  if (newest < shape_.lag) return;
  if (ahead_ && std::exchange(ahead_->has_come, true)) ahead_.reset();
  const Place leaving = places().front();
  window_.places_.slide(make_place(entries, newest - shape_.lag, keys));
  const Place& entering = places().back();
  sums_ = slid_sums(entering, leaving);
  window_.sums_.reset();
  for (const auto& [place, sign] : {std::pair{&entering, 1}, {&leaving, -1}}) {
    accumulate(place->gaps, sign);
    accumulate(place->passed_over, sign);
    window_.market_.sum += sign * place->market;
    window_.market_.squares += static_cast<__int128_t>(sign * place->market) * place->market;
  }
}

SlotSums Track::slid_sums(const Place& entering, const Place& leaving) {
  const SlotSums& before = sums_ ? *sums_ : *window_.sums_;
  SlotSums after = before.blank();
  const std::span<const Column> all = window_.symbols_->columns;
  Block in_room;
  Block out_room;
  for (std::size_t first = 0; first < all.size(); first += kBlock) {
    const auto columns = all.subspan(first, std::min(kBlock, all.size() - first));
    const auto in = read_block(*entering.step_returns, columns, in_room);
    const auto out = read_block(*leaving.step_returns, columns, out_room);
    after.slide_moves(before, first, in, out);
    if (entering.returns != entering.step_returns) read_block(*entering.returns, columns, in_room);
    if (leaving.returns != leaving.step_returns) read_block(*leaving.returns, columns, out_room);
    if (cap_watch_.is_needed()) {
      cap_watch_.slide(first, in, out);
      window_.apply_caps(first, in);
      window_.apply_caps(first, out);
    }
    after.slide_moments(before, first, {in, entering.market}, {out, leaving.market});
  }
  return after;
}

void Track::prepare() {
  window_.places_.make_room();
  if (!shape_.robust) return;
  Ahead& ahead = ahead_.emplace(Ahead{});
  std::vector<std::int32_t> leaving(window_.symbols_->columns.size());
  places().front().returns->read(window_.symbols_->columns, leaving.data());
  ahead.contested = cap_watch_.contested(leaving);
  ahead.series.reserve(ahead.contested.size() * shape_.length);
  window_.for_each_series(&Place::returns, ahead.contested, [&](Vertex, auto series) {
    ahead.series.insert(ahead.series.end(), series.begin() + 1, series.end());
    ahead.series.emplace_back();
  });
}

Window Track::window(std::shared_ptr<const wire::Step> step, int view_index,
                     std::uint64_t position) {
  window_.step_ = std::move(step);
  window_.view_index_ = view_index;
  window_.position_ = position;
  const bool is_earlier = shape_.lag > 0;
  const wire::Settings& settings = window_.settings();
  window_.moves_needed_ =
      is_earlier ? settings.min_moves() : moves_needed(window_.view(), settings);
  window_.threshold_e4_ = is_earlier ? wire::kEarlierThresholdE4 : window_.view().threshold_e4();

  if (ahead_ && !ahead_->has_come) ahead_.reset();
  count_moves(uncounted_);
  count_moments(united(uncounted_, cap_watch_.outdated(window_.caps_)));
  uncounted_.clear();
  if (sums_ && shape_.residual) sums_->clear_means();
  if (sums_) window_.sums_ = std::make_shared<SlotSums>(*std::exchange(sums_, std::nullopt));
  ahead_.reset();
  return window_;
}

void Track::count_moves(std::span<const Vertex> slots) {
  if (slots.empty()) return;
  window_.for_each_series(&Place::step_returns, slots, [&](Vertex v, auto series) {
    SlotSums& sums = own_sums();
    sums.count_moves(v, series);
    if (window_.symbols_->columns[v] == kNoColumn) return;
    const auto jumps = jump_sums_.find(window_.symbols_->keys[v]);
    if (jumps != jump_sums_.end()) sums.add_price_change(v, jumps->second);
  });
}

void Track::count_moments(std::vector<Vertex> slots) {
  if (slots.empty()) return;
  std::vector<std::int64_t> market(shape_.length);
  std::ranges::transform(places(), market.begin(), &Place::market);
  const auto count = [&](Vertex v, std::span<std::int32_t> series) {
    if (cap_watch_.is_needed()) cap_all(series, window_.caps_[v] = cap_watch_.count(v, series));
    own_sums().count_moments(v, series, market);
  };
  const auto count_if_foreseen = [&](Vertex v) {
    const auto found = std::ranges::lower_bound(ahead_->contested, v);
    if (found == ahead_->contested.end() || *found != v) return false;
    if (std::ranges::binary_search(uncounted_, v)) return false;
    const std::size_t first = (found - ahead_->contested.begin()) * shape_.length;
    const auto series = std::span(ahead_->series).subspan(first, shape_.length);
    series.back() = (*places().back().returns)[window_.symbols_->columns[v]];
    count(v, series);
    return true;
  };
  if (ahead_) std::erase_if(slots, count_if_foreseen);
  window_.for_each_series(&Place::returns, slots, count);
}

Place Track::make_place(const std::deque<TapeEntry>& entries, std::size_t at,
                        std::span<const std::uint64_t> keys) {
  const TapeEntry& entry = entries[at];
  Place place{entry.version, entry.returns, entry.returns};
  place.gaps = entry.gaps;
  place.passed_over = entry.passed_over;
  place.scale = entry.scale;
  if (shape_.residual) {
    place.returns = entry.residuals;
  } else if (shape_.horizon > 1 || entry.returns->largest() > shape_.limit) {
    if (shape_.horizon == 1) totals_.clear();
    totals_.resize(keys.size());
    add_to_totals(*entry.returns, 1);
    if (shape_.horizon > 1 && at >= shape_.horizon) {
      add_to_totals(*entries[at - shape_.horizon].returns, -1);
    }
    clamp_returns(place, keys);
  }
  place.has_move = !place.step_returns->is_zero();
  place.hash = place.returns->hash();
  place.view = SliceView(*place.returns);
  if (entry.market) {
    place.market = *entry.market;
  } else if (shape_.market_neutral) {
    place.market = shape_.robust ? robust_market(*place.returns) : place.returns->market();
  }
  return place;
}

void Track::add_to_totals(const Slice& slice, int sign) {
  const auto term = [sign, limit = shape_.limit](std::int32_t x) {
    return sign * std::min(std::max(x, -limit), limit);
  };
  if (slice.is_narrow()) {
    return slice.for_each_move([&](Column c, std::int32_t x) { totals_[index(c)] += term(x); });
  }
  vectorised([term, dense = slice.dense(), totals = totals_.data()] {
    for (std::size_t i = 0; i < dense.size(); ++i) totals[i] += term(dense[i]);
  });
  for (const auto& [column, x] : slice.sparse()) totals_[index(column)] += term(x);
}

/// Makes the place's returns from the totals over the horizon.
void Track::clamp_returns(Place& place, std::span<const std::uint64_t> keys) {
  std::vector<std::int32_t> returns(totals_.size());
  place.clamped = vectorised(
      [out = returns.data(), totals = std::span(totals_), limit = std::int64_t{shape_.limit}] {
        std::uint32_t clamped = 0;
        for (std::size_t i = 0; i < totals.size(); ++i) {
          out[i] = static_cast<std::int32_t>(std::min(std::max(totals[i], -limit), limit));
          clamped += out[i] != totals[i] ? 1 : 0;
        }
        return clamped;
      });
  if (place.step_returns->largest() > shape_.limit) {
    place.step_returns->for_each_move([&](Column c, std::int32_t x) {
      place.clamped += std::abs(x) > shape_.limit && returns[index(c)] == totals_[index(c)] ? 1 : 0;
    });
  }
  place.returns = Slice::make(std::move(returns), keys, place.step_returns->is_narrow());
}

void Track::accumulate(const Jumps& jumps, int sign) {
  if (!jumps) return;
  for (const Jump& jump : *jumps) {
    const auto sum = jump_sums_.try_emplace(jump.key).first;
    sum->second += sign * jump.value;
    if (sum->second == 0) jump_sums_.erase(sum);
    const auto slot = slots_.find(jump.key);
    if (slot != slots_.end()) own_sums().add_price_change(slot->second, sign * jump.value);
  }
}

}  // namespace comove
