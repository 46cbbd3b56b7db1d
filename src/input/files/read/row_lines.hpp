#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <mutex>

namespace comove {

/// Which line each row is from, where a line may give several. Any thread may use it.
class RowLines {
 public:
  /// The next line that gives more than one row. Both count from 1.
  void add(std::uint64_t line, std::uint64_t last_row) {
    const std::lock_guard lock(mutex_);
    if (ends_.size() == kMaxLines) ends_.pop_front();
    ends_.push_back({line, last_row});
  }

  std::uint64_t line_of(std::uint64_t row) const {
    const std::lock_guard lock(mutex_);
    const auto next = std::ranges::lower_bound(ends_, row, {}, &End::last_row);
    const End before = next == ends_.begin() ? End{} : *std::prev(next);
    const std::uint64_t line = before.line + (row - before.last_row);
    return next == ends_.end() ? line : std::min(line, next->line);
  }

 private:
  /// A stream has no end. Only rows that are still being read are asked about.
  static constexpr std::size_t kMaxLines = 1 << 19;

  struct End {
    std::uint64_t line = 0;
    std::uint64_t last_row = 0;
  };

  mutable std::mutex mutex_;
  std::deque<End> ends_;
};

}  // namespace comove
