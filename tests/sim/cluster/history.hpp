#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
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

/// One run of a twin that loses quotes. Its own quote i + 1 is at places[i] in the Source.
struct TwinRun {
  std::string line;
  bool is_slow = false;
  std::vector<std::size_t> places;
  std::uint64_t acked = 0;
  UnixNanos acked_at;
  std::vector<wire::RefusedQuotes> refusals;
  std::string error;
};

enum class Loss : std::uint8_t { kNone, kNoticed, kUnnoticed };

/// What reaches a line's producer from outside, whether or not the producer is running. Its runs
/// resume from their cursors, so the log must hold the start of it with no gap and no repeat.
/// That does not hold if it is lossy.
struct Source {
  struct Arrival {
    UnixNanos at;
    SentQuote quote;
    std::array<Loss, 2> losses{};  ///< On the way to the fast twin, and to the slow one.
  };

  std::vector<Arrival> arrivals;
  bool is_lossy = false;
  /// If not 0, each number is this much beyond the last, and the twins never both lose one
  /// unawares. Every loss then leaves a gap that is unlike the source's own.
  std::uint64_t stride = 0;
  /// When the log first acknowledged one twin's new quotes while the other was running too.
  UnixNanos paired_at = UnixNanos::max();
  /// How many of them the present log has acknowledged.
  std::size_t acked = 0;
  /// Where the operator has a producer go on whose cursor the log has cleared.
  std::optional<std::size_t> resumes_at;
};

/// The log as a client reads it back: all records, and each result by looking up its version.
/// Those include the results that lack their graph.
struct LogCopy {
  std::vector<wire::Record> records;
  std::vector<wire::Result> results;
  /// What each Source had had acknowledged before the copy was made.
  std::map<std::string, std::size_t> acked;
  UnixNanos read_at;
  /// How many positions of the log hold no record.
  std::int64_t blanks = 0;
};

/// A JSON message, and the true time at which it was written or shown.
struct Sighting {
  UnixNanos at;
  std::string text;
  /// The newest version that the publisher had in this form when it wrote this.
  Version newest;
};

/// Screens tell a list view by its name, where the API would ask the catalog.
inline bool is_list_view(const std::string& view) { return view.starts_with("list-"); }

/// The messages of one connection at its publisher, or of one screen over all its connections.
struct Stream {
  std::string view;
  std::vector<Sighting> messages;
  bool groups_first = false;
};

/// What clients did and saw in one simulation. The promises are judged on this alone.
struct History {
  std::map<std::uint64_t, Run> runs;
  std::deque<TwinRun> twin_runs;
  /// By line.
  std::map<std::string, Source> sources;
  std::map<std::uint64_t, Stream> written;
  std::map<std::string, Stream> shown;
  /// Answers to /v1/latest.
  std::vector<Sighting> polled;
  /// One from just before each time that the log was made to lose its tail, and one from the end.
  std::vector<LogCopy> logs;
  UnixNanos ended_at;
};

}  // namespace comove::sim
