#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "roles/gateway/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Turns a producer's batch into the quotes that the leader logs: it refuses those that cannot be
/// stored, and translates the connection's symbol numbers into the log's.
class Intake {
 public:
  /// One connection's symbols, and their numbers in the log once they have one.
  struct Symbols {
    std::vector<std::string> names;
    std::vector<std::optional<SymbolId>> logged_as;
  };

  Intake(Metrics& metrics, const Cluster& cluster, Ledger& ledger)
      : metrics_(metrics), cluster_(cluster), ledger_(ledger) {}

  /// Adds the batch's new symbols to `symbols`, and puts its quotes in `quotes`. Throws Error if
  /// the batch is malformed.
  static void unpack(Symbols& symbols, const wire::Batch& batch, std::vector<Quote>& quotes);

  /// Drops the quotes that are refused, and gives the rest the log's symbol numbers. `first` is the
  /// number of the first quote. Fills in the record's new symbols, refusals and `reached_ns`.
  void sift(Symbols& symbols, std::uint64_t first, UnixNanos clock, std::vector<Quote>& quotes,
            wire::QuotesRecord& record);

 private:
  Metrics& metrics_;
  const Cluster& cluster_;
  Ledger& ledger_;
};

}  // namespace comove
