#include "roles/gateway/state/late_table.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {
namespace {

bool skips_holidays(const wire::Settings& settings) {
  return settings.skips_shut_days() && settings.step_s() == wire::kDailyStepS;
}

std::size_t count_movers(const wire::Step& step) {
  return step.returns_size() - std::ranges::count(step.returns(), 0) +
         step.unslotted_returns_size();
}

}  // namespace

LateTable::LateTable(const wire::LedgerState& state) {
  for (const wire::LineReport& line : state.lingering()) quotes_[line.name()] = line.late_quotes();
}

void LateTable::save(wire::LedgerState& state) const { write(*state.mutable_lingering()); }

void LateTable::write(google::protobuf::RepeatedPtrField<wire::LineReport>& reports) const {
  for (const auto& [name, quotes] : quotes_) {
    wire::LineReport& report = *reports.Add();
    report.set_name(name);
    report.set_late_quotes(quotes);
  }
}

/// A step in which a whole market moves takes its place whatever came before it.
void LateTable::mark(wire::Step& step, std::uint32_t few) const {
  if (quotes_.empty()) return;
  step.set_lingers_on(count_movers(step) <= (step.settings().trading_time() ? few : 0));
  if (step.lingers_on() || skips_holidays(step.settings())) write(*step.mutable_lingering());
}

void LateTable::add(const wire::Step& step) {
  if (!step.lingers_on()) quotes_.clear();
  if (!step.settings().trading_time() && !skips_holidays(step.settings())) return;
  for (const wire::LineReport& line : step.lines()) {
    const bool fits = quotes_.size() < kMaxLines || quotes_.contains(line.name());
    if (fits && line.late_quotes() > 0) quotes_[line.name()] += line.late_quotes();
  }
}

}  // namespace comove
