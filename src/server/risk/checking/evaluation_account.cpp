// The part of Evaluation that turns verdicts into states, alerts and notices.
#include <algorithm>
#include <utility>

#include "catalog/active_format.hpp"
#include "risk/checking/evaluation.hpp"
#include "risk/checking/outages.hpp"
#include "risk/checking/shard_of.hpp"
#include "wire/format.hpp"
#include "wire/versions.hpp"

namespace comove::risk {
namespace {

/// What it takes in memory, roughly.
std::size_t bytes_of(const Evaluation::Outcome& outcome) {
  std::size_t bytes = sizeof(outcome) + (outcome.state ? outcome.state->ByteSizeLong() : 0);
  for (const wire::Alert& alert : outcome.alerts) bytes += sizeof(alert) + alert.ByteSizeLong();
  return bytes;
}

/// Whether a rule that is interrupted for the reason `former` tells of this one too.
bool is_news(std::string_view former, const Reason& reason) {
  if (!reason.is_outage()) return former != reason.text;
  // The owner may have heard nothing so far, and a close excuses only its own versions.
  return reasons::may_be_close(former) && reasons::kind_of(former) != reason.kind;
}

}  // namespace

void Evaluation::account_for(const Subject& subject, Version version, Verdict verdict,
                             const std::string& before) {
  const auto& [id, rule, view, memory] = subject;
  wire::RuleState& state = memory.state;
  std::optional<Reason>& reason = verdict.not_checked_because;
  Verdict::Alerts& alerts = verdict.alerts;
  Version from = version;
  if (!reason || reason == reasons::kMarketClosed) {
    // A rule that is checked against prices that stand still may be blind too: their line may be
    // dead. But any other interruption ends first, as it would in an open market.
    const bool was_closed = state.reason() == reasons::kMarketClosed.text;
    const bool is_closed = was_closed
                               ? !view.is_lull || (view.closed_from && memory.steady_results == 0)
                               : !view.is_lull && state.interrupted_from() == 0;
    // A sender of release 0.8.0 would not know a usual close, and tell of it rule by rule.
    const bool may_tell = is_closed && active_format(sources_.catalog) >= wire::kFormat8;
    reason = may_tell ? std::optional{reasons::kMarketClosed} : std::nullopt;
    from = std::max(
        std::min(view.closed_from.value_or(version), view.thinness > 0 ? view.thin_from : version),
        to_version(state.version()) + step_);
  }
  if (reason) {
    interrupt(subject, *reason, from, alerts);
  } else if (state.interrupted_from() != 0 && count(version) >= state.interrupted_from() &&
             ++memory.steady_results >= kSteadyResults) {
    wire::Alert& end = alerts.emplace_back(alert_of(rule.terms, wire::Alert::RESUMED, version));
    end.set_since(state.interrupted_from());
    end.set_reason(state.reason());
    state.clear_interrupted_from();
    state.clear_reason();
  }
  const std::size_t recorded = state.begun() == count(version) ? state.begun_alerts() : 0;
  state.clear_begun();
  state.clear_begun_alerts();
  if (state.SerializeAsString() == before && (alerts.empty() || is_part(id))) {
    if (!alerts.empty()) add({id, std::nullopt, std::move(alerts)});
    return;
  }
  state.set_version(count(version));
  Outcome piece{id};
  std::size_t bytes = 0;
  for (std::size_t at = recorded; at < alerts.size(); ++at) {
    if (bytes >= kOutcomeBytes) {
      // Whoever goes on from this state finds the same alerts again.
      piece.state.emplace().ParseFromString(before);
      piece.state->set_begun(count(version));
      piece.state->set_begun_alerts(at);
      add(std::exchange(piece, {id}));
      bytes = 0;
    }
    bytes += alerts[at].ByteSizeLong();
    piece.alerts.push_back(std::move(alerts[at]));
  }
  piece.state = state;
  add(std::move(piece));
}

void Evaluation::interrupt(const Subject& subject, const Reason& reason, Version from,
                           Verdict::Alerts& alerts) const {
  const auto& [id, rule, view, memory] = subject;
  wire::RuleState& state = memory.state;
  memory.steady_results = 0;
  from = std::max(from, wire::floor_version(rule.after, step_) + step_);
  const auto tell = [&](Version version) {
    alerts.push_back(alert_of(subject.rule.terms, wire::Alert::INTERRUPTED, version));
    alerts.back().set_reason(std::string{reason.text});
  };
  if (is_part(id) && reason.extent != Reason::Extent::kBook) {
    // The rule itself meets the same in its own shard.
    if (reason.extent == Reason::Extent::kRule) return;
    // Thousands of states would say the same. The outage lasts while this is told again.
    memory.missed_for = reason.text;
    if (view.told_of.emplace(rule_in(id)).second) tell(from);
    return;
  }
  if (state.interrupted_from() != 0 && !is_news(state.reason(), reason)) return;
  if (state.interrupted_from() == 0 || reason.is_outage()) state.set_interrupted_from(count(from));
  state.set_reason(std::string{reason.text});
  if (reason.kind == Reason::Kind::kLoss) state.clear_causes();
  tell(to_version(state.interrupted_from()));
}

void Evaluation::miss(const Subject& subject, const Reason& reason) {
  Outcome outcome{subject.id};
  interrupt(subject, reason, wire::floor_version(subject.covered(), step_) + step_, outcome.alerts);
  if (outcome.alerts.empty()) return;
  if (!is_part(subject.id)) outcome.state = subject.memory.state;
  add(std::move(outcome));
}

void Evaluation::add(Outcome outcome) {
  waiting_bytes_ += bytes_of(outcomes_.emplace_back(std::move(outcome)));
}

void Evaluation::drop_outcomes(std::size_t count) {
  for (; count > 0; --count, outcomes_.pop_front()) waiting_bytes_ -= bytes_of(outcomes_.front());
}

void Evaluation::count_stopped(std::map<std::string_view, std::size_t>& by_reason) const {
  std::map<std::string_view, bool> excused;
  for (const auto& [id, view] : views_) {
    const auto rules = rules_.find(id);
    for (const auto& [name, memory] : view.memories) {
      const std::string_view reason =
          memory.state.interrupted_from() != 0 ? memory.state.reason() : memory.missed_for;
      if (reason.empty() || rules == rules_.end()) continue;
      const auto rule = rules->second.find(name);
      if (rule == rules->second.end()) continue;
      const std::string& owner = rule->second.terms.owner();
      const auto [known, is_new] = excused.try_emplace(owner);
      if (is_new) known->second = is_excused(owner, sources_.catalog);
      if (!reasons::may_be_close(reason) || !known->second) ++by_reason[reason];
    }
  }
}

}  // namespace comove::risk
