#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Turns a producer's batch into the quotes that the leader logs: it refuses those that cannot be
/// stored, and translates the connection's symbol numbers into the log's.
class Intake {
 public:
  /// One connection's symbols, and their numbers in the log once they have one.
  struct Symbols {
    std::vector<std::string> names;
    SymbolMap logged_as;
  };

  Intake(Metrics& metrics, const Cluster& cluster, Ledger& ledger)
      : metrics_(metrics), cluster_(cluster), ledger_(ledger) {}

  /// Changes `symbols` as the batch says. Throws Error for an invalid symbol, or too many.
  static void learn_symbols(Symbols& symbols, const wire::Batch& batch);

  /// The short way, which decodes nothing, for columns that are well-formed and have no quote to
  /// refuse and no symbol that is new to `symbols`. It moves from them.
  /// Otherwise it leaves them as they are, and returns an empty batch.
  QuoteBatch admit_whole(Symbols& symbols, UnixNanos clock, wire::QuoteColumns& columns) const;

  /// Drops the quotes that are refused, and gives the rest the log's symbol numbers. `first` is the
  /// number of the first quote. Fills in the record's new symbols, refusals and `reached_ns`. The
  /// refusals are exact for twins, and if the record has places.
  void sift(Symbols& symbols, std::uint64_t first, UnixNanos clock, std::vector<Quote>& quotes,
            wire::QuotesRecord& record);

  /// Bounds the ranges that sift() has left in a record.
  static void join_surplus_refusals(wire::QuotesRecord& record);

  /// How many slots the machines hold under the settings in force.
  std::uint32_t slot_limit();

 private:
  bool define(Symbols& symbols, const Quote& quote, wire::QuotesRecord& record);

  Metrics& metrics_;
  const Cluster& cluster_;
  Ledger& ledger_;
  /// As of that serial of the settings. It is slow to work out for many machines.
  std::uint32_t slot_limit_ = 0;
  std::optional<std::uint64_t> slot_limit_serial_;
};

}  // namespace comove
