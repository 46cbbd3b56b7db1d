#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/quote.hpp"

namespace comove {

struct FeedOptions {
  std::string line = "default";
  /// The line starts with history at full speed. It says nothing by itself until go_live().
  bool history = false;
  /// The client is full when this many quotes are unacknowledged. Each takes about 12 bytes.
  std::size_t max_unacked = 4'000'000;
  /// A batch follows the last by this long, unless it is full or a window waits for it. So no quote
  /// waits longer for others to share its batch, and one that comes after a pause does not wait.
  Duration linger = 3ms;
  /// The run is refused unless the cluster has this line already.
  bool existing = false;
  /// The run fences any other and ends the line, in one step. It sends nothing.
  bool retires = false;
  /// History of which every version is to get a result. The cluster then takes the quotes only as
  /// fast as it computes those. It implies `history`.
  bool every_version = false;
  /// The caller stamps each quote from this machine's clock as it sends it, so the line may vouch
  /// for the time on that clock. A window then closes with its second, and not at the line's
  /// next quote. It is off because the vouching would be false for times that come from a source:
  /// never set it for those (journal/lasting-time.md).
  bool clock_stamped = false;
  /// Send times before May 1970 for the gateways to refuse one by one, and do not throw. It is for
  /// a source whose unit is certain, such as a file of daily bars that starts in the 1960s.
  bool any_time = false;
  /// If not empty, the producer shares the line with all others that give this name, such as the
  /// trading day. Twins call send_numbered(), and give each quote the same number, time and prices.
  std::string twin;
  /// The line has stored nothing, so if it has no cursor, that is not because it was dropped.
  bool new_line = false;
};

/// For the first quotes of a run that goes on from its stored cursor. Throws Error if there was
/// none, and a cursor that the cluster has dropped may have covered them.
void check_resumption(const FeedOptions& options, UnixNanos forgotten_until,
                      std::span<const Quote> quotes);

/// Throws Error if the time looks like a count of seconds, milliseconds or microseconds.
void check_time(const FeedOptions& options, UnixNanos time);

/// Throws Error unless the line is a twin's and `quotes` quotes have `numbers` that rise from
/// `last`, or it is not and they have none.
void check_numbers(const FeedOptions& options, std::uint64_t last, std::size_t quotes,
                   std::span<const std::uint64_t> numbers);

/// Throws Error unless a line that has numbered `symbols` symbols can send these.
void check_send(const FeedOptions& options, std::size_t symbols, std::span<const Quote> quotes,
                std::string_view cursor);

}  // namespace comove
