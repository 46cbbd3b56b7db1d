#include "view/market_returns.hpp"

namespace comove {

Track::Shape MarketReturns::kind_of(const wire::View& view, const wire::Settings& settings) {
  Track::Shape kind = Track::Shape::of(view, settings);
  kind.length = 1;
  return kind;
}

void MarketReturns::follow(const Tape& tape) {
  const std::scoped_lock lock(mutex_);
  const std::size_t size = tape.entries_.size();
  std::uint64_t lag = tape.position_ - position_;
  if (epoch_ != tape.epoch_ || lag + kind_.horizon > size) {
    track_.emplace(kind_);
    lag = size;
  }
  for (std::size_t at = size - lag; at < size; ++at) {
    track_->slide(tape.entries_, at, tape.columns_.keys());
    returns_.push_back(track_->places().back().market);
  }
  while (returns_.size() > size) returns_.pop_front();
  if (lag > 0) oldest_ = lead_in_ = {};
  epoch_ = tape.epoch_;
  position_ = tape.position_;
}

std::int64_t MarketReturns::at(const Tape& tape, std::size_t entry) {
  if (entry + 1 >= kind_.horizon) return returns_[entry];
  if (tape.step_->rules() == 0) return 0;
  const std::scoped_lock lock(mutex_);
  if (oldest_.empty()) {
    Track::Shape start = kind_;
    start.length = kind_.horizon - 1;
    start.lag = tape.entries_.size() - start.length;
    const Track track(start, tape.entries_, tape.columns_.keys());
    for (const Place& place : track.places()) oldest_.push_back(place.market);
  }
  return oldest_[entry];
}

std::int64_t MarketReturns::in_lead_in(const Tape& tape, std::size_t entry) {
  const std::scoped_lock lock(mutex_);
  if (lead_in_.empty()) {
    Track::Shape shape = kind_;
    shape.length = tape.lead_in_.size() + kind_.horizon - 1;
    shape.lag = tape.entries_.size() - (kind_.horizon - 1);
    for (const Place& place : tape.places_of(shape)) lead_in_.push_back(place.market);
  }
  return lead_in_[entry];
}

void MarketReturns::extend(const Tape& tape, Series& series) {
  follow(tape);
  const Version last = series.empty() ? Version{} : series.back().first;
  std::size_t entry = tape.entries_.size();
  while (entry > 0 && tape.entries_[entry - 1].version > last) --entry;
  for (; entry < tape.entries_.size(); ++entry) {
    series.emplace_back(tape.entries_[entry].version, at(tape, entry));
  }
}

}  // namespace comove
