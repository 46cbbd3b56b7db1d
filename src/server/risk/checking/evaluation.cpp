// The part of Evaluation that decides what is checked when.
#include "risk/checking/evaluation.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "risk/checking/shard_of.hpp"
#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::risk {
namespace {

/// How often the books that a view's rules lack are asked for.
constexpr Duration kAskingPeriod = 200ms;
/// How often the rules of a silent view are looked over.
constexpr Duration kSilencePeriod = 1s;
/// About what it takes to record an alert.
constexpr Duration kAlertCost = 50us;
/// A new one is late for a while, whoever its owners are.
constexpr Duration kStartingTime = 5s;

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

Evaluation::Subject Evaluation::subject_of(View& view, const Rules::OfView::value_type& rule) {
  Memory& memory = view.memories[rule.first];
  wire::RuleState& state = memory.state;
  if (state.rule() != rule.second.revision) {
    memory = {state_of(sources_.catalog, rule.first, rule.second.revision)};
    // A catalog that is over its budget takes no change that adds to it.
    if (shrink(state, limits_.bytes_for(rule.first))) add({rule.first, state});
  }
  // A part's may be of an earlier book of that name, or of an earlier share.
  if (state.version() != 0 && state.version() <= count(rule.second.after) && is_part(rule.first)) {
    memory = {};
    state.set_rule(rule.second.revision);
  }
  return {rule.first, rule.second, view, memory};
}

const LiveMarket::Arrival* Evaluation::next_of(const std::string& id, const View& view) const {
  const auto& results = sources_.market.results(id);
  const auto next = std::ranges::upper_bound(results, count(view.last), {},
                                             [](const auto& it) { return it.result.version(); });
  return next != results.end() ? &*next : nullptr;
}

bool Evaluation::advance(Version sealed, UnixNanos now, Duration slice) {
  now_ = now;
  const Instant pause_at = env_.now() + slice;
  bool is_up_to_date = true;
  auto each = rules_.upper_bound(paused_in_);
  for (std::size_t left = rules_.size(); left > 0; --left, ++each) {
    if (each == rules_.end()) each = rules_.begin();
    const auto& [id, rules] = *each;
    View& view = view_of(id);
    while (const LiveMarket::Arrival* arrival = next_of(id, view)) {
      is_up_to_date = false;
      const Version version = to_version(arrival->result.version());
      const bool can_wait = env_.now() < std::max(arrival->at, began_at_) + kPatience;
      // A new definition may answer a version that was sealed before it.
      if (arrival->result.definition() > sources_.catalog.revision()) break;
      if (version > sealed || (can_wait && lacks_history(rules, version))) break;
      if (lacks_listings(rules, *arrival)) break;
      const Turn turn = check_all(view, rules, *arrival, can_wait, pause_at);
      if (turn == Turn::kWaiting) break;
      if (turn == Turn::kPaused || env_.now() >= pause_at) {
        paused_in_ = id;
        return false;
      }
    }
  }
  if (is_up_to_date && outcomes_.empty()) costs_.clear();
  return true;
}

bool Evaluation::lacks_history(const Rules::OfView& rules, Version version) const {
  const HistoryPtr newest = sources_.market.newest();
  const bool has_returns = newest && newest->version() >= version;
  if (has_returns && !sources_.market.awaits_past(version)) return false;
  return std::ranges::any_of(rules | std::views::values, [&](const Rule& rule) {
    return version > rule.after &&
           (has_returns ? rule.terms.in_deviations() : needs_history(rule.terms));
  });
}

bool Evaluation::lacks_listings(const Rules::OfView& rules, const LiveMarket::Arrival& arrival) {
  const wire::Result& result = arrival.result;
  const Version version = to_version(result.version());
  if (!arrival.events || arrival.events->empty() || is_backfill(result)) return false;
  const auto needs_them = [&](const Rule& rule) {
    return rule.terms.when() == wire::Rule::EVENT && version > rule.after;
  };
  if (std::ranges::none_of(rules | std::views::values, needs_them)) return false;
  bool has_all = true;
  for (const events::Event& event : *arrival.events) {
    if (event.listed_at != version)
      has_all &= sources_.market.listings().fetch(result.view(), event);
  }
  return !has_all;
}

/// Having fallen behind is no reason to call a book unreadable, but one that was so the last time
/// must not hold the others up again.
bool Evaluation::may_wait_late(const Subject& subject, Version version) {
  auto& [own, since, failures] = subject.view.waiting;
  if (subject.memory.book && !*subject.memory.book) return false;
  const std::uint64_t failed = sources_.books.failed_reads();
  if (own != version) subject.view.waiting = {version, env_.now(), failed};
  return env_.now() < since + (failed == failures ? kPatienceWithReads : kPatience);
}

/// Those of the later rules are asked for too, so that all are read together.
void Evaluation::ask_for_books(View& view, const Rules::OfView& rules, Version version) {
  if (env_.now() < view.asked_at + kAskingPeriod) return;
  view.asked_at = env_.now();
  // The last that is asked for comes first.
  for (const auto& [id, rule] : rules | std::views::reverse) {
    if (id < view.next_rule) return;
    if (const HeadPtr head = sources_.books.head_of(rule.terms.book())) {
      sources_.books.fetch(head, version);
      past_of(view, rule.terms, head, head->counts_after(rule.maker), version);
    }
  }
}

void Evaluation::begin(View& view, const LiveMarket::Arrival& arrival) {
  const wire::Result& result = arrival.result;
  const Version version = to_version(result.version());
  const HistoryPtr history = sources_.market.history_at(version);
  const std::tuple own{version, arrival.at, history};
  const auto former = std::exchange(view.begun, own);
  if (former == own) return;
  view.checker.find_groups_by([this, id = result.view()](const events::Event& event) {
    return sources_.market.listings().find(id, event);
  });
  view.checker.move_to(result, arrival.events ? *arrival.events : std::span<const events::Event>{},
                       history, arrival.factors);
  // No rule has a version twice, although its history may change meanwhile.
  if (std::get<Version>(former) == version) return;
  view.next_rule.clear();
  view.told_of.clear();
  follow_closes(view, result, history);
}

void Evaluation::follow_closes(View& view, const wire::Result& result,
                               const HistoryPtr& history) const {
  const Version version = to_version(result.version());
  const Version last_change =
      history ? history->moves_after(version - step_).back()->last_change : Version{};
  // A step knows only whether an earlier one had moves, so this is of the version before.
  constexpr int kThin = kLullSteps * kOpenForFew;
  if (view.thinness == 0) view.thin_from = view.last;
  if (!view.closed_from) {
    view.thinness = std::max(view.thinness - 1, 0);
  } else if (last_change == view.last) {
    view.thinness = std::min(view.thinness + kOpenForFew, kThin + kOpenForFew);
  }
  if (!result.closed() && !(history && history->is_closed())) {
    view.closed_from.reset();
  } else if (!view.closed_from) {
    view.closed_from = version;
  }
  const Version from = view.closed_from.value_or(version);
  const bool is_long = version >= from + kLullSteps * step_ &&
                       (last_change >= from || version >= from + TradingHours::kLongestStillness);
  view.is_lull = !view.closed_from || (!is_long && view.thinness < kThin);
}

Evaluation::Turn Evaluation::check_all(View& view, const Rules::OfView& rules,
                                       const LiveMarket::Arrival& arrival, bool can_wait,
                                       Instant pause_at) {
  const wire::Result& result = arrival.result;
  const Version version = to_version(result.version());
  const Version missed = newest_missed(result, view.last, step_);
  read_definition(result.view(), view);
  begin(view, arrival);
  const auto first = rules.lower_bound(view.next_rule);
  Instant time = env_.now();
  for (auto rule = first; rule != rules.end(); ++rule) {
    if (!is_own(rule->second)) continue;
    const auto leave = [&](Turn turn) {
      view.next_rule = rule->first;
      return turn;
    };
    if (waiting_bytes_ >= kMostWaitingBytes) return leave(Turn::kWaiting);
    if (rule != first && time >= pause_at) return leave(Turn::kPaused);
    const Subject subject = subject_of(view, *rule);
    if (version <= subject.covered()) continue;
    Rights rights = rights_of(subject);
    if (!rights.obstacle) {
      rights.obstacle =
          misfit_of(subject.rule.terms, result, std::get<HistoryPtr>(view.begun).get());
    }
    subject.memory.missed_for = {};
    if (!rights.obstacle && missed > subject.covered()) miss(subject, reasons::kSkipped);
    const std::string before = subject.memory.state.SerializeAsString();
    std::optional<Verdict> verdict = judge(subject, rights, arrival);
    if (!verdict && (can_wait || may_wait_late(subject, version))) {
      view.next_rule = rule->first;
      ask_for_books(view, rules, version);
      return Turn::kWaiting;
    }
    if (!verdict) {
      subject.memory.book = nullptr;
      verdict = Verdict::not_checked(reasons::kBookUnreadable);
    }
    const auto alerts = std::ssize(verdict->alerts);
    account_for(subject, version, *std::move(verdict), before);
    const Instant start = std::exchange(time, env_.now());
    costs_[subject.rule.terms.owner()] += time - start + alerts * kAlertCost;
  }
  view.last = version;
  view.moved_at = env_.now();
  return Turn::kDone;
}

void Evaluation::read_definition(const std::string& id, View& view) const {
  const wire::CatalogEntry* entry = sources_.catalog.find(lists::kViewPrefix + id);
  const std::uint64_t revision = entry != nullptr ? entry->revision() : 0;
  if (std::exchange(view.revision, revision) != revision) view.list = lists::definition_in(entry);
}

bool Evaluation::is_silent(const std::string& id, const View& view) const {
  return env_.now() - view.moved_at >= step_ + kStaleMargin && next_of(id, view) == nullptr;
}

void Evaluation::notice_silence() {
  std::erase_if(views_, [&](const auto& each) { return !rules_.contains(each.first); });
  for (auto& [id, view] : views_) {
    const Rules::OfView& rules = rules_.at(id);
    if (view.memories.size() > rules.size()) {
      std::erase_if(view.memories, [&](const auto& each) { return !rules.contains(each.first); });
    }
    if (!is_silent(id, view) || env_.now() < view.noticed_at + kSilencePeriod) continue;
    view.noticed_at = env_.now();
    read_definition(id, view);
    const bool is_gone = sources_.market.is_ready() && !view.list &&
                         wire::find_view(sources_.market.settings(), id) == nullptr;
    for (const auto& rule : rules) {
      if (is_part(rule.first) || !is_own(rule.second)) continue;
      const Subject subject = subject_of(view, rule);
      miss(subject,
           rights_of(subject).obstacle.value_or(is_gone ? reasons::kNoSuchView : reasons::kStale));
    }
  }
}

std::optional<std::string> Evaluation::costly_owner() const {
  const bool is_late = std::ranges::any_of(views_, [&](const auto& each) {
    const LiveMarket::Arrival* next = next_of(each.first, each.second);
    return next != nullptr && env_.now() > next->at + step_ + kStaleMargin;
  });
  if (!is_late || env_.now() < began_at_ + kStartingTime || costs_.empty()) return std::nullopt;
  Duration all{};
  for (const auto& [owner, cost] : costs_) all += cost;
  const auto& [owner, cost] =
      *std::ranges::max_element(costs_, {}, [](const auto& each) { return each.second; });
  const bool has_others = std::ranges::any_of(
      rules_ | std::views::values | std::views::join | std::views::values,
      [&, &name = owner](const Rule& rule) { return is_own(rule) && rule.terms.owner() != name; });
  return has_others && 2 * cost > all ? std::optional{owner} : std::nullopt;
}

std::optional<Version> Evaluation::through() {
  // A rule's parts follow each other.
  std::pair<std::string_view, bool> last;
  const auto has_told = [&](std::string_view id, const Rule& rule) {
    if (std::exchange(last.first, id) != id) {
      last.second =
          state_of(sources_.catalog, std::string{id}, rule.revision).interrupted_from() != 0;
    }
    return last.second;
  };
  std::optional<Version> least;
  for (const auto& [id, rules] : rules_) {
    View& view = view_of(id);
    const bool is_stale = is_silent(id, view);
    for (const auto& rule : rules) {
      if (!is_own(rule.second)) continue;
      // Unless their rule has told of the silence, it may be this publisher's alone.
      if (is_stale && is_part(rule.first) && has_told(rule_in(rule.first), rule.second)) continue;
      const Subject subject = subject_of(view, rule);
      if (is_stale && subject.memory.state.interrupted_from() != 0) continue;
      const Version covered = wire::floor_version(subject.covered(), step_);
      least = std::min(least.value_or(covered), covered);
      // No other has had less.
      if (covered <= view.last) break;
    }
  }
  return least;
}

Version Evaluation::last_of(const std::string& view) const {
  const auto found = views_.find(view);
  return found != views_.end() ? found->second.last : start_;
}

}  // namespace comove::risk
