#include "roles/gateway/sealing/sealer.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/sealing/backfill_pace.hpp"
#include "roles/gateway/sites/site_line.hpp"
#include "roles/gateway/state/budget.hpp"
#include "roles/gateway/state/line_timing.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using State = LineWatch::State;

/// Beyond this many, a passage takes the time of the one before.
constexpr std::size_t kMaxPassages = 4096;
/// A line may have two twins with two ways each, and every link gets a second chance.
constexpr std::size_t kTurnsPerLine = 8;
constexpr Instant kNoWait = Instant::min();

Duration max_wait(const wire::Settings& settings) {
  return std::chrono::milliseconds{settings.max_wait_ms()};
}

/// The version to seal next, of those up to `frontier`. Nothing precedes the first quote. Empty
/// windows are left to a later version's range, unless they closed shortly before `present`.
std::optional<Version> next_version(const Ledger& ledger, Version frontier, UnixNanos present) {
  if (frontier <= ledger.sealed()) return std::nullopt;
  Version version = ledger.first_open().value_or(Version::max());
  if (ledger.sealed() != Version{}) {
    version = std::min(version, first_version(present - Sealer::kLiveEmptyAge, ledger.sealed(),
                                              wire::step_of(ledger.settings())));
  }
  return version <= frontier ? std::optional{version} : std::nullopt;
}

/// Whether a version that is sealed before the line has passed it must name the line. It need not
/// if the line has ended, or is idle and has never had a quote.
bool is_missing(const wire::LineState& line, const LineWatch& watch, Version version, Instant now) {
  if (line.ended()) return false;
  return !watch.is_idle_at(version, now) || reached_time(line) != UnixNanos{};
}

/// Whether the run goes on and has sent nothing, or stands for a site where that is so of every
/// run.
bool has_sent_nothing(const wire::LineState& line) {
  if (line.ended()) return false;
  const auto is_blank = [](const wire::SiteLine& each) { return each.ended() || each.unquoted(); };
  return line.reached_ns() == 0 ||
         (line.has_site() && std::ranges::all_of(line.site().lines().lines(), is_blank));
}

/// Lines that have passed a full book's first window are not read from. So the book only grows this
/// far on quotes that are not believed, and then it cannot wait for their line.
bool is_overfull(const Ledger& ledger) {
  return Sealer::is_bursting(ledger) ||
         ledger.has_open_prices_over(2 * Sealer::kMaxOpenPrices +
                                     ledger.lines().size() * kMaxBatchQuotes);
}

UnixNanos newest_arrival(const Ledger& ledger) {
  UnixNanos newest;
  for (const auto& [name, line] : ledger.lines()) newest = std::max(newest, last_arrival(line));
  return newest;
}

/// Whether each running line that the last step did not lack has shown that it is still there.
bool have_all_spoken(const Ledger& ledger, const std::map<std::string, LineWatch>& watches) {
  return std::ranges::all_of(ledger.lines(), [&](const auto& entry) {
    const auto& [name, line] = entry;
    return line.ended() || line.misses() > 0 || !watches.at(name).closed_at();
  });
}

}  // namespace

bool Sealer::is_full(const Ledger& ledger) {
  return ledger.has_open_prices_over(kMaxOpenPrices) || ledger.is_crowded() ||
         (ledger.first_open() && ledger.has_open_bytes_over(budget::kOpenBytesWhenFull));
}

bool Sealer::has_no_room_for(const Ledger& ledger, const wire::LineState& line) {
  return is_full(ledger) || ledger.has_open_windows_over(kMaxOpenWindows) ||
         (has_many_notes(line) && ledger.first_open());
}

bool Sealer::is_bursting(const Ledger& ledger) {
  return ledger.first_open() && ledger.has_open_bytes_over(budget::kOpenBytes);
}

