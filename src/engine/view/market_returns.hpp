#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>

#include "view/tape.hpp"

namespace comove {

/// The whole market's return at each place of a Tape, as one kind of market-neutral view has it.
class MarketReturns {
 public:
  /// All that they depend on in a view, as a shape.
  static Track::Shape kind_of(const wire::View& view, const wire::Settings& settings);

  explicit MarketReturns(const Track::Shape& kind) : kind_(kind) {}

  const Track::Shape& kind() const { return kind_; }

  /// Catches up with the tape, which is always the same one. Several threads may call it at once.
  void follow(const Tape& tape);

  /// At the tape's entry of that index. 0 if the tape lacks part of its horizon.
  std::int64_t at(std::size_t entry) const {
    return entry + 1 < kind_.horizon ? 0 : returns_[entry];
  }

 private:
  Track::Shape kind_;
  std::mutex mutex_;
  /// It has no slots, and serves only to make places.
  std::optional<Track> track_;
  std::deque<std::int64_t> returns_;
  /// The tape's, when it was last followed.
  std::uint64_t epoch_ = 0;
  std::uint64_t position_ = 0;
};

}  // namespace comove
