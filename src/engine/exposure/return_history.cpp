#include "exposure/return_history.hpp"

#include <algorithm>
#include <utility>

#include "view/fit.hpp"
#include "view/tape.hpp"
#include "view/vectorised.hpp"

namespace comove::risk {
namespace {

double clamped_sum(const Slice& slice, std::int32_t limit) {
  if (slice.largest() <= limit) return static_cast<double>(slice.market());
  double sum = 0;
  slice.for_each_move([&](Column, std::int32_t value) { sum += std::clamp(value, -limit, limit); });
  return sum;
}

}  // namespace

ReturnHistory::ReturnHistory(const Tape& tape, const ReturnHistory* earlier, const LastMoves& moves)
    : version_(tape.version()),
      limit_(Track::Shape::of({}, tape.settings()).limit),
      past_(tape.past()),
      moves_reach_(moves.reach()),
      moves_(moves.steps().begin(), moves.steps().end()) {
  const bool has_no_clock = std::chrono::seconds{tape.settings().step_s()} > 1h;
  for (const TapeEntry& entry : tape.entries()) {
    versions_.push_back(entry.version);
    slices_.push_back(entry.returns);
    scales_.push_back(has_no_clock && entry.returns->largest() > 0 ? 1 : entry.scale);
  }
  if (earlier != nullptr) {
    const auto known = earlier->market().last(overlap(*earlier));
    market_.assign(known.begin(), known.end());
  }
  while (market_.size() < length())
    market_.push_back(clamped_sum(*slices_[market_.size()], limit_));

  Index index{{tape.columns().keys().begin(), tape.columns().keys().end()}};
  for (std::uint32_t column = 0; column < index.keys.size(); ++column) {
    if (!tape.columns().is_held(Column{column})) index.keys[column] = 0;
  }
  if (earlier != nullptr && earlier->index_->keys == index.keys) {
    index_ = earlier->index_;
    return;
  }
  index.columns.reserve(index.keys.size());
  for (std::uint32_t column = 0; column < index.keys.size(); ++column) {
    if (index.keys[column] != 0) index.columns.emplace(index.keys[column], Column{column});
  }
  index_ = std::make_shared<const Index>(std::move(index));
}

std::size_t ReturnHistory::places_until(Version version) const {
  return std::ranges::upper_bound(versions_, version) - versions_.begin();
}

std::span<const MovesPtr> ReturnHistory::moves_after(Version version) const {
  return {std::ranges::upper_bound(moves_, version, {}, &StepMoves::version), moves_.end()};
}

std::size_t ReturnHistory::overlap(const ReturnHistory& earlier) const {
  std::size_t places = earlier.limit_ == limit_ ? std::min(length(), earlier.length()) : 0;
  while (!std::ranges::equal(std::span(slices_).first(places),
                             std::span(earlier.slices_).last(places))) {
    --places;
  }
  return places;
}

ReturnHistory::Holdings ReturnHistory::holdings(std::span<const Position> positions) const {
  Holdings held;
  held.columns.reserve(positions.size());
  held.values.reserve(positions.size());
  for (const Position& position : positions) {
    const auto found = index_->columns.find(position.key);
    if (found == index_->columns.end()) continue;
    held.columns.push_back(found->second);
    held.values.push_back(position.value);
  }
  return held;
}

void ReturnHistory::add_gains(const Holdings& held, std::size_t first,
                              std::span<double> series) const {
  if (first == series.size()) return;
  const auto& [columns, values] = held;
  // Each return misses the cache, so they are fetched together and apart from the sum.
  thread_local std::vector<std::int32_t> returns;
  thread_local std::vector<double> clamped;
  returns.resize(columns.size());
  clamped.resize(columns.size());
  for (std::size_t place = first; place < series.size(); ++place) {
    slices_[place]->read(columns, returns.data());
    vectorised([limit = limit_, in = std::span(returns), out = clamped.data()] {
      for (std::size_t at = 0; at < in.size(); ++at) out[at] = std::clamp(in[at], -limit, limit);
    });
    series[place] += dot(values, clamped);
  }
}

absl::flat_hash_map<std::uint64_t, double> ReturnHistory::weighted_sums(
    std::span<const double> weights) const {
  std::vector<double> sums(index_->keys.size());
  for (std::size_t place = 0; place < length(); ++place) {
    if (weights[place] == 0) continue;
    slices_[place]->for_each_move([&, weight = weights[place]](Column column, std::int32_t value) {
      sums[index(column)] += weight * std::clamp(value, -limit_, limit_);
    });
  }
  absl::flat_hash_map<std::uint64_t, double> by_key(index_->columns.bucket_count());
  for (const auto& [key, column] : index_->columns) by_key.emplace(key, sums[index(column)]);
  return by_key;
}

void GainSeries::start_together(const HistoryPtr& history,
                                std::span<const std::pair<GainSeries*, PositionsPtr>> all) {
  for (const auto& [own, positions] : all) {
    own->history_ = history;
    own->positions_ = positions;
    own->held_ = history->holdings(*positions);
    own->series_.assign(history->length(), 0);
  }
  for (std::size_t place = 0; place < history->length(); ++place) {
    for (const auto& [own, positions] : all) {
      history->add_gains(own->held_, place, std::span(own->series_).first(place + 1));
    }
  }
}

std::span<const double> GainSeries::follow(const HistoryPtr& history,
                                           const PositionsPtr& positions) {
  const std::size_t kept = history_ ? history->overlap(*history_) : 0;
  series_.erase(series_.begin(), series_.end() - static_cast<std::ptrdiff_t>(kept));
  series_.resize(history->length());
  if (kept > 0 && positions != positions_) {
    history->add_gains(history->holdings(difference(*positions_, *positions)), 0,
                       std::span(series_).first(kept));
  }
  if (kept == 0 || positions != positions_ || !history->has_columns_of(*history_)) {
    held_ = history->holdings(*positions);
  }
  history->add_gains(held_, kept, series_);
  history_ = history;
  positions_ = positions;
  return series_;
}

}  // namespace comove::risk
