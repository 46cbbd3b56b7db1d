#pragma once

#include <spdlog/spdlog.h>

#include <string>

#include "base/time.hpp"
#include "client/feed.hpp"

namespace comove::feeding {

/// When a generated market may begin on a line. A market with a new start has other prices than the
/// last had. Were the jump between them a return, it would tie every instrument together, so the
/// run leaves a gap too long for one. The line's cursor says which start it last carried.
class MarketStart {
 public:
  MarketStart(Version start, UnixNanos if_same, UnixNanos if_other)
      : cursor_(kPrefix + std::to_string(count(start))), if_same_(if_same), if_other_(if_other) {}

  /// Waits until the line is open. A line that does not tell is taken to go on with its market.
  UnixNanos earliest(Feed& feed) {
    const std::string stored = feed.stored_cursor();
    const bool is_other = stored.starts_with(kPrefix) && stored != cursor_;
    // Another program's cursor is left for its next run.
    is_due_ = stored.empty() || is_other;
    if (is_other && if_other_ > if_same_) {
      spdlog::info("the line last carried another market, so this one is silent until second {}",
                   count(std::chrono::floor<std::chrono::seconds>(if_other_)));
    }
    return is_other ? if_other_ : if_same_;
  }

  /// Call it after each send.
  void note_sent(Feed& feed) {
    if (is_due_) feed.send(std::span<const Quote>{}, cursor_);
    is_due_ = false;
  }

 private:
  static constexpr const char* kPrefix = "gen/1 ";

  std::string cursor_;
  UnixNanos if_same_;
  UnixNanos if_other_;
  bool is_due_ = false;
};

}  // namespace comove::feeding
