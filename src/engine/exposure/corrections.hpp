// How a corrected misprint cancels, for every sum of gains. See spec/arithmetic.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace comove::risk {

/// Of changes, in their units, or of those times values.
struct Amount {
  double all = 0;
  /// The part of that which came in gaps.
  double gaps = 0;

  void add(const Amount& other, double times = 1) {
    all += times * other.all;
    gaps += times * other.gaps;
  }
  bool operator==(const Amount&) const = default;
};

/// A change that takes a price back to where it was before a jump.
struct Undoing {
  struct Jump {
    Version version;
    /// The return from there to here, less the plain sum of the changes on the way.
    Amount extra;
  };
  /// Oldest first.
  std::vector<Jump> jumps;
  /// No later change undoes a jump before this version.
  Version oldest;
};

/// Follows one book from some version on, and tells what each undoing adds to its plain sums.
class Corrections {
 public:
  /// The steps after that version count.
  explicit Corrections(Version after = {}) : after_(after) {}

  /// The value changes for the versions after `after`.
  void trade(std::uint64_t key, double from, double to, Version after);
  /// It may take the place of trade() while no jump of the instrument can be undone.
  void forget(std::uint64_t key) { holdings_.erase(key); }

  /// `value` is the position at that version.
  Amount undo(std::uint64_t key, double value, const Undoing& undoing, Version version);

 private:
  struct Added {
    /// The jump that was undone, and the change that did it.
    Version jump;
    Version version;
    Amount extra;
    bool operator==(const Added&) const = default;
  };
  /// A part of a position that has been held at all versions after one.
  struct Lot {
    Version after;
    double value = 0;
    /// What earlier undoings have added for each unit of it.
    std::vector<Added> added;
  };
  struct Holding {
    /// Oldest first, which is sold last.
    std::vector<Lot> lots;
    /// Of the trades between two steps only the last counts, so it waits here.
    std::optional<Lot> traded;

    void settle();
    void tidy_up(Version oldest);
  };

  Holding& holding(std::uint64_t key, double value);

  Version after_;
  /// Any other position is one lot, with nothing added.
  std::map<std::uint64_t, Holding> holdings_;
};

}  // namespace comove::risk
