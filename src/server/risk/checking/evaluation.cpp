#include "risk/checking/evaluation.hpp"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "risk/checking/shard_of.hpp"
#include "users/view_rights.hpp"
#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::risk {
namespace {

/// How often the books that a view's rules lack are asked for.
constexpr Duration kAskingPeriod = 200ms;
/// How often the rules of a silent view are looked over.
constexpr Duration kSilencePeriod = 1s;
/// So many books read a step's returns from the cache, and take the thread for some 40 ms.
constexpr std::size_t kStartedTogether = 128;

constexpr std::string_view kSkipped = "skipped";
constexpr std::string_view kNoSuchView = "no such view";
constexpr std::string_view kNoSuchBook = "no such book";
constexpr std::string_view kBookUnreadable = "book unreadable";
/// No owner is told this.
constexpr std::string_view kBookComing = "book coming";
constexpr std::string_view kSignInEnded = "sign-in ended";
constexpr std::string_view kTokenEnded = "token ended";
/// With these the rule has lost what it watched, so nothing that it has raised lasts.
constexpr std::array kLosses{kNoSuchView, kNoSuchBook, kSignInEnded, kTokenEnded};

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
    memory = {state_of(sources_.catalog, rule.first, rule.second.revision)};
  }
  return {rule.first, rule.second, view, memory};
}

bool Evaluation::advance(Version sealed, UnixNanos now, Duration slice) {
  now_ = now;
  const Instant pause_at = env_.now() + slice;
  for (const auto& [id, rules] : rules_) {
    View& view = view_of(id);
    for (const LiveMarket::Arrival& arrival : sources_.market.results(id)) {
      const Version version = to_version(arrival.result.version());
      if (version <= view.last) continue;
      const bool can_wait = env_.now() < std::max(arrival.at, began_at_) + kPatience;
      // A new definition may answer a version that was sealed before it.
      if (arrival.result.definition() > sources_.catalog.revision()) break;
      if (version > sealed || (can_wait && lacks_history(rules, version))) break;
      const Progress progress = check_all(view, rules, arrival, can_wait, pause_at);
      if (progress == Progress::kWaiting) break;
      if (progress == Progress::kPaused || env_.now() >= pause_at) return false;
    }
  }
  return true;
}

bool Evaluation::lacks_history(const Rules::OfView& rules, Version version) const {
  const HistoryPtr newest = sources_.market.newest();
  return (!newest || newest->version() < version) &&
         std::ranges::any_of(rules, [&](const auto& each) {
           return version > each.second.after && needs_history(each.second.terms);
         });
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
      past_of(view, rule.terms, head, rule.maker, version);
    }
  }
}

void Evaluation::start_books(const Subject& subject, Version version) {
  const Rules::OfView& rules = rules_.at(subject.rule.terms.view());
  std::map<std::string, PositionsPtr> books;
  auto rule = rules.find(subject.id);
  for (std::size_t left = 4 * kStartedTogether;
       left > 0 && rule != rules.end() && books.size() < kStartedTogether; --left, ++rule) {
    const wire::Rule& terms = rule->second.terms;
    const HeadPtr head = sources_.books.head_of(terms.book());
    if (!head || !subject.view.checker.needs_start(terms)) continue;
    if (const RevisionPtr revision = sources_.books.at(head, version).revision) {
      books[terms.book()] = {revision, &revision->positions};
    }
  }
  subject.view.checker.start(books);
}

FoundPast Evaluation::past_of(const View& view, const wire::Rule& terms, const HeadPtr& head,
                              const users::Caller& reader, Version version) const {
  const HistoryPtr history =
      terms.when() == wire::Rule::PNL ? sources_.market.history_at(version) : nullptr;
  const auto since =
      history ? view.checker.past_needed(terms, *history, step_, head->counts_after(reader))
              : std::nullopt;
  return since ? find_past(sources_.books, head, *since, version) : FoundPast{};
}