Sealer::Decision Sealer::decide(const Ledger& ledger, Instant now, UnixNanos clock) {
  const wire::Settings& settings = ledger.settings();
  if (!inherited_until_) inherit(ledger, now, clock);
  // Waits run from when the clock passes too, or a line with a fast clock would shut out the rest.
  const Front front = observe_lines(ledger, now, clock);
  note_lulls(ledger, now, clock);
  const Version closed = version_at(clock, settings);
  const Version frontier = std::min(front.passed, closed);
  // A delayed feed that is quiet gets a version for each empty window, as a timely one does.
  const UnixNanos present = front.passed_idle && !timely_since_ ? *front.passed_idle : clock;
  const std::optional<Version> version = next_version(ledger, frontier, present);
  if (!version) {
    hold_ = {};
    if (front.passed <= closed) return {};
    return {.wait = closed + wire::step_of(settings) - clock};
  }
  invariant(ledger.sealed() < *version && *version <= clock,
            "a version is sealed once, and never before the clock has reached it");

  const Window window = Window{.version = *version,
                               .closed_at = now - (clock - *version),
                               .passed_at = first_passed(*version, frontier, now)}
                            .after(leading_since_, settings);
  note_joiners(ledger, *version, now);
  Instant due = wait_for_newcomers(ledger, window.after(held_until_, settings));
  Seal seal = review_lines(ledger, window, now, due);
  // At a site, nothing can come in time for a version that the main log has sealed.
  if (*version <= elsewhere_.sealed) due = kNoWait;
  hold_ = {*version, std::max(due, now)};
  if (due > now && !is_overfull(ledger)) return {.wait = due - now};

  // A site has no results to wait for. The main log paces its history.
  if (settings.site().empty() && *version > given_up_until_ && is_window_spoilt_ != true) {
    const bool is_fresh = timely_since_ && *version >= overdue_;
    const Turn turn = turn_of(ledger, *version, is_fresh);
    if (turn != Turn::kUnpaced && !is_window_spoilt_.has_value()) return {};
    if (turn == Turn::kWait && !gives_up_on_results(ledger, *version, now)) return {};
    owed_since_.reset();
    seal.in_turn = turn == Turn::kInTurn;
    if (seal.in_turn && waits_for_lists(ledger, now)) return {};
  }
  while (!passages_.empty() && passages_.front().version <= *version) passages_.pop_front();
  return {.seal = std::move(seal)};
}

/// The log does not say why a line is behind. If it has missed no seal, the last leader may have
/// been the cause.
void Sealer::inherit(const Ledger& ledger, Instant now, UnixNanos clock) {
  inherited_until_ = std::min(newest_arrival(ledger), clock);
  any_heard_at_ = now - (clock - *inherited_until_);
  for (const auto& [name, line] : ledger.lines()) {
    if (lag_of(line) <= lag_limit(ledger.settings()) || reached_time(line) > clock) continue;
    watch(line, ledger.settings(), now).note_unread(now - (clock - reached_time(line)), now);
  }
}

/// Idleness is not stored. While no line has had anything to send again, the time since the last
/// stored quote was no outage to those that have spoken.
void Sealer::note_lulls(const Ledger& ledger, Instant now, UnixNanos clock) {
  if (now >= leading_since_ + kHiccup || newest_arrival(ledger) > *inherited_until_) return;
  for (auto& [name, watch] : watches_) {
    if (!watch.closed_at()) watch.note_lull();
  }
  if (have_all_spoken(ledger, watches_)) inherited_until_ = clock - (now - leading_since_);
}

/// A long silence of all lines at once is taken for the gateway's, or its network's.
void Sealer::note_outage(Instant now) {
  Instant heard_at = leading_since_;
  for (const auto& [name, watch] : watches_) heard_at = std::max(heard_at, watch.heard_at());
  const Instant before = std::exchange(any_heard_at_, heard_at);
  if (heard_at - kHistoryPatience <= before) return;
  for (auto& [name, watch] : watches_) watch.note_unread(before, now);
}

