#include "events/lineage.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::events {

Lineage Lineage::of(const wire::Result& result) {
  Lineage lineage{to_version(result.version()), to_version(result.follows())};
  for (const wire::Gap& gap : result.gaps()) {
    (gap.absent_view().empty() ? lineage.silences : lineage.absences)
        .push_back({to_version(gap.after()), to_version(gap.until())});
    if (gap.lost()) lineage.losses.push_back({to_version(gap.after()), to_version(gap.until())});
  }
  if (lineage.silences.empty() && result.empty_until() != 0) {
    lineage.silences.push_back(
        {to_version(result.empty_after()), to_version(result.empty_until())});
  }
  lineage.whole_before = to_version(result.whole_before());
  lineage.forgotten_until = to_version(result.forgotten_until());
  return lineage;
}

Gap Lineage::gap_from(Version from, std::chrono::seconds step) const {
  invariant(from < version, "a gap lies before the result that explains it");
  // Version 0 stands for none, and goes with those after it.
  const Version start = std::max(from, Version{1s});
  // A silence can reach back beyond the result before, if that had no quotes either.
  const bool is_earlier = start <= follows;
  Version to = is_earlier ? follows : std::max(from, version - step);
  // An absence is looked for first, because it holds whether or not there were quotes.
  for (const auto& [runs, cause] : {std::pair{&absences, Gap::Cause::kViewAbsent},
                                    {&losses, Gap::Cause::kNotKept},
                                    {&silences, Gap::Cause::kNoQuotes}}) {
    for (const Run& run : *runs) {
      if (run.after < start && start <= run.until) return {from, std::min(to, run.until), cause};
      if (start <= run.after) to = std::min(to, run.after);
    }
  }
  if (!is_earlier && start <= forgotten_until) {
    return {from, std::min(to, forgotten_until), Gap::Cause::kForgotten};
  }
  return {from, to, is_earlier ? Gap::Cause::kNotKept : Gap::Cause::kJumpedOver};
}

void Lineage::absorb(const Lineage& silent, std::chrono::seconds step) {
  invariant(follows == silent.version, "only the result just before can be absorbed");
  follows = silent.follows;
  forgotten_until = std::max(forgotten_until, silent.forgotten_until);
  absences.insert(absences.begin(), silent.absences.begin(), silent.absences.end());
  losses.insert(losses.begin(), silent.losses.begin(), silent.losses.end());
  const std::vector<Run> later = std::exchange(silences, silent.silences);
  const auto append = [this](const Run& run) {
    if (!silences.empty() && silences.back().until >= run.after) {
      silences.back().until = std::max(silences.back().until, run.until);
    } else {
      silences.push_back(run);
    }
  };
  append({silent.version - step, silent.version});
  std::ranges::for_each(later, append);
}

}  // namespace comove::events
