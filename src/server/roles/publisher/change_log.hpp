#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace comove::publisher {

/// The slots of the list views that have changed lately, so that the screens' threads need look at
/// no other. One thread adds to it, and any may read it.
class ChangeLog {
 public:
  static constexpr std::size_t kKept = 1 << 14;

  /// Returns how many there have been.
  std::uint64_t add(std::size_t slot) {
    const std::uint64_t number = begun_++;
    slots_[number % kKept].store(slot, std::memory_order_release);
    return number + 1;
  }

  /// Visits those after the first `from`, up to the first `to`. False if some have been forgotten,
  /// and others may have been visited in their place.
  bool for_each(std::uint64_t from, std::uint64_t to, const auto& visit) const {
    if (to - from > kKept) return false;
    for (std::uint64_t number = from; number < to; ++number) visit(slots_[number % kKept].load());
    return begun_ - from <= kKept;
  }

 private:
  std::atomic<std::uint64_t> begun_ = 0;
  std::array<std::atomic<std::uint32_t>, kKept> slots_{};
};

}  // namespace comove::publisher
