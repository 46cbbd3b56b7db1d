#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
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
  /// How long a quote may wait for others to share its batch.
  Duration linger = 2ms;
  /// The run is refused unless the cluster has this line already.
  bool existing = false;
  /// With that: it is not enough that the line is declared.
  bool owned = false;
  /// History of which every version is to get a result. The cluster then takes the quotes only as
  /// fast as it computes those. It implies `history`.
  bool every_version = false;
  /// The caller stamps each quote from this machine's clock as it sends it, so the line may vouch
  /// for the time on that clock. Never set it for times that come from a source.
  bool clock_stamped = false;
  /// Send times before May 1970 for the gateways to refuse one by one, and do not throw. It is for
  /// a source whose unit is certain, such as a file of daily bars that starts in the 1960s.
  bool any_time = false;
  /// If not empty, the producer shares the line with all others that give this name, such as the
  /// trading day. Twins call send_numbered(), and give each quote the same number, time and prices.
  std::string twin;
  /// What happens if a restore has voided the line's cursor. docs/protocol.md has the choices.
  enum class IfVoid : std::uint8_t { kRefuse, kAdmit, kForget };
  IfVoid if_void = IfVoid::kRefuse;
  /// As `clock_stamped`, but the caller stamps with the feed's now(), which is the cluster's time.
  bool cluster_stamped = false;
};

/// Where the quotes of one send lie in their source, whose places count from 1. The log then keeps
/// the places of those that it refuses beside the cursor, and tells the line's next run.
struct Placing {
  /// Of the first quote. The others follow it. A twin's numbers must be its places.
  std::uint64_t first = 0;
  /// The cursor stands for the places up to this one.
  std::uint64_t through = 0;
  /// The source is that of the stored cursor. Otherwise what that one owed is forgotten.
  bool continues = false;
  bool operator==(const Placing&) const = default;
};

/// Throws Error if the time looks like a count of seconds, milliseconds or microseconds.
void check_time(const FeedOptions& options, UnixNanos time);

/// Throws Error unless the line is a twin's and `quotes` quotes have `numbers` that rise from
/// `last`, or it is not and they have none.
void check_numbers(const FeedOptions& options, std::uint64_t last, std::size_t quotes,
                   std::span<const std::uint64_t> numbers);

/// Throws Error if there is a placing that has no cursor, or does not cover so many quotes.
void check_placing(const std::optional<Placing>& placing, std::size_t quotes,
                   std::string_view cursor);

/// Throws Error unless a line that has numbered `symbols` symbols can send these.
void check_send(const FeedOptions& options, std::size_t symbols, std::span<const Quote> quotes,
                std::string_view cursor);

}  // namespace comove
