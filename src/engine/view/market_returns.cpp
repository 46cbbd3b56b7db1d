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
  epoch_ = tape.epoch_;
  position_ = tape.position_;
}

}  // namespace comove