/// Once it has given up on them, it waits again only after the slowest has moved. It gives up a
/// version at a time while none is lost, since all judges or this process may have stood still.
bool Sealer::waits_for_lists(const Ledger& ledger, Instant now) {
  const std::size_t lag = ledger.lists().lag();
  const bool they_lag = lag >= lists::kOpenVersions / 2;
  const std::int64_t reached = ledger.lists().reached();
  if (reached > std::exchange(lists_reached_, reached) || !they_lag) {
    lists_awaited_since_.reset();
  } else if (!lists_awaited_since_ && ledger.turns().most_owed() == 0) {
    lists_awaited_since_ = now;
  }
  if (they_lag && lag < lists::kOpenVersions && ledger.turns().most_owed() > 0) return true;
  return they_lag && now < lists_awaited_since_.value_or(now) + kListPatience;
}

/// Results can be recomputed and quotes cannot, so a line is not held up for good by results that
/// it did not ask for, and no live source is kept from being read. The step that is then sealed out
/// of turn ends the debt.
bool Sealer::gives_up_on_results(const Ledger& ledger, Version version, Instant now) {
  const int owed = ledger.turns().most_owed();
  if (std::exchange(owed_, owed) != owed || !owed_since_) owed_since_ = now;
  bool holds_up_a_line = false;
  for (const auto& [name, line] : ledger.lines()) {
    const LineWatch& watch = watches_.at(name);
    if (line.ended() || !watch.is_connected()) continue;
    const bool asks = line.every_version() || to_version(line.site().paced_until()) >= version;
    // A site stays connected after the line that asked has ended.
    const bool backfills = watch.state() == State::kBackfilling;
    const bool goes_on = asks && (backfills || line.site().paced_until() >= line.site().version());
    // What a site has said is out of date once it is not read, and its own lines are not held up.
    if (goes_on && (!has_no_room_for(ledger, line) || (backfills && !line.has_site()))) {
      owed_since_ = now;
    } else if (watch.passed() >= version && !(goes_on && line.has_site())) {
      holds_up_a_line = true;
    }
  }
  if (!holds_up_a_line || now < *owed_since_ + kOwedPatience) return false;
  given_up_until_ = ledger.last_open();
  return true;
}

/// Finds the lines that the window would lack, and puts `due` off for those that it waits for.
Sealer::Seal Sealer::review_lines(const Ledger& ledger, const Window& window, Instant now,
                                  Instant& due) {
  const wire::Settings& settings = ledger.settings();
  Seal seal{window.version};
  for (const auto& [name, line] : ledger.lines()) {
    const LineWatch& watch = watches_.at(name);
    const Window own = window.after(watch.held_until(), settings);
    if (wait_for_twins_) due = std::max(due, wait_for_twins_(line, own.version, own.passed_at));
    const bool is_unheard = lacks_word(line, window);
    if (is_unheard) {
      seal.missing_lines.push_back(name);
      seal.unheard_sites.push_back(name);
      due = std::max(due, wait_for_word(line, ledger.sealed(), own));
    }
    if (watch.passed() >= own.version) continue;
    if (is_held_at(line, own.version))
      due = std::max(due, wait_for_word(line, ledger.sealed(), own));
    if (!is_unheard && is_missing(line, watch, own.version, now)) {
      seal.missing_lines.push_back(name);
    }
    due = std::max(due, wait_for_line(line, ledger, own) + (line.has_site() ? kSiteMargin : 0s));
  }
  return seal;
}

Sealer::Window Sealer::Window::after(Instant held_until, const wire::Settings& settings) const {
  Window window = *this;
  window.afresh = std::max(afresh, held_until);
  window.passed_at = std::max(passed_at, held_until);
  window.is_old = window.passed_at - closed_at > lag_limit(settings);
  return window;
}

