#include "sim/cluster/twin_audit.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <vector>

#include "base/error.hpp"

namespace comove::sim {
namespace {

/// For each quote of the source, how many quotes the log had before it.
using Positions = std::vector<std::size_t>;
constexpr std::size_t kNotStored = std::numeric_limits<std::size_t>::max();

Positions find_stored(const Source& source, const std::string& line, const Oracle& oracle,
                      Breaches& breaches) {
  std::map<SentQuote, std::size_t> places;
  for (const Source::Arrival& arrival : source.arrivals) {
    places.emplace(arrival.quote, places.size());
  }
  invariant(places.size() == source.arrivals.size(), "no two quotes of a source are equal");
  Positions positions(places.size(), kNotStored);
  for (std::size_t position = 0; position < oracle.quotes().size(); ++position) {
    if (oracle.quotes()[position].line != line) continue;
    const auto place = places.find(oracle.quotes()[position].quote);
    breaches.require(place != places.end(), "durable: {} has a quote that was never sent", line);
    if (place == places.end()) continue;
    breaches.require(std::exchange(positions[place->second], position) == kNotStored,
                     "durable: quote {} of {} is stored twice", place->second, line);
  }
  return positions;
}

void check_receipts(const TwinRun& run, const Positions& positions, Breaches& breaches) {
  for (std::uint64_t own = 1; own <= run.acked; ++own) {
    const std::size_t place = run.places[own - 1];
    const auto covers = [&](const auto& range) {
      return range.first() <= own && own <= range.last();
    };
    breaches.require(positions[place] != kNotStored || std::ranges::any_of(run.refusals, covers),
                     "durable: quote {} of {} is acknowledged but lost", place, run.line);
  }
}

/// How many runs have lost the quote unawares, and gone on beyond it.
auto count_passes(const History& history, const std::string& line, std::size_t place) {
  const auto& losses = history.sources.at(line).arrivals[place].losses;
  return std::ranges::count_if(history.twin_runs, [&](const TwinRun& run) {
    return run.line == line && losses.at(run.is_slow ? 1 : 0) == Loss::kUnnoticed &&
           !run.places.empty() && run.places.front() < place && place < run.places.back();
  });
}

/// The line knows of a quote that it lacks between two that it has. If that was lost unawares, it
/// needs regular numbers to tell, and a second twin that does not say the same. Every view's window
/// is at least as long as that of the settings.
void check_named(const wire::Result& result, const Oracle::Sealed& sealed, const History& history,
                 const std::string& line, const Positions& positions, Breaches& breaches) {
  const Source& source = history.sources.at(line);
  const bool sees_gaps = source.stride != 0 && source.paired_at < to_time(result.sealed_at_ns());
  const auto is_stored = [&](std::size_t position) { return position < sealed.stored; };
  const auto first = std::ranges::find_if(positions, is_stored);
  const auto end = std::find_if(positions.rbegin(), positions.rend(), is_stored).base();
  const UnixNanos until = to_version(result.version());
  const UnixNanos from = until - sealed.settings.window() * 1s;
  for (auto position = first; position < end; ++position) {
    const UnixNanos time = to_time(source.arrivals[position - positions.begin()].quote.time_ns);
    if (is_stored(*position) || time < from || time >= until) continue;
    const auto passes = count_passes(history, line, position - positions.begin());
    if (passes > (sees_gaps ? 1 : 0)) continue;
    return breaches.require(std::ranges::count(result.missing_lines(), line) > 0,
                            "faithful: {} in {} lacks quote {} of {}, and does not name it",
                            result.version(), result.view(), position - positions.begin(), line);
  }
}

}  // namespace

void audit_twins(const History& history, const std::string& line, const LogCopy& log,
                 const Oracle& oracle, Breaches& breaches) {
  const Source& source = history.sources.at(line);
  const Positions positions = find_stored(source, line, oracle, breaches);
  for (const TwinRun& run : history.twin_runs) {
    if (run.line == line) check_receipts(run, positions, breaches);
  }
  for (const wire::Result& result : log.results) {
    const auto sealed = oracle.sealed().find(result.version());
    if (sealed == oracle.sealed().end()) continue;
    check_named(result, sealed->second, history, line, positions, breaches);
  }
}

std::size_t acknowledged_until(const History& history, const std::string& line, bool is_slow) {
  std::size_t until = 0;
  for (const TwinRun& run : history.twin_runs) {
    if (run.line != line || run.is_slow != is_slow || run.acked == 0) continue;
    until = std::max(until, run.places[run.acked - 1] + 1);
  }
  return until;
}

}  // namespace comove::sim
