#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"

namespace comove {

/// What the times of a batch's quotes come to. Nearly always that is all that a gateway's loop
/// needs to know of them.
struct BatchTimes {
  BatchTimes() = default;
  explicit BatchTimes(UnixNanos time) : first(time), last(time), oldest(time), newest(time) {}

  /// Takes the next quote's time, which may be any.
  void add(UnixNanos time) {
    const auto jump = static_cast<std::uint64_t>(count(time)) - count(newest);
    longest_jump = std::max(longest_jump, Duration(static_cast<std::int64_t>(jump)));
    last = time;
    oldest = std::min(oldest, time);
    newest = std::max(newest, time);
  }

  UnixNanos first;
  UnixNanos last;
  UnixNanos oldest;
  UnixNanos newest;
  /// No quote is further than this ahead of all those before it.
  Duration longest_jump{};
};

/// The quotes of one record. They never change, so copies share them, on any threads.
///
/// Only quotes() may cost a pass. The other methods need one just for an unusual batch.
class QuoteBatch {
 public:
  QuoteBatch() = default;
  QuoteBatch(std::vector<Quote> quotes);  // NOLINT(google-explicit-constructor)
  /// Leaves the decoding to the thread that first asks for the quotes. The columns must be valid,
  /// and not empty, and `times` must be those of times_of(). Any `numbers` replace their symbols.
  QuoteBatch(wire::QuoteColumns columns, const BatchTimes& times,
             std::shared_ptr<const std::vector<std::uint32_t>> numbers = {});

  /// Throws as unpack_quotes() does.
  static QuoteBatch unpack(std::string_view packed);
  static BatchTimes times_of(const wire::QuoteColumns& columns);

  bool empty() const { return contents_ == nullptr; }
  std::size_t size() const;
  /// Not for an empty batch.
  const BatchTimes& times() const;
  std::span<const Quote> quotes() const;

  std::size_t count_before(UnixNanos time) const;
  /// The time of the last quote that is usable.
  std::optional<UnixNanos> last_usable(std::uint32_t max_spread_e4) const;

 private:
  struct Contents;
  std::shared_ptr<Contents> contents_;
};

/// A record of quotes that need not be parsed again when it is committed.
struct UnpackedRecord {
  wire::Record record;  ///< Without `packed`.
  QuoteBatch quotes;
};

}  // namespace comove
