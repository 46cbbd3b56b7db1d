#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <string>

#include "base/histogram.hpp"
#include "base/time.hpp"

namespace comove::feeding {

/// What a feed has sent, and how long acknowledgements took. Any thread may use it.
class Tally {
 public:
  /// Call it before the quotes are handed over. Live ones have `due`, their oldest one's time, so
  /// that a wait to send them counts as latency. The feed's own limit bounds those outstanding.
  void add_sent(std::uint64_t quotes, std::optional<UnixNanos> due);
  void add_acked(std::uint64_t through, UnixNanos now);
  void add_refused(std::uint64_t quotes);
  void set_shift(std::chrono::seconds shift);
  /// How many of the source's quotes are not sent because an earlier run has stored them.
  void set_resumed_after(std::uint64_t quotes);
  /// These are not sent at the user's word, and may or may not be stored.
  void add_left_out(std::uint64_t quotes);

  std::uint64_t refused() const;
  std::uint64_t left_out() const;

  /// One line. A live quote that was never acknowledged counts as infinitely late, null in JSON.
  boost::json::object to_json() const;
  std::string to_text() const;

 private:
  struct Outstanding {
    std::uint64_t through = 0;
    std::uint64_t quotes = 0;
    UnixNanos due;
  };

  std::uint64_t acked() const;

  mutable std::mutex mutex_;
  std::uint64_t sent_ = 0;
  std::uint64_t live_ = 0;
  std::uint64_t through_ = 0;
  std::uint64_t refused_ = 0;
  std::uint64_t resumed_after_ = 0;
  std::uint64_t left_out_ = 0;
  std::chrono::seconds shift_{};
  std::deque<Outstanding> outstanding_;
  Histogram latency_;
};

}  // namespace comove::feeding
