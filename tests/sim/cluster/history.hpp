#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "comove/record.pb.h"

namespace comove::sim {

struct SentQuote {
  std::int64_t time_ns = 0;
  std::string symbol;
  std::int64_t bid = 0;
  std::int64_t ask = 0;
  auto operator<=>(const SentQuote&) const = default;
};

/// One run of a producer. quotes[i] has the number i + 1.
struct Run {
  std::string line;
  std::vector<SentQuote> quotes;
  std::uint64_t acked = 0;
  std::vector<wire::RefusedQuotes> refusals;
};

/// A JSON message, and the true time at which it was written or shown.
struct Sighting {
  UnixNanos at;
  std::string text;
  /// The newest version that the publisher had when it wrote this.
  Version newest;
};

/// The messages of one connection at its publisher, or of one screen over all its connections.
struct Stream {
  std::string view;
  std::vector<Sighting> messages;
};

/// What clients did and saw in one simulation. The promises are judged on this alone.
struct History {
  std::map<std::uint64_t, Run> runs;
  std::map<std::uint64_t, Stream> written;
  std::map<std::string, Stream> shown;
  /// Answers to /v1/latest.
  std::vector<Sighting> polled;
  /// Read back at the end: the whole log, and each result by looking up its version.
  std::vector<wire::Record> log;
  std::vector<wire::Result> looked_up;
  UnixNanos ended_at;
};

}  // namespace comove::sim