/// Links get the room in turn, so a line that has something to send is read within a few rounds.
void Sealer::start_afresh(Instant now) {
  held_until_ = now;
  for (auto& [name, watch] : watches_) watch.note_held_up(now, kTurnsPerLine * watches_.size());
}

void Sealer::note_unread(const std::string& line, Instant since, Instant now) {
  if (const auto found = watches_.find(line); found != watches_.end())
    found->second.note_unread(since, now);
}

void Sealer::note_new_run(const std::string& line) {
  if (const auto found = watches_.find(line); found != watches_.end())
    found->second.note_replaced();
}

void Sealer::note_open(const std::string& line) {
  if (const auto found = watches_.find(line); found != watches_.end()) found->second.note_open();
}

void Sealer::note_idle(const wire::LineState& line, const wire::Settings& settings, Instant now,
                       UnixNanos clock) {
  watch(line, settings, now).note_idle(now, clock);
}

void Sealer::note_closed(const std::string& line, Instant now) {
  if (const auto found = watches_.find(line); found != watches_.end())
    found->second.note_closed(now);
}

void Sealer::note_out_of_reach(const std::string& site_line, Instant now) {
  note_closed(site_line, now);
  if (const auto word = words_.find(site_line); word != words_.end()) {
    word->second.lost_at = word->second.lost_at.value_or(now);
  }
}

/// The up-to-date watch of the line's present run.
LineWatch& Sealer::watch(const wire::LineState& line, const wire::Settings& settings, Instant now) {
  auto found = watches_.find(line.name());
  if (found == watches_.end() || found->second.run() != line.run()) {
    const auto is_active = [&](const auto& entry) {
      const auto& [name, other] = entry;
      return name != line.name() && other.state() != State::kAwaited &&
             other.state() != State::kEnded && now < other.heard_at() + kMaxLag;
    };
    // Such a run may be there only to end its line, so no quotes are expected of it, or beside it.
    const bool retires = line.existing();
    if (!retires && !is_declared(line, settings) && is_untried(line) &&
        std::ranges::none_of(watches_, is_active)) {
      gathering_ = {line.name(), now};
    }
    LineWatch next(line, now);
    if (retires) next.note_retiring();
    if (found != watches_.end() && !line.has_site()) next.succeed(found->second);
    found = watches_.insert_or_assign(line.name(), next).first;
  }
  found->second.observe(line, settings, now);
  return found->second;
}

