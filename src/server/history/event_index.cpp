#include "history/event_index.hpp"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <utility>

namespace comove::history {
namespace {

namespace json = boost::json;

Version version_at(const json::value& object, std::string_view key) {
  return to_version(object.at(key).as_int64());
}

}  // namespace

Range EventIndex::Search::period() const {
  const Version from = period_of(next, range.step);
  return {range, from, from + kPeriodSteps * range.step - 1s};
}

void EventIndex::Search::take(std::string_view answer) {
  json::value found = json::parse(answer);
  const Version first = range.floor(range.from + range.step - 1s);
  const Version last = range.floor(range.to);
  for (const json::value& gap : found.at("gaps").as_array()) {
    add_gap(gaps, std::max(first, version_at(gap, "from")), std::min(last, version_at(gap, "to")),
            gap.at("cause").as_string(), range.step);
  }
  for (json::value& event : found.at("events").as_array()) {
    const Version version = version_at(event, "version");
    if (range.hides(version_at(event, "listed_at"))) continue;
    if (version >= first && version <= last) events.push_back(std::move(event));
  }
  next = period().to + 1s;
}

bool EventIndex::Search::load() {
  const std::optional<std::string> stored = Shelf::load_events(files, period().from);
  if (stored) take(*stored);
  return stored.has_value();
}

std::string EventIndex::Search::describe() {
  const auto lacks_symbol = [this](const json::value& event) {
    const Version listed = version_at(event, "listed_at");
    const auto spell = std::ranges::lower_bound(spells, listed, std::greater{}, &Spell::from);
    return spell == spells.end() || spell->to < listed || event.at("id") != spell->group;
  };
  if (!symbol.empty()) {
    events.erase(std::ranges::remove_if(events, lacks_symbol).begin(), events.end());
  }
  return range_json(range, std::move(gaps), "events", std::move(events));
}

EventIndex::EventIndex(Env& env, History& history, IndexFiles& files, SpellIndex& spells)
    : history_(history),
      files_(files),
      spells_(spells),
      timer_(files.keep_up([this](Range range) {
        range.to = period_of(range.to, range.step) - 1s;
        begin(range, {}, {[](const Answer&) {}});
      })),
      lane_(env.make_lane("events")) {}

void EventIndex::events(const Range& range, std::string symbol, Reply reply) {
  const auto span = std::max(range.to, range.last) - range.from;
  const bool is_in_memory = !range.is_list && span < History::kMaxOutlineSteps * range.step;
  const bool is_short = range.to - range.from < kPeriodSteps * range.step;
  if (symbol.empty() && (is_in_memory || is_short)) return history_.events(range, std::move(reply));
  begin(range, std::move(symbol), std::move(reply));
}

void EventIndex::begin(const Range& range, std::string symbol, Reply reply) {
  if (searches_.size() == History::kMaxQueries) return reply(History::too_many());
  const auto search = searches_.insert(
      searches_.end(), Search{range, std::move(symbol), std::move(reply), history_.rewinds()});
  const auto go_on = [this, search](const ViewFiles& files) {
    search->files = files;
    read_files(search);
  };
  files_.open(range, go_on, ending(search));
}

void EventIndex::read_files(SearchRef search) {
  const auto work = [search] {
    bool has_file = true;
    while (has_file && search->next <= search->range.to) has_file = search->load();
  };
  lane_->post(work, [this, search] {
    search->next <= search->range.to ? ask_history(search) : read_spells(search, search->range.to);
  });
}

/// Only a period that the caller may read whole goes into a file, which others will be given.
void EventIndex::ask_history(SearchRef search) {
  if (!search->reply.is_wanted()) return ending(search)(unwanted());
  Range part = search->period();
  const bool is_whole = part.to < part.last && !part.hides(part.from);
  if (is_whole) {
    part.hidden_until = {};
  } else {
    part = {part, search->next, std::min(part.to, search->range.to)};
  }
  const auto take = [this, search, is_whole](Answer found) {
    if (search->rewinds != history_.rewinds()) found = overtaken();
    if (found.status != Answer::Status::kOk) return ending(search)(std::move(found));
    const auto work = [search, is_whole, text = std::move(found.text)] {
      if (is_whole) Shelf::save_events(search->files, search->period().from, text);
      search->take(text);
    };
    lane_->post(work, [this, search] { read_files(search); });
  };
  history_.events(part, {take, search->reply.is_wanted});
}

void EventIndex::read_spells(SearchRef search, Version to) {
  if (search->symbol.empty() || search->events.empty()) return answer(search);
  Range listed{search->range, to, to};
  for (const json::value& event : search->events) {
    listed.from = std::min(listed.from, version_at(event, "listed_at"));
  }
  const auto take = [this, search](const SpellIndex::Page& page) {
    search->spells.insert(search->spells.end(), page.spells.begin(), page.spells.end());
    page.earlier ? read_spells(search, *page.earlier) : answer(search);
  };
  spells_.find(listed, {{search->symbol}}, SpellIndex::kMaxSpells, take, ending(search));
}

void EventIndex::answer(SearchRef search) {
  History::run(
      *lane_, [search] { return compressed({.text = search->describe()}); }, ending(search));
}

Reply EventIndex::ending(SearchRef search) {
  const auto send = [this, search](Answer answer) {
    const Reply reply = std::move(search->reply);
    searches_.erase(search);
    reply(std::move(answer));
  };
  return {send, search->reply.is_wanted};
}

}  // namespace comove::history
