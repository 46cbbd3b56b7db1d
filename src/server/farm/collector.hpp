#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "groups/pool.hpp"
#include "round/graph_copy.hpp"
#include "runtime/env.hpp"

namespace comove {

/// What a round of reports brought.
struct Tally {
  /// Keeps a sum of counts off the wire from wrapping.
  static constexpr std::uint32_t kMaxSearchers = 1'000'000;

  /// What a report says, unchecked. Throws Error if it is malformed.
  static Tally claimed_by(const wire::Cliques& report);

  std::vector<Clique> cliques;
  std::uint32_t searchers = 0;
};

/// Gathers one view's reports for a relay, in one round for each version.
///
/// A round is due when all its reporters have been heard, or at its deadline. Reports that come
/// after the round has closed are dropped: their searchers carry what they found into the next.
class Collector {
 public:
  /// `on_due` is called at most once a round, and should close() it.
  Collector(Env& env, std::function<void()> on_due) : env_(env), on_due_(std::move(on_due)) {}

  /// Starts the round for `copy`, which must not change until close().
  void open(const GraphCopy& copy, const std::vector<std::string>& reporters, Instant deadline);
  bool is_open() const { return pool_.has_value(); }
  /// The cliques are checked against the graph, and bounded as a CliquePool is.
  Tally close();

  /// Takes a report for any version. Throws Error if it is malformed.
  void take(const std::string& name, const wire::Cliques& message);

  /// The reporter's link has closed.
  void forget(const std::string& name);

 private:
  /// How many of one reporter's reports are kept for rounds to come. The oldest go first.
  static constexpr std::size_t kMaxEarlyReports = 4;

  struct Report {
    Version version;
    Tally claims;
  };
  struct Reporter {
    std::deque<Report> early;
    /// Of the latest round.
    bool expected = false;
    bool heard = false;
    bool accused = false;
  };

  void hear(const std::string& name, Reporter& reporter, Report& report);
  void check_due();

  Env& env_;
  std::function<void()> on_due_;
  std::map<std::string, Reporter> reporters_;
  Version version_;
  std::optional<CliquePool> pool_;
  std::uint32_t searchers_ = 0;
  Handle timer_;
};

}  // namespace comove
