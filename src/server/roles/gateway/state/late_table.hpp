#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "comove/record.pb.h"

namespace comove {

/// Late quotes that may change steps after the one that takes them in, so that those name them too.
///
/// Their moves count towards opening a closed market, which shifts the places that the rest of a
/// night takes in trading time. At a daily step they make a holiday a day with quotes, which ages
/// the prices that the next such day's returns start from.
class LateTable {
 public:
  /// Further lines are named only by the steps that take their quotes in.
  static constexpr std::size_t kMaxLines = 1024;

  LateTable() = default;
  explicit LateTable(const wire::LedgerState& state);
  void save(wire::LedgerState& state) const;

  /// For the leader: sets the step's `lingering`. Up to `few` instruments made no market before it.
  void mark(wire::Step& step, std::uint32_t few) const;
  /// Takes every step as it is logged, in order.
  void add(const wire::Step& step);

 private:
  void write(google::protobuf::RepeatedPtrField<wire::LineReport>& reports) const;

  std::map<std::string, std::uint64_t> quotes_;  ///< By line.
};

}  // namespace comove
