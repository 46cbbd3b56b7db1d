#include "risk/evaluation.hpp"

#include <algorithm>
#include <utility>

#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::risk {
namespace {

/// A result takes far longer only while its books' series are being built.
constexpr int kSlicesOfAResult = 3;

/// The newest version before the result's that had quotes, as far as it is after `last`.
Version newest_missed(const wire::Result& result, Version last, std::chrono::seconds step) {
  const auto lineage = events::Lineage::of(result);
  Version missed = lineage.follows;
  for (Version from = std::max(last, missed) + step; from < lineage.version;) {
    const events::Gap gap = lineage.gap_from(from, step);
    if (gap.cause != events::Gap::Cause::kNoQuotes) missed = gap.to;
    from = gap.to + step;
  }
  return missed;
}

}  // namespace

Version Evaluation::Subject::covered() const {
  return std::max({view.last, rule.after, to_version(memory.state.version())});
}

Evaluation::View& Evaluation::view_of(const std::string& id) {
  const auto found = views_.find(id);
  return found != views_.end() ? found->second : views_[id] = {start_, env_.now()};
}

Evaluation::Subject Evaluation::subject_of(View& view,
                                           const Rules::OfView::value_type& rule) const {
  Memory& memory = view.memories[rule.first];
  if (memory.state.rule() != rule.second.revision) {
    memory = {value_in<wire::RuleState>(sources_.catalog.find(kRuleStatePrefix + rule.first))};
    if (memory.state.rule() != rule.second.revision) memory.state.Clear();
    memory.state.set_rule(rule.second.revision);
  }
  return {rule.first, rule.second, view, memory};
}

bool Evaluation::advance(Version sealed, Duration slice) {
  const Instant pause_at = env_.now() + slice;
  for (const auto& [id, rules] : sources_.rules.by_view()) {
    View& view = view_of(id);
    for (const LiveMarket::Arrival& arrival : sources_.market.results(id)) {
      const Version version = to_version(arrival.result.version());
      if (version <= view.last) continue;
      const bool can_wait = env_.now() < std::max(arrival.at, began_at_) + kPatience;
      if (version > sealed || (can_wait && lacks_inputs(rules, version))) break;
      if (!check_all(view, rules, arrival, env_.now() + kSlicesOfAResult * slice)) return false;
      if (env_.now() >= pause_at) return false;
    }
  }
  return true;
}

bool Evaluation::has_results_after(Version sealed) const {
  return std::ranges::any_of(sources_.rules.by_view(), [&](const auto& each) {
    const auto& results = sources_.market.results(each.first);
    return !results.empty() && results.back().result.version() > count(sealed);
  });
}

bool Evaluation::lacks_inputs(const Rules::OfView& rules, Version version) {
  const HistoryPtr newest = sources_.market.newest();
  bool lacks = false;
  for (const auto& [id, rule] : rules) {
    if (version <= rule.after) continue;
    if (rule.terms.when() == wire::Rule::LOSS && (!newest || newest->version() < version)) {
      return true;
    }
    // Every book is asked for, so that all are read together.
    if (const HeadPtr head = sources_.books.find(rule.maker, rule.terms.book())) {
      lacks |= sources_.books.at(head, version).is_coming;
    }
  }
  return lacks;
}

bool Evaluation::check_all(View& view, const Rules::OfView& rules,
                           const LiveMarket::Arrival& arrival, Instant pause_at) {
  const wire::Result& result = arrival.result;
  const Version version = to_version(result.version());
  const Version missed = newest_missed(result, view.last, step_);
  const wire::CatalogEntry* list = sources_.catalog.find(lists::kViewPrefix + result.view());
  if (const std::uint64_t revision = list != nullptr ? list->revision() : 0;
      std::exchange(view.revision, revision) != revision) {
    view.thing = list_view_in(sources_.catalog, result.view());
  }
  const HistoryPtr history = sources_.market.history_at(version);
  if (const std::tuple own{version, arrival.at, history}; std::exchange(view.begun, own) != own) {
    view.checker.move_to(
        result, arrival.events ? *arrival.events : std::span<const events::Event>{}, history);
    view.next_rule.clear();
  }
  const auto first = rules.lower_bound(view.next_rule);
  for (auto rule = first; rule != rules.end(); ++rule) {
    if (rule != first && env_.now() >= pause_at) {
      view.next_rule = rule->first;
      return false;
    }
    const Subject subject = subject_of(view, *rule);
    if (version <= subject.covered()) continue;
    if (missed > subject.covered()) interrupt(subject, "skipped");
    if (const std::string_view obstacle = check(subject, arrival); !obstacle.empty()) {
      interrupt(subject, obstacle);
    }
  }
  view.last = version;
  view.moved_at = env_.now();
  return true;
}

