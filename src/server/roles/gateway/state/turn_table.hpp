#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "comove/record.pb.h"

namespace comove {

/// The results that the log is owed: those of the steps that are `in_turn`, in each view that has
/// been in force since. The leader takes no result that jumps over one.
class TurnTable {
 public:
  TurnTable() = default;
  explicit TurnTable(const wire::LedgerState& state);
  void save(wire::LedgerState& state) const;

  /// These take every step, result and change of the settings, in order.
  void add(const wire::Step& step);
  void add(const wire::Result& result);
  void add(const wire::Settings& settings);

  /// The oldest version that the view owes a result for, or the greatest if there is none.
  Version next(std::string_view view) const;

  /// How many results the slowest view owes.
  int most_owed() const;

 private:
  /// The oldest first. A view that owes none has no entry.
  std::map<std::string, std::deque<Version>, std::less<>> owed_;
};

}  // namespace comove