Evaluation::Progress Evaluation::check_all(View& view, const Rules::OfView& rules,
                                           const LiveMarket::Arrival& arrival, bool can_wait,
                                           Instant pause_at) {
  const wire::Result& result = arrival.result;
  const Version version = to_version(result.version());
  const Version missed = newest_missed(result, view.last, step_);
  read_definition(result.view(), view);
  const HistoryPtr history = sources_.market.history_at(version);
  if (const std::tuple own{version, arrival.at, history}; std::exchange(view.begun, own) != own) {
    view.checker.move_to(result,
                         arrival.events ? *arrival.events : std::span<const events::Event>{},
                         history, arrival.factors);
    view.next_rule.clear();
  }
  const auto first = rules.lower_bound(view.next_rule);
  for (auto rule = first; rule != rules.end(); ++rule) {
    if (rule != first && env_.now() >= pause_at) {
      view.next_rule = rule->first;
      return Progress::kPaused;
    }
    const Subject subject = subject_of(view, *rule);
    if (version <= subject.covered()) continue;
    const Rights rights = rights_of(subject);
    if (!rights.obstacle.empty()) {
      stop(subject, rights.obstacle);
    } else if (is_window_too_short(subject.rule.terms, result, history.get())) {
      stop(subject, "window too short");
    } else if (result.residual() && result.factors_from() == 0 &&
               subject.rule.terms.when() != wire::Rule::PNL) {
      stop(subject, "no factors");
    } else {
      if (missed > subject.covered()) interrupt(subject, kSkipped);
      const std::string_view obstacle = check(subject, rights, arrival);
      if (obstacle == kBookComing && (can_wait || may_wait_late(subject, version))) {
        view.next_rule = rule->first;
        ask_for_books(view, rules, version);
        return Progress::kWaiting;
      }
      if (obstacle == kBookComing) subject.memory.book = nullptr;
      if (obstacle == kBookUnreadable) {
        stop(subject, obstacle);
      } else if (!obstacle.empty()) {
        interrupt(subject, obstacle == kBookComing ? kBookUnreadable : obstacle);
      }
    }
  }
  view.last = version;
  view.moved_at = env_.now();
  return Progress::kDone;
}

void Evaluation::read_definition(const std::string& id, View& view) const {
  const wire::CatalogEntry* entry = sources_.catalog.find(lists::kViewPrefix + id);
  const std::uint64_t revision = entry != nullptr ? entry->revision() : 0;
  if (std::exchange(view.revision, revision) != revision) view.list = lists::definition_in(entry);
}

Evaluation::Rights Evaluation::rights_of(const Subject& subject) const {
  const auto& [id, rule, view, memory] = subject;
  const wire::Rule& terms = rule.terms;
  const users::Caller* credential = sources_.rules.credential_of(rule, sources_.catalog, now_);
  Rights rights{credential != nullptr ? *credential : rule.bare_maker};
  // The reason must not tell whether somebody else's thing is still there.
  const auto lacking = [&](std::string_view thing, std::string_view reason) -> Rights {
    if (credential != nullptr || thing.ends_with(lists::kOwnerMark + subject.rule.maker.name)) {
      return {rights.reader, reason};
    }
    return {rights.reader, subject.rule.maker.token.empty() ? kSignInEnded : kTokenEnded};
  };
  if (terms.is_of_list() || view.list) {
    const std::optional<Version> after =
        view.list ? users::readable_after(rights.reader, terms.view(), view.list.get())
                  : std::nullopt;
    if (!after) return lacking(terms.view(), kNoSuchView);
    rights.hidden_until = *after;
  }
  if (!terms.book().empty()) {
    rights.book = sources_.books.find(rights.reader, terms.book());
    if (!rights.book) return lacking(terms.book(), kNoSuchBook);
    if (created_in(rights.book->entry, rights.book->book) != terms.book_created_in()) {
      return {rights.reader, kNoSuchBook};
    }
  }
  const auto held = held_.empty() ? held_.end() : held_.find(std::string{rule_in(id)});
  if (held != held_.end() && held->second == rule.revision) {
    rights.obstacle = "too many undelivered";
  }
  return rights;
}

std::string_view Evaluation::check(const Subject& subject, const Rights& rights,
                                   const LiveMarket::Arrival& arrival) {
  const auto& [id, rule, view, memory] = subject;
  const wire::Rule& terms = rule.terms;
  const Version version = to_version(arrival.result.version());
  if (version <= rights.hidden_until || (arrival.result.definition() != 0 && !view.list)) {
    return kNoSuchView;
  }
  // The log that was lost may have raised this version's alerts, under other ids.
  const wire::CatalogEntry* restore = sources_.catalog.find(Catalog::kRestoredKey);
  if (restore != nullptr && version <= to_time(restore->written_ns())) return "restored";
  if (arrival.result.no_quotes()) return "no quotes";
  if (to_time(arrival.result.sealed_at_ns()) > version + kBackfillAge) return "backfill";
  if ((needs_history(terms) && !sources_.market.history_at(version)) ||
      (terms.when() == wire::Rule::EVENT && !arrival.events)) {
    return kSkipped;
  }
  CheckedBook book;
  FoundPast found;
  if (rights.book) {
    const auto [revision, is_coming] = sources_.books.at(rights.book, version);
    if (!revision) return is_coming ? kBookComing : kBookUnreadable;
    if (revision->head != rights.book &&
        !users::may(rights.reader, users::Action::kRead, revision->head->thing())) {
      return kNoSuchBook;
    }
    found = past_of(view, terms, rights.book, rights.reader, version);
    if (found.is_coming || found.is_lost) return found.is_lost ? kBookUnreadable : kBookComing;
    memory.book = revision;
    book = {{revision, &revision->positions},
            rights.book->counts_after(rights.reader),
            found.past.get()};
  }

  if (view.checker.needs_start(terms)) start_books(subject, version);
  wire::RuleState& state = memory.state;
  const std::string before = state.SerializeAsString();
  if (is_part(id) && state.version() != 0 && state.version() <= count(rule.after)) {
    // It is of an earlier book of that name, or of an earlier share.
    state.Clear();
    state.set_rule(rule.revision);
  }
  // Its parts raise the alerts, and the rule itself only tells when it cannot be checked.
  std::vector<wire::Alert> alerts;
  if (!covers_each_book(terms)) alerts = view.checker.check(terms, rule.watched, book, state);
  memory.has_told = false;
  if (state.interrupted_from() != 0 && count(version) >= state.interrupted_from() &&
      ++memory.steady_results >= kSteadyResults) {
    alerts.push_back(alert_of(terms, wire::Alert::RESUMED, version));
    alerts.back().set_since(state.interrupted_from());
    alerts.back().set_reason(state.reason());
    state.clear_interrupted_from();
    state.clear_reason();
  }
  if (!alerts.empty() || state.SerializeAsString() != before) {
    state.set_version(count(version));
    outcomes_.push_back({id, state, std::move(alerts)});
  }
  return {};
}