std::string_view Evaluation::check(const Subject& subject, const LiveMarket::Arrival& arrival) {
  const auto& [id, rule, view, memory] = subject;
  const wire::Rule& terms = rule.terms;
  const Version version = to_version(arrival.result.version());
  if (!memory.state.is_revoked() && rule.is_revoked(sources_.catalog, version)) {
    memory.state.set_is_revoked(true);
    outcomes_.push_back({id, memory.state});
  }
  const users::Caller& maker = memory.state.is_revoked() ? rule.bare_maker : rule.maker;
  if (arrival.result.definition() != 0 &&
      !(view.thing && users::may(maker, users::Action::kRead, *view.thing))) {
    return "no such view";
  }
  if (held_.contains(id)) return "too many undelivered";
  if (is_window_too_short(terms, arrival.result)) return "window too short";
  if (arrival.result.no_quotes()) return "no quotes";
  if (to_time(arrival.result.sealed_at_ns()) > version + kBackfillAge) return "backfill";
  if ((terms.when() == wire::Rule::LOSS && !sources_.market.history_at(version)) ||
      (terms.when() == wire::Rule::EVENT && !arrival.events)) {
    return "skipped";
  }
  PositionsPtr book;
  if (!terms.book().empty()) {
    const HeadPtr head = sources_.books.find(maker, terms.book());
    if (!head) return "no such book";
    const RevisionPtr revision = sources_.books.at(head, version).revision;
    if (!revision) return "book unreadable";
    book = {revision, &revision->positions};
  }

  wire::RuleState& state = memory.state;
  const std::string before = state.SerializeAsString();
  std::vector<wire::Alert> alerts = view.checker.check(terms, rule.watched, book, state);
  if (state.interrupted_from() != 0 && count(version) >= state.interrupted_from() &&
      ++memory.steady_results >= kSteadyResults) {
    alerts.push_back(alert_of(terms, wire::Alert::RESUMED, version));
    alerts.back().set_since(state.interrupted_from());
    state.clear_interrupted_from();
  }
  if (!alerts.empty() || state.SerializeAsString() != before) {
    state.set_version(count(version));
    outcomes_.push_back({id, state, std::move(alerts)});
  }
  return {};
}

void Evaluation::interrupt(const Subject& subject, std::string_view reason) {
  wire::RuleState& state = subject.memory.state;
  subject.memory.steady_results = 0;
  if (state.interrupted_from() != 0) return;
  const Version from = wire::floor_version(subject.covered(), step_) + step_;
  state.set_interrupted_from(count(from));
  wire::Alert alert = alert_of(subject.rule.terms, wire::Alert::INTERRUPTED, from);
  alert.set_reason(std::string{reason});
  outcomes_.push_back({subject.id, state, {alert}});
}

void Evaluation::notice_silence() {
  const auto& by_view = sources_.rules.by_view();
  std::erase_if(views_, [&](const auto& each) { return !by_view.contains(each.first); });
  for (auto& [id, view] : views_) {
    const Rules::OfView& rules = by_view.at(id);
    if (view.memories.size() > rules.size()) {
      std::erase_if(view.memories, [&](const auto& each) { return !rules.contains(each.first); });
    }
    if (env_.now() - view.moved_at < step_ + kStaleMargin) continue;
    const bool is_gone = sources_.market.is_ready() &&
                         wire::find_view(sources_.market.settings(), id) == nullptr &&
                         sources_.catalog.find(lists::kViewPrefix + id) == nullptr;
    for (const auto& rule : rules) {
      interrupt(subject_of(view, rule), is_gone ? "no such view" : "stale");
    }
  }
}

std::optional<Version> Evaluation::through() {
  std::optional<Version> least;
  for (const auto& [id, rules] : sources_.rules.by_view()) {
    View& view = view_of(id);
    for (const auto& rule : rules) {
      const Subject subject = subject_of(view, rule);
      if (subject.memory.state.interrupted_from() != 0) continue;
      const Version covered = wire::floor_version(subject.covered(), step_);
      least = std::min(least.value_or(covered), covered);
    }
  }
  return least;
}

Version Evaluation::last_of(const std::string& view) const {
  const auto found = views_.find(view);
  return found != views_.end() ? found->second.last : start_;
}

}  // namespace comove::risk