Sealer::Front Sealer::observe_lines(const Ledger& ledger, Instant now, UnixNanos clock) {
  std::erase_if(watches_, [&](const auto& entry) { return !ledger.find_line(entry.first); });
  std::erase_if(backlogs_, [&](const auto& entry) {
    return !entry.first.empty() && !ledger.find_line(entry.first);
  });
  const wire::Settings& settings = ledger.settings();
  Front front{.passed = std::max(is_full(ledger) ? *ledger.first_open() : Version{},
                                 ledger.lines().left_passed())};
  front.passed = std::max(front.passed, left_passed_);
  overdue_ = version_at(clock - lag_limit(settings), settings);
  const bool is_live =
      ledger.lines().is_live() && clock < ledger.sealed() + wire::step_of(settings) + kLongMemory;
  bool any_timely = false;
  bool any_blank = false;
  bool any_unheard = false;
  starves_a_line_ = false;
  const Version sealed_by_main = settings.site().empty() ? ledger.sealed() : elsewhere_.sealed;
  note_backlog({}, elsewhere_.backlog_since, sealed_by_main, clock);
  for (const auto& [name, line] : ledger.lines()) {
    LineWatch& seen = watch(line, settings, now);
    if (timely_since_) seen.note_timely_line();
    if (has_no_room_for(ledger, line) && seen.passed() >= *ledger.first_open()) {
      seen.excuse(now);
      starves_a_line_ |= !line.ended() && !is_backfilling(line);
    }
    note_backlog(name, to_time(line.timing().backlog_ns()), sealed_by_main, clock);
    // A site that has neither a running line nor a price to seal stands still.
    if (line.run() != 0 && (!line.ended() || ledger.first_open())) {
      front.passed = std::max(front.passed, elsewhere_.passed);
      any_timely |= elsewhere_.is_timely && elsewhere_.passed >= overdue_;
    }
    any_unheard |= line.run() != 0 && !line.ended() && now > seen.heard_at() + kMaxLag;
    // A run that has sent nothing may turn out to be a delayed feed. It keeps live windows closing,
    // but must not bring those of the past up to the present.
    if (has_sent_nothing(line) && !is_live) {
      any_blank |= seen.is_idle(now);
      front.passed = std::max(front.passed, to_version(line.site().version()));
      continue;
    }
    front.passed = std::max(front.passed, seen.passed());
    if (seen.is_idle(now)) {
      front.passed_idle = std::min(front.passed_idle.value_or(Version::max()), seen.passed());
    }
    if (is_timely(seen)) timely_heard_at_ = std::max(timely_heard_at_, seen.heard_at());
    any_timely |= is_timely(seen);
  }
  note_outage(now);
  // The main log hears such a run through its site, and waits. Only a seal gives up the other line.
  if (any_blank && any_unheard && !settings.site().empty() && !front.passed_idle) {
    front.passed_idle = elsewhere_.passed;
  }
  if (elsewhere_.is_timely) timely_heard_at_ = now;
  timely_since_ = any_timely ? std::optional(timely_since_.value_or(now)) : std::nullopt;
  return front;
}

/// A time that is yet to come is from a clock that was wrong, and no window may wait until then.
void Sealer::note_backlog(const std::string& line, UnixNanos since, Version sealed,
                          UnixNanos clock) {
  if (backlog_since_ > clock + kMaxLag) {
    backlog_since_ = round_since_ = {};
    backlogs_.clear();
  }
  // A site's new run may first tell of an earlier start.
  if (since <= backlogs_[line] || since > clock + kMaxLag) return;
  backlog_since_ = std::max(backlog_since_, since);
  sealed_before_backlog_ = sealed;
  const UnixNanos before = std::exchange(backlogs_[line], since);
  if (before != UnixNanos{} && round_since_ <= before) round_since_ = since;
}

/// Each declared line can join a window once, and a window goes back only for quotes that it
/// lacked.
void Sealer::note_joiners(const Ledger& ledger, Version version, Instant now) {
  const std::ptrdiff_t lines = std::ranges::count_if(ledger.lines(), [&](const auto& entry) {
    return is_declared(entry.second, ledger.settings()) &&
           watches_.at(entry.first).passed() >= version;
  });
  if (version > joiners_.version) {
    joiners_ = {version, lines, joiners_.last_at};
  } else if (version < joiners_.version || lines > joiners_.lines) {
    joiners_ = {version, lines, now};
  }
}

Instant Sealer::first_passed(Version version, Version frontier, Instant now) {
  if (passages_.size() == kMaxPassages) {
    passages_.back().version = std::max(passages_.back().version, frontier);
  } else if (passages_.empty() || passages_.back().version < frontier) {
    passages_.push_back({frontier, now});
  }
  const auto passage = std::ranges::lower_bound(passages_, version, {}, &Passage::version);
  invariant(passage != passages_.end(), "a version that can be sealed has been passed");
  return passage->at;
}

/// Undeclared lines that are started together do not connect at the same instant. A live line that
/// vouches for its time, or a line that has ended, has asked for its windows to close, and is not
/// held.
Instant Sealer::wait_for_newcomers(const Ledger& ledger, const Window& window) const {
  const wire::LineState* first = gathering_ ? ledger.find_line(gathering_->line) : nullptr;
  if (first == nullptr || first->ended()) return kNoWait;
  if (first->timing().vouched_ns() != 0 && first->timing().caught_up()) return kNoWait;
  const Instant until = gathering_->since + kMaxLag;
  return window.is_old ? until : std::min(until, window.closed_at + kMaxLag);
}

