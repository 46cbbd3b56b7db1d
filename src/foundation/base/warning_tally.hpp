#pragma once

#include <bit>
#include <cstdint>

namespace comove {

/// Counts mishaps, so that a flood of them does not fill the log.
class WarningTally {
 public:
  /// Returns whether to warn of this one: of the first few, and then ever more rarely.
  bool add() {
    ++count_;
    return count_ <= 16 || std::has_single_bit(count_);
  }

  std::uint64_t count() const { return count_; }

 private:
  std::uint64_t count_ = 0;
};

}  // namespace comove