void Evaluation::interrupt(const Subject& subject, std::string_view reason) {
  subject.memory.steady_results = 0;
  if (subject.memory.state.interrupted_from() == 0) stop(subject, reason);
}

void Evaluation::stop(const Subject& subject, std::string_view reason) {
  wire::RuleState& state = subject.memory.state;
  subject.memory.steady_results = 0;
  if (is_part(subject.id)) return tell_of_part(subject, reason);
  if (state.reason() == reason) return;
  state.set_reason(std::string{reason});
  if (std::ranges::count(kLosses, reason) > 0) state.clear_causes();
  if (state.interrupted_from() == 0) {
    state.set_interrupted_from(count(wire::floor_version(subject.covered(), step_) + step_));
  }
  wire::Alert alert =
      alert_of(subject.rule.terms, wire::Alert::INTERRUPTED, to_version(state.interrupted_from()));
  alert.set_reason(state.reason());
  outcomes_.push_back({subject.id, state, {alert}});
}

void Evaluation::tell_of_part(const Subject& subject, std::string_view reason) {
  // Its rule tells of all else, since that meets the same in its own shard.
  const bool is_own = reason == kSkipped || reason == kBookUnreadable;
  if (!is_own || std::exchange(subject.memory.has_told, true)) return;
  const Version from = wire::floor_version(subject.covered(), step_) + step_;
  wire::Alert alert = alert_of(subject.rule.terms, wire::Alert::INTERRUPTED, from);
  alert.set_reason(std::string{reason});
  outcomes_.push_back({subject.id, std::nullopt, {alert}});
}

bool Evaluation::is_silent(const View& view) const {
  return env_.now() - view.moved_at >= step_ + kStaleMargin;
}

void Evaluation::notice_silence() {
  std::erase_if(views_, [&](const auto& each) { return !rules_.contains(each.first); });
  for (auto& [id, view] : views_) {
    const Rules::OfView& rules = rules_.at(id);
    if (view.memories.size() > rules.size()) {
      std::erase_if(view.memories, [&](const auto& each) { return !rules.contains(each.first); });
    }
    if (!is_silent(view) || env_.now() < view.noticed_at + kSilencePeriod) continue;
    view.noticed_at = env_.now();
    read_definition(id, view);
    const bool is_gone = sources_.market.is_ready() && !view.list &&
                         wire::find_view(sources_.market.settings(), id) == nullptr;
    for (const auto& rule : rules) {
      if (is_part(rule.first)) continue;
      const Subject subject = subject_of(view, rule);
      const std::string_view obstacle = rights_of(subject).obstacle;
      if (obstacle.empty() && !is_gone) {
        interrupt(subject, "stale");
      } else {
        stop(subject, obstacle.empty() ? kNoSuchView : obstacle);
      }
    }
  }
}

std::optional<Version> Evaluation::through() {
  std::optional<Version> least;
  for (const auto& [id, rules] : rules_) {
    View& view = view_of(id);
    for (const auto& rule : rules) {
      const Subject subject = subject_of(view, rule);
      if (subject.memory.state.interrupted_from() != 0) continue;
      if (is_part(rule.first) && is_silent(view)) continue;
      const Version covered = wire::floor_version(subject.covered(), step_);
      least = std::min(least.value_or(covered), covered);
      // No other has had less.
      if (covered <= view.last) break;
    }
  }
  return least;
}

void Evaluation::count_stopped(std::map<std::string_view, int>& by_reason) const {
  for (const auto& [id, view] : views_) {
    for (const auto& [rule, memory] : view.memories) {
      if (memory.state.interrupted_from() != 0) ++by_reason[memory.state.reason()];
    }
  }
}

Version Evaluation::last_of(const std::string& view) const {
  const auto found = views_.find(view);
  return found != views_.end() ? found->second.last : start_;
}

}  // namespace comove::risk
