#include "roles/gateway/sealing/backfill_pace.hpp"

#include <algorithm>

#include "roles/gateway/state/line_timing.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

Asked asked_by(const wire::LineState& line, const wire::Settings& settings, Version version) {
  // What a site has asked for outlasts the runs of its line, which come and go with its activity.
  if (line.has_site()) {
    if (count(version) > line.site().paced_until()) return Asked::kNo;
    return line.site().paced_live() ? Asked::kLive : Asked::kHistory;
  }
  if (!line.history() || !line.every_version() || reached_version(line, settings) < version) {
    return Asked::kNo;
  }
  return line.timing().live() ? Asked::kLive : Asked::kHistory;
}

}  // namespace

Asked asked_for(const Ledger& ledger, Version version) {
  if (version <= ledger.lines().left_paced()) return Asked::kHistory;
  Asked asked = Asked::kNo;
  for (const auto& [name, line] : ledger.lines()) {
    asked = std::max(asked, asked_by(line, ledger.settings(), version));
  }
  return asked;
}

Turn turn_of(const Ledger& ledger, Version version, bool is_timely) {
  const int owed = ledger.turns().most_owed();
  const Asked asked = asked_for(ledger, version);
  // Nodes skip ahead to a step that is not in turn, so it waits until no result is owed.
  if (asked == Asked::kNo) return owed == 0 ? Turn::kUnpaced : Turn::kWait;
  if (asked == Asked::kLive && is_timely && owed == 0) return Turn::kUnpaced;
  return owed < wire::kMaxInTurnAhead ? Turn::kInTurn : Turn::kWait;
}

}  // namespace comove
