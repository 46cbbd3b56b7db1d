#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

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

  /// At the entry of that index in the tape that it has caught up with. Returns beyond the tape's
  /// reach count as 0, as they do in a list's own series. Several threads may call it at once.
  std::int64_t at(const Tape& tape, std::size_t entry);

  /// The same with nothing counted as 0: for an entry of the tape's lead-in or, counting on, one
  /// whose horizon goes into that.
  std::int64_t in_lead_in(const Tape& tape, std::size_t entry);

  /// Catches up with the tape, and adds the returns of the versions after the last in `series`.
  using Series = std::vector<std::pair<Version, std::int64_t>>;
  void extend(const Tape& tape, Series& series);

 private:
  Track::Shape kind_;
  std::mutex mutex_;
  /// It has no slots, and serves only to make places.
  std::optional<Track> track_;
  std::deque<std::int64_t> returns_;
  /// In place of the oldest of those, whose horizons the tape has let go of. Made when needed.
  std::vector<std::int64_t> oldest_;
  /// Made when needed.
  std::vector<std::int64_t> lead_in_;
  /// The tape's, when it was last followed.
  std::uint64_t epoch_ = 0;
  std::uint64_t position_ = 0;
};

}  // namespace comove
