#include "history/spell_index.hpp"

#include <algorithm>
#include <utility>

#include "documents/documents.hpp"
#include "screen/json.hpp"

namespace comove::history {
namespace {

constexpr std::string_view kKind = "spells";
constexpr int kStretchSteps = 64;
/// The lane reads this many between looks at the clock.
constexpr int kFilesAtOnce = 128;
constexpr std::size_t kMaxSearches = 64;
constexpr std::size_t kMaxDrafts = 256;
/// The searches that wait share this time.
constexpr Duration kPatience = 1s;

}  // namespace

void SpellIndex::Search::take(const Shared& shared) {
  list.add_earlier(shared, range.from, range.to);
  searched_from = period();
}

bool SpellIndex::Search::load() {
  return files.load(period(), kKind, [this](File& file) {
    const std::optional<Shared> shared = find_in(file, files.seed, company);
    if (shared) take(*shared);
    return shared.has_value();
  });
}

SpellIndex::Page SpellIndex::Search::page() const {
  Page page{list.spells()};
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
      timer_(files.keep_up([this](const Range& range) {
        find(range, {}, 0, [](const Page&) {}, {[](const Answer&) {}});
      })),
      lane_(env.make_lane("spells")) {}

void SpellIndex::describe(const Range& range, Company company, std::size_t limit, Reply reply) {
  const std::string key = fmt::format("{} {} {} {} {} {} {}", history_.rewinds(), range.view,
                                      count(range.from), count(range.to), limit, company.at_least,
                                      screen::compact(screen::array_of(company.symbols)));
  const Reply to_all = shared_.join(key, std::move(reply));
  if (!to_all.send) return;
  const auto send = [to_all, view = range.view](const Page& page) {
    boost::json::object fields{{"view", documents::name_of(view)}, {"earlier", nullptr}};
    if (page.earlier) fields["earlier"] = count(*page.earlier);
    fields["spells"] = screen::array_of(page.spells, [](const Spell& spell) {
      return boost::json::object{
          {"from", count(spell.from)}, {"to", count(spell.to)}, {"group", spell.group}};
    });
    to_all({.text = screen::compact(fields)});
  };
  find(range, std::move(company), limit, send, to_all);
}

void SpellIndex::find(const Range& range, Company company, std::size_t limit,
                      std::function<void(const Page&)> found, Reply failed) {
  if (searches_.size() == kMaxSearches) return failed(History::too_many());
  Search& added = searches_.emplace_back(Search{range, std::move(company), limit, std::move(found),
                                                std::move(failed), history_.rewinds()});
  added.range.to = range.floor(std::min(range.to, range.last));
  added.searched_from = added.range.to + 1s;
  if (searches_.size() == 1) begin();
}

void SpellIndex::begin() {
  Search& search = searches_.front();
  const auto take_first = [&search](wire::Result& first) {
    search.range.from = to_version(first.version());
  };
  const auto find_start = [this, &search, take_first](const ViewFiles& files) {
    search.files = files;
    search.ends_at = env_.now() + kPatience / std::ssize(searches_);
    const Version from = std::exchange(search.range.from, search.searched_from);
    reading_ =
        archive_.first_result(search.range.view, from, take_first, then([this] { read_files(); }));
  };
  files_.open(Subject{search.range}, find_start,
              {[this](const Answer& answer) { end().failed(answer); }});
}

void SpellIndex::read_files() {
  Search& search = searches_.front();
  const bool is_late = env_.now() > search.ends_at && search.searched_from <= search.range.to;
  if (search.is_complete() || is_late) {
    const Search ended = end();
    return ended.found(ended.page());
  }
  const auto loaded = std::make_shared<int>();
  lane_->post(
      [&search, loaded] {
        while (*loaded < kFilesAtOnce && !search.is_complete() && search.load()) ++*loaded;
      },
      [this, loaded] { *loaded > 0 ? read_files() : skip_to_results(); });
}

/// A period with no results has no file, so a long pause in the feed costs one query.
void SpellIndex::skip_to_results() {
  Search& search = searches_.front();
  const Version before = std::exchange(search.searched_from, search.range.from);
  const auto take = [&search, before](wire::Result& result) {
    const std::chrono::seconds step = search.range.step;
    search.searched_from =
        std::min(before, period_of(to_version(result.version()), step) + kPeriodSteps * step);
  };
  const auto go_on = [this, &search, before] {
    search.searched_from == before ? read_results() : read_files();
  };
  reading_ = archive_.newest_result(search.range.view, before - 1s, take, then(go_on));
}

void SpellIndex::read_results() {
  Search& search = searches_.front();
  const std::pair key{search.files.seed, search.period()};
  if (drafts_.size() >= kMaxDrafts && !drafts_.contains(key)) drafts_.clear();
  Draft& draft = drafts_.try_emplace(key, Draft{.next = search.period()}).first->second;
  const Range& range = search.range;
  const Version period_end = search.period() + kPeriodSteps * range.step;
  const Version known = std::min(period_end, range.last + 1s);
  if (draft.next >= known) {
    const auto work = [=, this, &search, &draft] {
      search.take(draft.period.find(search.company));
      if (draft.next < period_end) return;
      search.files.save(key.second, kKind, draft.period.encode(key.first));
      drafts_.erase(key);
    };
    return lane_->post(work, [this] { read_files(); });
  }
  const Version next = std::min(known, draft.next + kStretchSteps * range.step);
  const auto add = [this, &draft, next] {
    for (const wire::Result& result : std::exchange(results_, {})) draft.period.add(result);
    draft.next = next;
  };
  results_.clear();
  reading_ = archive_.results(
      range.view, draft.next, next - 1s,
      [this](wire::Result& result) { results_.push_back(std::move(result)); },
      then([this, add] { lane_->post(add, [this] { read_results(); }); }));
}

Archive::Done SpellIndex::then(std::function<void()> next) {
  return [this, next = std::move(next)](const std::optional<Error>& error) {
    if (error) return end().failed({Answer::Status::kUnavailable, error->what()});
    if (!searches_.front().failed.is_wanted()) return end().failed(unwanted());
    searches_.front().rewinds != history_.rewinds() ? end().failed(overtaken()) : next();
  };
}

SpellIndex::Search SpellIndex::end() {
  Search ended = std::move(searches_.front());
  searches_.pop_front();
  if (!searches_.empty()) next_turn_ = env_.after({}, [this] { begin(); });
  return ended;
}

}  // namespace comove::history
