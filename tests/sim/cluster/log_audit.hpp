#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "sim/cluster/breaches.hpp"
#include "sim/cluster/history.hpp"
#include "sim/cluster/list_audit.hpp"
#include "sim/cluster/oracle.hpp"

namespace comove::sim {

/// Judges what one copy of the log holds, and says what screens should have been told about it.
class LogAudit {
 public:
  explicit LogAudit(const LogCopy& log);

  /// The promises that need no screen: durable, replayable, true and faithful.
  void check(const History& history, Breaches& breaches) const;

  /// Null if the version has no result.
  const wire::Result* result(const std::string& view, std::int64_t version) const;

  /// How many results of the view there are from `from` on that were decided by `time`.
  std::int64_t results_from(const std::string& view, std::int64_t from, UnixNanos time) const;

  /// Whether the view was removed by `time`, after it had had a result at `version` or later.
  bool has_removed(const std::string& view, std::int64_t version, UnixNanos time) const;

  /// Whether `reason` is why a screen of the view gets no result for the version, however well it
  /// reads: "no quotes", "no graph", "pipeline behind" or "view not in force".
  bool explains(std::string_view reason, const std::string& view, std::int64_t version) const;

  /// Whether no line has brought a usable quote for more than `max_gap` steps.
  bool is_dead(std::int64_t version) const;

 private:
  void check_runs(const History& history, Breaches& breaches) const;
  void check_sources(const History& history, Breaches& breaches) const;
  void check_returns(Breaches& breaches) const;
  void check_result(const wire::Result& result, Breaches& breaches) const;
  void check_faithful(const wire::Result& result, const wire::View& view, Breaches& breaches) const;

  const LogCopy& log_;
  Oracle oracle_;
  ListResults lists_;
  Lives lives_;
  std::map<std::pair<std::string, std::int64_t>, const wire::Result*> results_;
};

}  // namespace comove::sim