/// When one line starts to send from the past, each declared line is given time to do the same,
/// whatever became of its last run, unless that run was itself a part of this round of it.
Instant Sealer::wait_for_declared(const wire::LineState& line, const Window& window) const {
  const UnixNanos own = to_time(line.timing().backlog_ns());
  // Starts alone do not tell rounds apart, since a line or a site may start twice in one.
  const bool is_spent =
      own < backlog_since_ && watches_.at(line.name()).passed() <= sealed_before_backlog_;
  const bool has_started = own + kHistoryPatience >= backlog_since_ &&
                           (!line.ended() || (own >= round_since_ && !is_spent));
  if (!window.is_old || has_started) return kNoWait;

  // Runs may start without end, so the wait begins anew only for a line that joins the window. A
  // site does not see that of other logs' lines, and takes their starts for it for a while.
  Instant joined_at = std::max(window.passed_at, joiners_.last_at);
  if (elsewhere_.backlog_since != UnixNanos{} && elsewhere_.sealed < window.version) {
    joined_at = std::clamp(window.instant_of(elsewhere_.backlog_since), joined_at,
                           joined_at + kLongMemory / 2);
  }
  return std::min(window.instant_of(backlog_since_), joined_at) + kHistoryPatience;
}

/// A site acknowledges quotes by itself, so what it said before a window closed does not show that
/// it has none for it, even if all its lines had ended. An old window closes when a line passes it.
bool Sealer::lacks_word(const wire::LineState& line, const Window& window) {
  if (!line.site().expected() || to_version(line.site().version()) >= window.version) return false;
  return window.instant_of(words_[line.name()].time) <
         (window.is_old ? window.passed_at : window.closed_at);
}

/// Only a site knows how long its lines are due to be waited for, and all their prices wait with
/// it.
bool Sealer::is_held_at(const wire::LineState& line, Version version) const {
  const auto word = words_.find(line.name());
  return word != words_.end() && word->second.holds != Version{} && word->second.holds <= version;
}

/// The wait is long enough for the site to elect a leader, unless all its gateways are silent.
Instant Sealer::wait_for_word(const wire::LineState& site, Version sealed,
                              const Window& window) const {
  // One that was missing is back once it has brought that version.
  const bool is_away = site.misses() > 0 && to_version(site.site().version()) < sealed;
  const Word& word = words_.at(site.name());
  const Instant spoke_at =
      std::max({window.instant_of(word.time), word.part_at, is_away ? kNoWait : window.afresh});
  return word.lost_at ? std::min(spoke_at + kMaxLag, *word.lost_at + kHiccup) : spoke_at + kMaxLag;
}

/// Until when a window waits for a line that has not passed it.
Instant Sealer::wait_for_line(const wire::LineState& line, const Ledger& ledger,
                              const Window& window) const {
  const wire::Settings& settings = ledger.settings();
  const LineWatch& watch = watches_.at(line.name());
  const bool is_expected = is_declared(line, settings) && line.moved_ns() == 0;
  Instant until = is_expected ? wait_for_declared(line, window) : kNoWait;
  if (watch.state() == State::kEnded) return until;

  const bool is_back = watch.state() == State::kTimely && watch.passed() >= ledger.sealed();
  if (line.misses() < (line.has_site() ? 1 : kMissesTolerated) || is_back) {
    until = std::max(until, window.passed_at + max_wait(settings));
  }
  return std::max(until, wait_for_progress(line, ledger, window));
}

