#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>

#include "farm/collector.hpp"
#include "runtime/metrics.hpp"

namespace comove {

/// One view's reports from the root relays, which wait here until the judge has a moment for them.
///
/// A report is on one graph, and helps with the next result, which is a later version's if that
/// graph came late. It is taken up only while the judge holds that same graph, which is the only
/// one that it can be checked against.
class Reports {
 public:
  /// Beyond this the oldest is dropped.
  static constexpr std::size_t kMaxWaiting = 64;

  explicit Reports(Metrics& metrics) : metrics_(metrics) {}

  /// Takes a report for any version. Throws Error if it is malformed.
  void add(const std::string& relay, const wire::Cliques& message);

  /// The next report on the graph held, whose searchers then count as heard. Each relay has one.
  std::optional<Tally> next();

  /// The searchers heard so far on the graph of `version`, if that is the one held.
  std::uint32_t heard_on(Version version) const { return version == held_ ? searchers_heard_ : 0; }

  /// The most searchers that have been heard on any one graph since the last call.
  std::uint32_t take_news();

  /// The judge leaves the graph held for that of `version`. Returns the searchers heard on it.
  std::uint32_t move_to(Version version);

 private:
  struct Report {
    std::string relay;
    Version version;
    Tally claims;
  };

  Metrics& metrics_;
  std::deque<Report> waiting_;
  Version held_;
  std::set<std::string> relays_heard_;
  std::uint32_t searchers_heard_ = 0;
  /// How many of those take_news() has seen, and what it has yet to give of earlier graphs.
  std::uint32_t told_ = 0;
  std::uint32_t earlier_news_ = 0;
};

}  // namespace comove
