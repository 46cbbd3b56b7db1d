#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "roles/gateway/ledger.hpp"

namespace comove {

/// The newest version that a line has passed, or 0.
Version passed_version(const wire::LineState& line, const wire::Settings& settings);

/// Decides when a window closes. One lives as long as one leadership, and all that it remembers
/// is when things happened: its decisions become records, so no other replica needs to agree.
class Sealer {
 public:
  /// How long a history line may make no progress before versions are sealed without it.
  static constexpr Duration kHistoryPatience = 5s;
  /// A line that has missed this many seals in a row is not waited for until it is back.
  static constexpr std::uint32_t kMissesTolerated = 2;
  /// An empty window that closed longer ago than this is sealed as part of a range.
  static constexpr Duration kLiveEmptyAge = 2s;
  /// A book with more prices than this is full, and lines that are ahead are held back.
  static constexpr std::size_t kMaxOpenPrices = 1 << 20;

  struct Seal {
    Version version;
    std::vector<std::string> missing_lines;
  };
  struct Decision {
    /// To be applied to the ledger before the next call.
    std::optional<Seal> seal;
    /// With no seal: when to ask again if the ledger has not changed by then.
    std::optional<Duration> wait;
  };

  explicit Sealer(Instant leading_since) : leading_since_(leading_since), afresh_(leading_since) {}

  /// Call it after each change to the ledger. `clock` is a lower bound on cluster time.
  Decision decide(const Ledger& ledger, Instant now, UnixNanos clock);

  /// The gateway itself held the lines up until `now`, so every wait starts again.
  void start_afresh(Instant now) { afresh_ = now; }

 private:
  /// From `at` on, some line had passed every version up to `version`, and so had the clock.
  struct Passage {
    Version version;
    Instant at;
  };
  struct Progress {
    std::uint64_t run = 0;
    std::uint64_t through = 0;
    std::int64_t reached_ns = 0;
    Instant at;
    bool back = false;  ///< It passed the last sealed version within max_wait, if after the seal.
  };

  Version observe_lines(const Ledger& ledger, Instant now);
  Instant first_passed(Version version, Version frontier, Instant now);
  Instant wait_until(const wire::LineState& line, const Ledger& ledger, Instant passed_at,
                     Instant closed_at) const;

  Instant leading_since_;
  Instant afresh_;
  Instant back_by_ = Instant::max();
  bool live_ = false;
  std::deque<Passage> passages_;
  std::map<std::string, Progress> progress_;
};

}  // namespace comove
