// The part of Evaluation that gives one rule its verdict.
#include <algorithm>

#include "risk/checking/evaluation.hpp"
#include "risk/checking/shard_of.hpp"
#include "users/view_rights.hpp"

namespace comove::risk {
namespace {

/// So many books read a step's returns from the cache, and take the thread for some 40 ms.
constexpr std::size_t kStartedTogether = 128;

}  // namespace

Evaluation::Rights Evaluation::rights_of(const Subject& subject) const {
  const auto& [id, rule, view, memory] = subject;
  const wire::Rule& terms = rule.terms;
  const users::Caller* credential = sources_.rules.credential_of(rule, sources_.catalog, now_);
  Rights rights{credential != nullptr ? *credential : rule.bare_maker};
  if (rule.has_no_owner) return {rights.reader, reasons::kNoOwner};
  if (rule.is_surplus) return {rights.reader, reasons::kTooManyBooks};
  const Reason& ended = rule.maker.token.empty() ? reasons::kSignInEnded : reasons::kTokenEnded;
  // The reason must not tell whether somebody else's thing is still there.
  const auto lacking = [&](std::string_view thing, const Reason& reason) -> Rights {
    const bool may_know =
        credential != nullptr || thing.ends_with(lists::kOwnerMark + subject.rule.maker.name);
    return {rights.reader, may_know ? reason : ended};
  };
  if (terms.is_of_list() || view.list) {
    const std::optional<Version> after =
        view.list ? users::readable_after(rights.reader, terms.view(), view.list.get())
                  : std::nullopt;
    if (!after) return lacking(terms.view(), reasons::kNoSuchView);
    rights.hidden_until = *after;
  }
  if (!terms.book().empty()) {
    rights.book = sources_.books.find(rights.reader, terms.book());
    if (!rights.book) return lacking(terms.book(), reasons::kNoSuchBook);
    if (created_in(rights.book->entry, rights.book->book) != terms.book_created_in()) {
      return {rights.reader, reasons::kNoSuchBook};
    }
  } else if (credential == nullptr && covers_each_book(terms) && is_narrowed(rule)) {
    return {rights.reader, ended};
  }
  if (const auto own = limits_.backlogs.find(terms.owner()); own != limits_.backlogs.end()) {
    const auto is_full = [&](const std::string& name) { return own->second.contains(name); };
    if (std::ranges::any_of(terms.to(), is_full)) rights.obstacle = reasons::kUndelivered;
  }
  return rights;
}

bool Evaluation::is_narrowed(const Rule& rule) const {
  const users::Caller& former = sources_.rules.last_credential_of(rule);
  return !former.teams.empty() || former.rights.contains(users::Right::kReadAllBooks) ||
         sources_.books.count_readable(former) > sources_.books.count_readable(rule.bare_maker);
}

void Evaluation::start_books(const Subject& subject, Version version) {
  const Rules::OfView& rules = rules_.at(subject.rule.terms.view());
  std::map<std::string, PositionsPtr> books;
  auto rule = rules.find(subject.id);
  for (std::size_t left = 4 * kStartedTogether;
       left > 0 && rule != rules.end() && books.size() < kStartedTogether; --left, ++rule) {
    const wire::Rule& terms = rule->second.terms;
    const HeadPtr head = sources_.books.head_of(terms.book());
    if (!head || !is_own(rule->second) || !subject.view.checker.needs_start(terms)) continue;
    if (const RevisionPtr revision = sources_.books.at(head, version).revision) {
      books[terms.book()] = {revision, &revision->positions};
    }
  }
  subject.view.checker.start(books);
}

std::optional<Version> Evaluation::counted_after(const wire::Rule& terms, const Rights& rights,
                                                 Version version) const {
  const Version after = rights.book->counts_after(rights.reader);
  if (terms.when() != wire::Rule::PNL) return after;
  return sources_.books.readable_after(rights.reader, rights.book,
                                       std::max(after, version - terms.steps() * step_));
}

FoundPast Evaluation::past_of(const View& view, const wire::Rule& terms, const HeadPtr& head,
                              Version counts_after, Version version) const {
  const HistoryPtr history =
      terms.when() == wire::Rule::PNL ? sources_.market.history_at(version) : nullptr;
  const auto since =
      history ? view.checker.past_needed(terms, *history, step_, counts_after) : std::nullopt;
  return since ? find_past(sources_.books, head, *since, version) : FoundPast{};
}

std::optional<Verdict> Evaluation::judge(const Subject& subject, const Rights& rights,
                                         const LiveMarket::Arrival& arrival) {
  const auto& [id, rule, view, memory] = subject;
  const wire::Rule& terms = rule.terms;
  const Version version = to_version(arrival.result.version());
  if (rights.obstacle) return Verdict::not_checked(*rights.obstacle);
  if (version <= rights.hidden_until || (arrival.result.definition() != 0 && !view.list)) {
    return Verdict::not_checked(reasons::kNoSuchView);
  }
  // The log that was lost may have raised this version's alerts, under other ids.
  const wire::CatalogEntry* restore = sources_.catalog.find(Catalog::kRestoredKey);
  if (restore != nullptr && version <= to_time(restore->written_ns()))
    return Verdict::not_checked(reasons::kRestored);
  if (arrival.result.no_quotes()) return Verdict::not_checked(reasons::kNoQuotes);
  if (is_backfill(arrival.result)) return Verdict::not_checked(reasons::kBackfill);
  if ((needs_history(terms) && !std::get<HistoryPtr>(view.begun)) ||
      (terms.when() == wire::Rule::EVENT && !arrival.events)) {
    return Verdict::not_checked(reasons::kSkipped);
  }
  if (terms.in_deviations() && sources_.market.awaits_past(version)) {
    return Verdict::not_checked(reasons::kWarmingUp);
  }
  CheckedBook book;
  FoundPast found;
  if (rights.book) {
    const auto [revision, is_coming] = sources_.books.at(rights.book, version);
    if (!revision && is_coming) return std::nullopt;
    if (!revision) return Verdict::not_checked(reasons::kBookUnreadable);
    if (revision->head != rights.book &&
        !users::may(rights.reader, users::Action::kRead, revision->head->thing())) {
      return Verdict::not_checked(reasons::kNoSuchBook);
    }
    const std::optional<Version> after = counted_after(terms, rights, version);
    if (!after) return std::nullopt;
    found = past_of(view, terms, rights.book, *after, version);
    if (found.is_lost) return Verdict::not_checked(reasons::kBookUnreadable);
    if (found.is_coming) return std::nullopt;
    memory.book = revision;
    book = {{revision, &revision->positions}, *after, found.past.get()};
  }

  if (view.checker.needs_start(terms)) start_books(subject, version);
  view.checker.limit_states(limits_.bytes_for(id));
  Verdict verdict = view.checker.check(terms, rule.watched, book, memory.state);
  if (terms.when() != wire::Rule::EVENT) return verdict;
  // An event describes its group as it was listed, which may be before the share.
  for (const events::Event& event : *arrival.events) {
    if (event.listed_at > rights.hidden_until) continue;
    std::erase_if(verdict.alerts, [&](const wire::Alert& alert) {
      return alert.kind() == wire::Alert::BROKE_UP && alert.group() == event.group.id;
    });
  }
  return verdict;
}

}  // namespace comove::risk
