#include "history/spell_index.hpp"

#include <algorithm>
#include <utility>

#include "screen/json.hpp"

namespace comove::history {
namespace {

constexpr int kStretchSteps = 64;
/// The lane takes this many for a search before it turns to the next.
constexpr int kPeriodsAtOnce = 128;
constexpr std::size_t kMaxSearches = 64;
/// How many searches may be reading results from the log at once.
constexpr std::size_t kMaxReads = 2;
constexpr Duration kPatience = 1s;

}  // namespace

bool SpellIndex::Search::take_next(Shelf& shelf) {
  const Version start = period();
  const auto take = [&](const Period& made) {
    list.add_earlier(made.find(company), range.from, range.to);
    if (!company.symbols.empty()) made.add_runs(runs, range.step);
    searched_from = start;
    borrowed.erase(start);
    draft.reset();
    return true;
  };
  if (draft && draft->from != start) draft.reset();
  if (!draft) {
    // No symbol has an empty name, so this reads little.
    static const std::vector<std::string> none{""};
    if (const auto stored =
            Shelf::load(files, start, company.symbols.empty() ? none : company.symbols)) {
      return take(*stored);
    }
    draft = shelf.find_draft(range.view, start);
    const auto lent = borrowed.find(start);
    is_borrowed = lent != borrowed.end() && (!draft || draft->next < lent->second->next);
    if (is_borrowed) draft = lent->second;
  }
  if (!draft || draft->next < needed()) return false;
  // The check of the log's place vouches only for what had been heard before it.
  if (!is_borrowed && needed() == period_end()) shelf.save(files, *draft);
  return take(std::shared_ptr { draft } -> period);
}

SpellIndex::Page SpellIndex::Search::page() const {
  Page page{.spells = list.spells(), .runs = runs};
  if (page.spells.size() > limit) {
    page.earlier = page.spells[limit].to;
    page.spells.resize(limit);
  } else if (!is_complete()) {
    page.earlier = searched_from - range.step;
  }
  return page;
}

SpellIndex::SpellIndex(Env& env, History& history, IndexFiles& files)
    : env_(env),
      history_(history),
      archive_(history.archive()),
      files_(files),
      shared_(env),
      turnstile_(env, kMaxReads),
      timer_(files.keep_up([this](const Range& range) {
        find(range, {}, 0, [](const Page&) {}, {[](const Answer&) {}});
      })),
      keeper_(std::in_place, env, files) {}

/// The searches' questions end before the keeper's peers, and its lane before the searches.
SpellIndex::~SpellIndex() {
  for (Search& search : searches_) search.waiting.reset();
  keeper_.reset();
}

void SpellIndex::describe(const Range& range, Company company, std::size_t limit, Reply reply) {
  const std::string key =
      fmt::format("{} {} {} {} {} {} {} {}", files_.epoch(), range.view,
                  count(range.hidden_from.value_or(range.from)), count(range.from), count(range.to),
                  limit, company.at_least, screen::compact(screen::array_of(company.symbols)));
  const Reply to_all = shared_.join(key, std::move(reply));
  if (!to_all.send) return;
  const auto send = [=, this](const Page& page) {
    describe_page(history_, range, page, limit, to_all);
  };
  find(range, std::move(company), limit, send, to_all);
}

void SpellIndex::find(const Range& range, Company company, std::size_t limit,
                      std::function<void(const Page&)> found, Reply failed) {
  if (searches_.size() == kMaxSearches) return failed(History::too_many());
  const auto search =
      searches_.insert(searches_.end(), Search{range, std::move(company), limit, std::move(found),
                                               std::move(failed), files_.epoch()});
  search->range.to = range.floor(std::min(range.to, range.last));
  search->searched_from = search->range.to + 1s;
  if (!search->company.symbols.empty()) {
    for (const std::size_t peer : keeper_->peers().of(range.view)) {
      search->told_from[peer] = Version::max();
    }
  }
  const auto take_first = [search](wire::Result& first) {
    search->range.from = to_version(first.version());
  };
  const auto find_start = [this, search, take_first](const ViewFiles& files) {
    search->files = files;
    search->ends_at = search->company.symbols.empty() ? Instant::max() : env_.now() + kPatience;
    const Version from = std::exchange(search->range.from, search->searched_from);
    search->waiting = archive_.first_result(search->range.view, from, take_first,
                                            then(search, [this, search] { take_periods(search); }));
  };
  files_.open(Subject{range}, find_start,
              {[this, search](const Answer& answer) { end(search).failed(answer); }});
}

void SpellIndex::take_periods(SearchRef search) {
  const auto taken = std::make_shared<int>();
  const auto work = [search, taken](Shelf& shelf) {
    while (*taken < kPeriodsAtOnce && !search->is_complete() && search->take_next(shelf)) ++*taken;
  };
  const auto go_on = [this, search, taken] {
    const bool is_late = env_.now() > search->ends_at && search->searched_from <= search->range.to;
    if (search->is_complete() || is_late) {
      const Search ended = end(search);
      return ended.found(ended.page());
    }
    if (*taken == kPeriodsAtOnce) return take_periods(search);
    search->draft ? read_results(search) : skip_to_results(search);
  };
  keeper_->post(work, [done = then(search, go_on)] { done({}); });
}

/// A period with no results is not stored, so a long pause in the feed costs one query.
void SpellIndex::skip_to_results(SearchRef search) {
  const Version before = std::exchange(search->searched_from, search->range.from);
  const auto take = [search, before](wire::Result& result) {
    search->searched_from =
        std::min(before, period_of(to_version(result.version()), search->range.step) +
                             search->files.period_length());
  };
  const auto go_on = [this, search, before] {
    search->searched_from == before ? borrow(search) : take_periods(search);
  };
  search->waiting =
      archive_.newest_result(search->range.view, before - 1s, take, then(search, go_on));
}

void SpellIndex::borrow(SearchRef search) {
  const Version period = search->period();
  const auto peer = std::ranges::find_if(search->told_from,
                                         [&](const auto& each) { return each.second > period; });
  if (peer == search->told_from.end() || period < search->files.whole_from) {
    return keeper_->post(
        [search, period](Shelf& shelf) {
          search->draft = shelf.begin_draft(search->range.view, period);
          search->is_borrowed = false;
        },
        [this, search] { read_results(search); });
  }
  wire::IndexQuestion question;
  question.set_view(search->range.view);
  question.set_from(
      count(std::max(period_of(search->range.from, search->range.step), search->files.whole_from)));
  question.set_before(count(period) + 1);
  question.mutable_symbols()->Assign(search->company.symbols.begin(),
                                     search->company.symbols.end());
  const auto take = [this, search, peer, period](wire::IndexAnswer& answer) {
    peer->second = std::min(period, to_version(answer.rest_before()));
    keeper_->post(
        [search, answer = std::move(answer)](Shelf&) {
          for (const wire::SpellPeriod& sent : answer.periods()) {
            Draft lent{to_version(sent.from()), to_version(sent.next()), Period::of(sent)};
            std::shared_ptr<Draft>& kept = search->borrowed[lent.from];
            if (!kept || kept->next < lent.next) kept = std::make_shared<Draft>(std::move(lent));
          }
        },
        [this, search, period] {
          search->borrowed.contains(period) ? take_periods(search) : borrow(search);
        });
  };
  search->waiting = keeper_->peers().ask(peer->first, question, take);
}

/// Only the lane may look at a draft that is on the shelf.
void SpellIndex::read_results(SearchRef search) {
  const auto from = std::make_shared<Version>();
  const auto read = [this, search, from] {
    const Version next = std::min(search->needed(), *from + kStretchSteps * search->range.step);
    const auto add = [search, next](Shelf&) {
      for (const wire::Result& result : std::exchange(search->results, {}))
        search->draft->add(result);
      search->draft->next = std::max(search->draft->next, next);
    };
    search->waiting = archive_.results(
        search->range.view, *from, next - 1s,
        [search](wire::Result& result) { search->results.push_back(std::move(result)); },
        then(search, [this, search, add] {
          search->turn.reset();
          keeper_->post(add, [this, search] { read_results(search); });
        }));
  };
  keeper_->post([search, from](Shelf&) { *from = search->draft->next; },
                [this, search, from, read] {
                  if (*from >= search->needed()) return take_periods(search);
                  // Each search gets its first period before any gets more.
                  const bool has_some = search->searched_from <= search->range.to;
                  search->turn = turnstile_.enter(has_some ? 1 : 0, read);
                });
}

Archive::Done SpellIndex::then(SearchRef search, std::function<void()> next) {
  return [this, search, next = std::move(next)](const std::optional<Error>& error) {
    if (error) return end(search).failed({Answer::Status::kUnavailable, error->what()});
    if (!search->failed.is_wanted()) return end(search).failed(unwanted());
    search->epoch != files_.epoch() ? end(search).failed(overtaken()) : next();
  };
}

SpellIndex::Search SpellIndex::end(SearchRef search) {
  Search ended = std::move(*search);
  searches_.erase(search);
  return ended;
}

}  // namespace comove::history
