#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "generator/generator.hpp"

namespace comove::generator {

/// One line's quotes in the order in which they reach its producer, by the profile's Delivery.
class Courier {
 public:
  struct Packet {
    /// When the producer gets it, on the wall clock. Each packet's is later than the last's.
    UnixNanos arrives;
    std::vector<Quote> quotes;
  };

  /// Carries the part that `options` names.
  explicit Courier(const Options& options);

  /// Nothing at the end.
  std::optional<Packet> next();

  /// The symbols that the quotes so far refer to, by number.
  std::span<const std::string> symbols() const { return source_.symbols(); }

 private:
  /// Puts the source's next block on its way. Returns false if there is none.
  bool dispatch();

  Generator source_;
  Delivery delivery_;
  Duration lag_;
  Version live_from_;
  Random random_;
  /// The jitter in force, and the exchange's time at which it is drawn again.
  Duration jitter_{};
  UnixNanos jitter_until_;
  /// The arrival of the newest quote that kept its order. No later quote can arrive before it.
  UnixNanos in_order_;
  std::map<UnixNanos, std::vector<Quote>> on_the_way_;
};

}  // namespace comove::generator
