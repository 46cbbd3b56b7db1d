#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "comove/result.pb.h"
#include "comove/spells.pb.h"
#include "history/range.hpp"
#include "history/volumes.hpp"

namespace comove::history {

/// Symbols, of which `at_least` are to be in one group. That is more than half of them, and groups
/// do not overlap, so no result has two such groups.
struct Company {
  std::vector<std::string> symbols;
  std::size_t at_least = symbols.size();
};

/// Results in a row, in each of which the group had a company.
struct Spell {
  std::uint64_t group = 0;
  Version from;
  Version to;
  bool operator==(const Spell&) const = default;
};

/// A company's spells in one period, in order.
struct Shared {
  /// The period's first and last results, or 0.
  Version first;
  Version last;
  std::vector<Spell> spells;
};

/// Each symbol's stays in groups, over some of a view's results.
class Period {
 public:
  /// Only their stays are wanted, unless there are none.
  using Symbols = std::span<const std::string>;

  /// From those parts of an encoded one that it needs. Empty if they are damaged or have another
  /// seed. Blocks.
  static std::optional<Period> read(const Volumes::Reader& read, std::string_view seed,
                                    Symbols symbols);
  /// Throws Error if it is malformed.
  static Period of(const wire::SpellPeriod& sent);

  /// Takes them in order.
  void add(const wire::Result& result);
  Shared find(const Company& company) const;
  /// Adds its results to those of later periods, the newest first.
  void add_runs(std::vector<Run>& runs, std::chrono::seconds step) const;
  std::string encode(std::string_view seed) const;
  void describe(wire::SpellPeriod& sent, Symbols symbols) const;

 private:
  using Strides = google::protobuf::RepeatedField<std::int64_t>;

  void put_strides(Strides& strides) const;
  void take_strides(const Strides& strides);
  void take_stays(const wire::SpellShard& shard, Symbols symbols);

  std::vector<Version> versions_;
  /// As a SpellShard has them.
  absl::flat_hash_map<std::string, std::vector<std::uint64_t>> stays_;
};

/// Puts together what periods have of a range. It takes each that has results, the newest first.
class SpellList {
 public:
  void add_earlier(const Shared& period, Version from, Version to);
  /// The newest first. The last may go on in an earlier period.
  const std::vector<Spell>& spells() const { return spells_; }

 private:
  Version oldest_result_;
  std::vector<Spell> spells_;
};

}  // namespace comove::history
