// What steps say of the instruments that have had no usable quote in the last max_gap steps.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "comove/step.pb.h"

namespace comove::wire {

inline bool is_quiet(const Step& step, std::size_t slot) {
  const std::string& bits = step.quiet();
  return slot / 8 < bits.size() && (bits[slot / 8] >> slot % 8 & 1) != 0;
}

/// Moves on by one step which instruments without a slot are known to be quiet. The caller has
/// cleared the flags of those that moved in it. `find` gives a symbol's place in `flags`, if it has
/// one, and `max_gap` is that of the step before.
///
/// Where a step does not say, or allows a longer silence than the last did, any may have been
/// quoted in time. None is then called quiet, until a step says so again.
void follow_quiet_turns(const Step& step, std::uint32_t max_gap, std::vector<bool>& flags,
                        const auto& find) {
  if (!step.has_quiet_turns() || step.settings().max_gap() > max_gap) {
    flags.assign(flags.size(), step.no_quotes());
  }
  const auto mark = [&](const auto& names, bool is_quiet) {
    for (const std::string& name : names) {
      if (const auto place = find(name)) flags[*place] = is_quiet;
    }
  };
  mark(step.quiet_turns().woke(), false);
  mark(step.quiet_turns().fell(), true);
}

}  // namespace comove::wire
