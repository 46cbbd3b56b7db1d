#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "generator/draws.hpp"
#include "sim/cluster/history.hpp"

namespace comove::sim {

using generator::up_to;

/// The simulated market has this many instruments, in four sectors.
inline constexpr int kInstruments = 40;

/// A quote of `instrument` that no other equals. A few are crossed or too wide to use.
SentQuote draw_quote(Random& random, int instrument, std::string symbol, UnixNanos time);

/// Two twins that each lose some packets, and now and then the same. The fast one mostly joins its
/// source at the present. The slow one goes on from a little before its own last receipt.
struct LossyTwins {
  /// The slow one is this far behind, until it catches up.
  Duration lag{};
  UnixNanos catches_up;
};

/// A feed line that carries the exchange's timestamps, and how its producer behaves.
struct RoughLine {
  struct Span {
    UnixNanos from;
    UnixNanos to;
  };

  /// The exchange's time of its first quotes.
  UnixNanos opens;
  /// If set, the source ends there, as a file does, and the producer then ends the line.
  std::optional<UnixNanos> closes;
  Duration lag{};
  /// The lag varies by up to this much more, which keeps the quotes in order.
  Duration jitter{};
  /// One quote in ten comes up to this much later still.
  Duration disorder{};
  /// The chance that an instrument quotes in a twentieth of a second.
  double activity = 0.15;
  /// Stamps are cut to a multiple of this, so that a symbol's quotes may tie.
  Duration stamp = 1ns;
  /// In these the source has no quotes.
  std::vector<Span> silences;
  /// Symbols are delisted for good, or halted for a while, and junk ones come in bursts.
  bool churns = false;
  /// Each run opens with `history`, and goes live when it has caught up.
  bool history = false;
  bool every_version = false;
  /// A second producer, on "producer-N-twin", carries the line too.
  bool has_twins = false;
  /// In place of those, on the same hosts.
  std::optional<LossyTwins> lossy_twins;
};

/// All that reaches the producer of line `number` of `lines`, for the exchange's times up to `end`.
Source make_source(Random& random, const RoughLine& line, int number, int lines, UnixNanos end);

}  // namespace comove::sim
