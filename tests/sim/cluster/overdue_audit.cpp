#include "sim/cluster/overdue_audit.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <string>

namespace comove::sim {
namespace {

/// A line that quotes this often is overdue once it pauses for longer.
constexpr Duration kLongestGap = 1500ms;
/// A line's gap is an average. It is surely below the limit after this long with none over
/// kShortGap, in this many batches.
constexpr Duration kSteadyFor = 10s;
constexpr Duration kShortGap = 500ms;
constexpr int kSteadyBatches = 8;
/// A quote that is further ahead may be a leap, until others have gone on from it for kLongestGap.
constexpr Duration kCaution = 250ms;

/// What the log has of a line's present run.
struct Pace {
  void add(UnixNanos time) {
    if (time > newest + kShortGap) {
      steady_since = time;
      batches = 0;
    }
    // It bears out the earlier leap, but is a leap of its own.
    if (leap && time > newest + kLongestGap) {
      believed = std::max(believed, newest);
      leap = time;
    }
    newest = std::max(newest, time);
    has_quoted = true;
    if (time <= believed + kCaution || (leap && time >= *leap + kLongestGap)) {
      believed = std::max(believed, time);
      leap.reset();
    } else if (!leap) {
      leap = time;
    }
  }

  bool may_be_overdue(Version version) const {
    return has_quoted && !ended && std::max(believed, vouched) < version &&
           (newest != UnixNanos{} || earlier < version);
  }

  bool has_paused_before(Version version) const {
    return batches >= kSteadyBatches && newest >= steady_since + kSteadyFor &&
           newest + kLongestGap < version && may_be_overdue(version);
  }

  UnixNanos newest;
  UnixNanos believed;
  std::optional<UnixNanos> leap;
  UnixNanos vouched;
  UnixNanos steady_since;
  int batches = 0;
  bool ended = false;
  bool has_quoted = false;  ///< In any run.
  UnixNanos earlier;        ///< How far the runs before this one came.
};

using Paces = std::map<std::string, Pace>;

/// By version, how the lines stood at its seal.
std::map<std::int64_t, Paces> paces_at_seals(const LogCopy& log, const Oracle& oracle) {
  std::map<std::int64_t, Paces> at_seals;
  Paces paces;
  auto stored = oracle.quotes().begin();
  for (std::size_t position = 0; position < log.records.size(); ++position) {
    const wire::Record& record = log.records[position];
    if (record.has_seal()) at_seals[record.seal().version()] = paces;
    if (record.has_run()) {
      Pace& pace = paces[record.run().line()];
      pace = {.has_quoted = pace.has_quoted,
              .earlier = std::max({pace.earlier, pace.believed, pace.vouched})};
    }
    if (!record.has_quotes()) continue;
    Pace& pace = paces[record.quotes().line()];
    const UnixNanos before = pace.newest;
    for (; stored != oracle.quotes().end() && stored->record == position; ++stored) {
      pace.add(to_time(stored->quote.time_ns));
    }
    pace.batches += pace.newest > before ? 1 : 0;
    pace.vouched = std::max(pace.vouched, to_time(record.quotes().heartbeat_ns()));
    pace.ended = record.quotes().ends();
  }
  return at_seals;
}

}  // namespace

void audit_overdue_lines(const LogCopy& log, const Oracle& oracle, Breaches& breaches) {
  std::map<std::int64_t, Paces> at_seals = paces_at_seals(log, oracle);
  for (const wire::Result& result : log.results) {
    const Version version = to_version(result.version());
    for (const wire::LineReport& line : result.lines()) {
      const Pace& pace = at_seals[result.version()][line.name()];
      if (line.overdue()) {
        breaches.require(pace.may_be_overdue(version) && !line.silent(),
                         "faithful: {} calls {} overdue, which it was not", result.version(),
                         line.name());
      } else if (!line.silent() && std::ranges::count(result.missing_lines(), line.name()) == 0) {
        breaches.require(!pace.has_paused_before(version),
                         "faithful: {} does not say that {} is overdue", result.version(),
                         line.name());
      }
    }
  }
}

}  // namespace comove::sim
