#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "market/twin_ranks.hpp"

namespace comove {

/// Writes the rows of a log's quotes so that a file breaks their ties as the log did. That is the
/// log's order, but a twin's fill goes ahead of a quote that outranks it. So from the first record
/// of twins on, the newest rows are held back.
class TieOrder {
 public:
  using Write = std::function<void(std::string_view)>;

  /// `settings` hold until a record has others. At least half of `held_bytes` is held back.
  TieOrder(wire::Settings settings, Write write, std::size_t held_bytes = 128 << 20)
      : settings_(std::move(settings)), write_(std::move(write)), max_bytes_(held_bytes) {}

  /// Takes every record in order, with one row for each of its quotes.
  void take(const wire::Record& record, std::span<const Quote> quotes, std::string_view text,
            std::span<const std::size_t> row_ends);
  void finish() { release(0); }

  /// Whether a fill came after rows of its time had been written, and so may follow its tie.
  bool is_in_doubt() const { return is_in_doubt_; }

 private:
  struct Held {
    UnixNanos reached;  ///< The greatest time of a twin's quote, here or earlier.
    std::string text;
  };

  void note_times(const wire::QuotesRecord& batch, std::span<const Quote> quotes);
  void release(std::size_t kept_bytes);

  wire::Settings settings_;
  Write write_;
  std::size_t max_bytes_;
  TwinRanks ranks_;
  std::deque<Held> held_;
  std::size_t bytes_ = 0;
  UnixNanos reached_;
  UnixNanos written_;  ///< As `reached`, of the last that was released.
  Version sealed_;
  std::map<std::uint64_t, std::uint64_t> through_;  ///< By source.
  bool is_in_doubt_ = false;
};

}  // namespace comove
