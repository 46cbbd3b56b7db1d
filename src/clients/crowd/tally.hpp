#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/histogram.hpp"
#include "base/time.hpp"
#include "screen/message.hpp"

namespace comove::crowd {

/// The versions that are measured, both ends included.
struct Span {
  Version first;
  Version last;
  std::chrono::seconds step{1};

  std::int64_t versions() const { return last < first ? 0 : (last - first) / step + 1; }
};

/// What some screens received in a span. A version that a screen did not get as a result, for
/// whatever reason, counts as infinitely late.
class Tally {
 public:
  explicit Tally(Span span) : span_(span) {}

  /// Counts a message that a screen showed at cluster time `arrival`.
  void add_shown(const screen::Message& message, UnixNanos arrival);
  /// Counts how long after the first of all screens another one got a result.
  void add_spread(Version version, Duration after_first);
  /// Compares a result's groups with all others of its version.
  void add_groups(Version version, std::uint64_t hash);
  /// Counts the length of a result as it was sent.
  void add_bytes(Version version, std::size_t bytes);
  /// Takes the stage times of a result or a graph. One screen's messages are enough.
  void add_stages(const screen::Message& message, UnixNanos arrival);
  /// Counts the end of any connection or attempt.
  void add_closed() { ++closed_; }
  /// Counts the end of a connection that had brought a message.
  void add_disconnect() { ++disconnects_; }
  /// Counts a connection that went to another publisher because it was asked to.
  void add_move() { ++moves_; }
  /// Counts how long a screen was without one of its links, at its start or after a disconnect.
  void add_link(Duration wait) { link_waits_.add(to_millis(wait)); }
  /// The same for a time without any link.
  void add_outage(Duration wait) { longest_outage_ = std::max(longest_outage_, wait); }
  /// `other` is of the same view.
  void merge(const Tally& other);
  /// Adds all that the `screens` of another view have received.
  void add_view(const std::string& name, Tally other, std::uint64_t screens);

  std::uint64_t results() const { return latency_.samples(); }

  /// `clock_error` is how far the arrival times may be off.
  std::string to_json(std::uint64_t screens, Duration clock_error) const;
  std::string to_text(std::uint64_t screens, Duration clock_error) const;

 private:
  static constexpr std::array<const char*, 6> kStages{"sealed", "chosen", "decided",
                                                      "graph",  "whole",  "arrived"};

  bool measures(Version version) const { return span_.first <= version && version <= span_.last; }
  std::uint64_t disagreements() const;
  /// Milliseconds from its close until the result was decided, if it says.
  std::optional<double> decided_ms(const screen::Message& result);

  Span span_;
  /// From the close to a version's groups, and to its whole result.
  Histogram latency_;
  Histogram whole_latency_;
  Histogram link_waits_;
  Duration longest_outage_{};
  /// The part of the first after the result was decided.
  Histogram delivery_;
  Histogram spread_;
  std::map<Version, std::optional<double>> decided_ms_;
  std::array<Histogram, kStages.size()> stages_;
  std::map<Version, std::set<std::uint64_t>> hashes_;
  /// Of the views that were added.
  std::uint64_t views_ = 0;
  std::uint64_t disagreements_ = 0;
  std::string slowest_view_;
  double slowest_p99_ms_ = 0;
  std::uint64_t messages_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t late_ = 0;
  std::uint64_t skipped_ = 0;
  std::uint64_t stale_ = 0;
  std::uint64_t graphs_missing_ = 0;
  std::uint64_t closed_ = 0;
  std::uint64_t disconnects_ = 0;
  std::uint64_t moves_ = 0;
};

}  // namespace comove::crowd