/// The part of that wait which a line earns by moving.
Instant Sealer::wait_for_progress(const wire::LineState& line, const Ledger& ledger,
                                  const Window& window) const {
  const LineWatch& watch = watches_.at(line.name());
  const Duration limit = lag_limit(ledger.settings());
  const bool was_missing = line.misses() > 0;
  // That line cannot become timely again, and so end this wait, while it is not read.
  if (starves_a_line_ && was_missing && reached_time(line) < ledger.sealed()) return kNoWait;
  // A line is not blamed for a silence that it shared with every other line, or with the gateway.
  Instant heard_at = watch.heard_at();
  if (!was_missing) {
    heard_at = std::max(
        {heard_at, window.is_old ? window.passed_at : window.afresh, watch.unread_until()});
  }

  // History whose quotes are all late changes nothing of this window by going on.
  const bool is_late = line.reached_ns() != 0 &&
                       to_time(line.reached_ns()) < std::max(ledger.sealed(), elsewhere_.sealed);
  const bool holds_up_another = timely_since_ && timely_heard_at_ > window.closed_at + limit / 2;
  const bool is_in_vain = watch.state() == State::kBackfilling && is_late &&
                          (holds_up_another || (timely_since_ && was_missing));

  Duration patience = limit;
  switch (is_in_vain ? State::kBehind : watch.state()) {
    case State::kBackfilling:
      if (was_missing && watch.closed_at()) return kNoWait;
      return std::max(watch.moved_at(), was_missing ? kNoWait : window.afresh) + kHistoryPatience;
    case State::kAwaited:
      return was_missing ? kNoWait : window.closed_at + kMaxLag;
    case State::kBehind:
    case State::kRecovering:
      if (timely_since_ && was_missing) return kNoWait;
      if (!timely_since_) patience = std::max(limit, kHistoryPatience);
      // The age of history's last quote is no lag, as its market may be closed. Nor is one that
      // lies far behind what is sealed. Only quotes can show that such a line is on its way.
      if (!timely_since_ && !line.timing().keeps_pace() &&
          (line.history() ||
           watch.passed() + kLongMemory < std::max(ledger.sealed(), elsewhere_.sealed))) {
        heard_at =
            std::min(heard_at, std::max(watch.moved_at(), was_missing ? kNoWait : window.afresh) +
                                   wire::step_of(ledger.settings()));
      }
      break;
    case State::kStarting:
    case State::kTimely:
      break;
    case State::kEnded:
      invariant(false, "a line that has ended makes no progress");
  }
  Instant until = heard_at + patience;
  if (!window.is_old) {
    if (const auto closed = watch.closed_at()) until = std::min(until, *closed + kHiccup);
    if (const auto refused = refused_since(line, window.version)) {
      until = std::min(until, window.instant_of(*refused) + kHiccup);
    }
  }
  if (!timely_since_) return until;

  // Another line is timely. If it has only just caught up, say after an outage, then this one gets
  // as long again as the window had waited by then, or longer if it is catching up too. What it
  // waited while the last leader stored quotes was no outage, unless that one had prolonged it too.
  const Instant since = std::max(*timely_since_, window.afresh);
  const Instant stored_at = std::max(
      watch.had_lull() ? leading_since_ : window.instant_of(*inherited_until_), window.closed_at);
  const bool was_prolonged = stored_at > window.closed_at + limit + kHiccup;
  const Instant outage_at = was_prolonged ? window.closed_at : stored_at;
  Instant limit_at =
      std::max(window.closed_at + limit, since + std::min(since - outage_at, kHistoryPatience));
  if (watch.state() == State::kRecovering) {
    limit_at = std::max(limit_at, *timely_since_ + kLongMemory / 2);
  }
  // However long that takes, it may make up the lag that the cluster has caused.
  if (!was_missing && !is_late && line.reached_ns() != 0) {
    const UnixNanos reached = std::min<UnixNanos>(reached_time(line), window.version);
    limit_at = std::max(limit_at, window.instant_of(reached) + limit + watch.excused_lag());
  }
  return std::min(until, limit_at);
}

}  // namespace comove
