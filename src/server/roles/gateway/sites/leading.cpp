// What a Leader does for sites. A site's leader logs each version's last prices ahead of its seal,
// and says how its lines stand. The main log's leader stores both on the line of that site.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/ingest/stamps.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/sealing/backfill_pace.hpp"
#include "roles/gateway/sites/line_owners.hpp"
#include "roles/gateway/state/line_timing.hpp"
#include "wire/log_identity.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using Watches = std::map<std::string, LineWatch>;

/// A line that was heard from within this time has just been heard from.
constexpr Duration kJustHeard = 60ms;
/// A site that is still behind its own parts in the main log after this long has been restored.
constexpr Duration kRestoredAfter = 5s;

/// The entry of that line, which is added if the line has lost its place in the ledger.
wire::SiteLine& entry_of(wire::SiteLines& lines, const std::string& name) {
  const auto found = std::ranges::find(*lines.mutable_lines(), name, &wire::SiteLine::name);
  if (found != lines.lines().end()) return *found;
  wire::SiteLine& gone = *lines.add_lines();
  gone.set_name(name);
  gone.set_ended(true);
  return gone;
}

/// These times are left out while the line quotes, since the main log stores each change.
void describe_lull(const wire::LineState& line, Version passed, const wire::Settings& settings,
                   wire::SiteLine& each) {
  if (const auto due = overdue_since(line, passed)) each.set_due_ns(count(*due));
  if (to_time(line.quoted_ns()) < passed - settings.max_gap() * wire::step_of(settings)) {
    each.set_quoted_ns(line.quoted_ns());
  }
}

/// The main log names a site's running lines anyway. The site's own name stands for lines that have
/// lost their places.
void describe_open_quotes(const Ledger& ledger, wire::SiteLines& lines) {
  const std::string own = line_of_site(ledger.settings().site());
  for (const auto& [name, version] : ledger.site().open_until()) {
    const wire::LineState* line = ledger.find_line(name);
    if (line != nullptr && line->run() != 0 && !line->ended()) continue;
    wire::SiteLine& each = entry_of(lines, line == nullptr ? own : name);
    each.set_last_version(std::max(each.last_version(), count(version)));
  }
}

wire::SiteLines describe_lines(const Ledger& ledger, const Watches& watches, Version sealed) {
  wire::SiteLines lines;
  lines.set_active(ledger.first_open().has_value());
  lines.set_holes_since_ns(count(ledger.affected_since()));
  for (const auto& [name, line] : ledger.lines()) {
    if (line.run() == 0 || line.moved_ns() != 0) continue;
    wire::SiteLine& each = *lines.add_lines();
    each.set_name(name);
    each.set_ended(line.ended());
    if (const TwinRun* twins = ledger.twins().find(name, line.run())) {
      each.set_twin_run(line.run());
      each.set_twins_reached_ns(count(twins->reached()));
    }
    lines.set_backlog_ns(std::max(lines.backlog_ns(), line.timing().backlog_ns()));
    each.set_unquoted(!line.ended() && (line.through() == 0 || line.reached_ns() == 0));
    if (each.unquoted()) each.set_quoted_ns(line.quoted_ns());
    if (!line.ended()) lines.set_active(true);
    const auto watch = watches.find(name);
    if (!line.ended() && watch != watches.end()) {
      describe_lull(line, watch->second.passed(), ledger.settings(), each);
    }
    // History that has ended is still history until its last version has been passed up.
    const bool backfills =
        line.ended() || watch == watches.end()
            ? is_backfilling(line) && reached_version(line, ledger.settings()) > sealed
            : watch->second.state() == LineWatch::State::kBackfilling;
    // The main log need not be patient with a line that this site has stopped waiting for.
    if (backfills && line.misses() == 0) lines.set_backfilling(true);
  }
  describe_open_quotes(ledger, lines);
  for (const auto& [name, version] : ledger.site().late_from()) {
    entry_of(lines, name).set_late_from(count(version));
  }
  for (wire::LineHole& hole :
       ledger.twins().holes(ledger.affected_since(), UnixNanos::max(), sealed)) {
    *lines.add_holes() = std::move(hole);
  }
  return lines;
}

/// Adds what the step says of each line, and the lines' `counts` of quotes.
void add_reports(wire::SiteLines& lines, const wire::Step& step, const SiteTable::Counts& counts) {
  for (const auto& [name, quotes] : counts) entry_of(lines, name).set_quotes(quotes);
  for (const wire::LineReport& report : step.lines()) {
    if (report.late_quotes() > 0)
      entry_of(lines, report.name()).set_late_quotes(report.late_quotes());
  }
  for (wire::SiteLine& line : *lines.mutable_lines()) {
    line.set_missing(std::ranges::count(step.missing_lines(), line.name()) > 0);
    const auto report = std::ranges::find(step.lines(), line.name(), &wire::LineReport::name);
    if (report == step.lines().end()) continue;
    line.set_silent(report->silent());
    line.set_overdue(report->overdue());
    line.set_lag_ms(report->lag_ms());
  }
}

/// A version may have quotes of any number of lines that have lost their places. They come last,
/// and the site's own name stands for those beyond the bound.
void bound_lines(wire::SiteLines& lines, const std::string& site_line) {
  constexpr int kMaxListed = 16 * wire::kMaxLines;
  if (lines.lines_size() <= kMaxListed) return;
  const std::vector rest(lines.lines().begin() + kMaxListed - 1, lines.lines().end());
  lines.mutable_lines()->DeleteSubrange(kMaxListed - 1, static_cast<int>(rest.size()));
  wire::SiteLine& all = entry_of(lines, site_line);
  for (const wire::SiteLine& line : rest) {
    all.set_last_version(std::max(all.last_version(), line.last_version()));
    all.set_quotes(all.quotes() + line.quotes());
    all.set_late_quotes(all.late_quotes() + line.late_quotes());
    if (all.late_from() == 0 || (line.late_from() != 0 && line.late_from() < all.late_from())) {
      all.set_late_from(line.late_from());
    }
  }
}

void validate(const wire::SiteLines& lines) {
  for (const wire::SiteLine& line : lines.lines()) {
    if (!wire::is_name(line.name())) throw Error("a site lists a line with an invalid name");
  }
  if (std::cmp_greater(lines.holes_size(), TwinTable::kMaxRuns) ||
      !std::ranges::all_of(lines.holes(), wire::is_name, &wire::LineHole::line)) {
    throw Error("a site lists too many holes, or one of a line with an invalid name");
  }
}

bool stand_alike(const wire::SiteLines& a, const wire::SiteLines& b) {
  const auto alike = [](const wire::SiteLine& x, const wire::SiteLine& y) {
    return x.name() == y.name() && x.ended() == y.ended() && x.unquoted() == y.unquoted() &&
           x.late_from() == y.late_from() && x.last_version() == y.last_version() &&
           (x.due_ns() == 0) == (y.due_ns() == 0) &&
           (x.unquoted() || (x.quoted_ns() == 0) == (y.quoted_ns() == 0));
  };
  return a.active() == b.active() && a.backfilling() == b.backfilling() &&
         a.backlog_ns() == b.backlog_ns() && std::ranges::equal(a.lines(), b.lines(), alike) &&
         std::ranges::equal(a.holes(), b.holes(), {}, &wire::LineHole::until_ns,
                            &wire::LineHole::until_ns);
}

const wire::SiteState& state_of(const wire::LineState* line) {
  return line == nullptr ? wire::SiteState::default_instance() : line->site();
}

/// Such a site is told so by its receipts.
bool is_other_log(const wire::SiteState& site, wire::LogIdentity log) {
  return site.log() != 0 && log != 0 && log != site.log();
}

/// Before a site had an identity, the main log knew only that it had passed up parts.
bool has_started_empty(const wire::SiteState& site, const wire::SitePulse& pulse) {
  return site.log() == 0 && !site.retired() && site.number() != 0 && pulse.after() == 0;
}

/// Another log's line may have brought a price from after the split, which then made a false move.
bool loses_a_split(const PriceTable& book, const wire::SitePart& part) {
  const Splits& known = book.splits();
  return std::ranges::any_of(part.splits(), [&](const wire::Split& split) {
    return known.find(split) == nullptr && split.shares() != split.per() &&
           !known.has_one_like(split) && (book.is_late(split) || known.is_full());
  });
}

/// Parts that are sealed unheard count on from a random number, so that one which the main log has
/// lies among theirs only if it is theirs.
void number_part(wire::SitePart& part, const SiteTable& site, std::optional<std::int64_t> passed_up,
                 std::int64_t clock_ns, Env& env) {
  constexpr std::uint64_t kLots = 1 << 28;
  part.set_unheard(!passed_up);
  part.set_shift(site.shift_past(passed_up.value_or(0)));
  part.set_previous(site.number() + part.shift());
  const std::int64_t next = part.previous() + 1;
  if (passed_up) {
    part.set_number(std::max({next, *passed_up + 1, clock_ns}));
  } else if (site.ends_unheard()) {
    part.set_number(next);
  } else {
    part.set_number(std::max(next, clock_ns) + static_cast<std::int64_t>(env.entropy() % kLots));
  }
}

}  // namespace

/// A site that was restored may have a clock that is behind the numbers of the parts that it has
/// forgotten. So it seals once it has heard how far those went, or else when it must make room.
bool Leader::awaits_numbers() const {
  return !ledger_.settings().site().empty() && !passed_up_ && !Sealer::is_full(ledger_) &&
         !ledger_.has_open_windows_over(Sealer::kMaxOpenWindows);
}

/// Tells the log of each site before anything is sealed, so that steps name it until it is heard.
void Leader::expect_sites() {
  std::erase_if(listed_sites_, [&](const std::string& site_line) {
    const wire::LineState* line = ledger_.find_line(site_line);
    const wire::SiteState& site = state_of(line);
    if (site.expected() || site.retired() || (line != nullptr && !line->has_site())) return true;
    if (!clock_.latest() || !ledger_.lines().has_room_for_site(site_line)) return false;
    wire::SitePart news;
    news.set_previous(site.number());
    news.set_closes(true);
    news.set_listed(true);
    *news.mutable_lines() = site.lines();
    news.mutable_lines()->set_active(line != nullptr && !line->ended());
    store_from_site(site_line, std::move(news), {}, {});
    return true;
  });
}

/// Sites send a restored main log their prices again, and nobody does that for its own lines, which
/// may have run since the backup. So each declared one is missing until it restarts or is retired.
void Leader::await_declared_lines() {
  const auto is_site = [](const auto& entry) { return entry.second.has_site(); };
  const bool has_sites = !cluster_.sites.empty() || std::ranges::any_of(ledger_.lines(), is_site);
  for (const std::string& name : ledger_.settings().lines()) {
    const wire::LineState* line = ledger_.find_line(name);
    if (!has_sites || line == nullptr || !line->ended() || line->moved_ns() != 0) continue;
    wire::OpenLine request;
    request.set_line(name);
    log_run(request, Lines::kForgottenRun, 0);
  }
}

void Leader::restore_line(const std::string& line) {
  const wire::LineState* known = ledger_.find_line(line);
  const bool is_running = known != nullptr && known->run() != 0 && !known->ended();
  if (is_running || !ledger_.lines().has_room_for(line, ledger_.settings())) return;
  // It needs no consent, since the main log keeps a lost line's name for this site.
  if (ownership_of(line, ledger_, cluster_).kind == Ownership::kForeign) return;
  spdlog::warn("line {} was running before this log was restored", line);
  wire::OpenLine request;
  request.set_line(line);
  log_run(request, Lines::kForgottenRun, 0);
  sealer_.note_new_run(line);
  poll();
  sealer_.note_closed(line, env_.now());
}

std::string Leader::obstacle_for(const std::string& line) const {
  const Ownership owner = ownership_of(line, ledger_, cluster_);
  return owner.kind == Ownership::kUnknown ? owner.reason : "";
}

/// The parts go into the log ahead of the seal. If a leader is lost between them, the next one
/// seals the version again and passes up all its prices, which repeats some and loses none.
void Leader::pass_up(std::vector<PricePart> parts, const wire::Step& step) {
  if (parts.empty()) return;
  const Version version = to_version(step.version());
  wire::SitePart head;
  head.set_version(step.version());
  head.set_follows(step.previous());
  const Asked asked = asked_for(ledger_, version);
  head.set_paced(asked != Asked::kNo);
  head.set_paced_live(asked == Asked::kLive);
  head.set_step_s(step.settings().step_s());
  head.set_max_spread_e4(step.settings().max_spread_e4());
  *head.mutable_lines() = describe_lines(ledger_, sealer_.watches(), version - 1s);
  add_reports(*head.mutable_lines(), step, ledger_.site().counts(version));
  for (PricePart& part : parts) {
    number_part(head, ledger_.site(), passed_up_, step.sealed_at_ns(), env_);
    head.set_closes(&part == &parts.back());
    wire::Record record;
    record.set_format(appender_.format());
    *record.mutable_prices()->mutable_part() = head;
    ledger_.apply(record);
    const std::size_t bytes = record.ByteSizeLong() + part.names.size() * 2;
    appender_.append_later(
        std::move(record), {kPriceStream, head.number()}, bytes,
        [part = std::move(part)](wire::Record& whole) { part.pack(*whole.mutable_prices()); });
  }
}

std::optional<wire::SitePulse> Leader::pulse(UnixNanos clock) const {
  const Instant now = env_.now();
  wire::SitePulse pulse;
  pulse.set_after(ledger_.site().number());
  pulse.set_at_ns(count(clock));
  pulse.set_holds(count(sealer_.held(now)));
  *pulse.mutable_lines() = describe_lines(ledger_, sealer_.watches(), ledger_.sealed());
  Version empty_until = ledger_.first_open()
                            ? *ledger_.first_open() - wire::step_of(ledger_.settings())
                            : Version::max();
  // A site with prices still to seal is not lost, whatever became of its producers.
  bool is_lost = !ledger_.first_open();
  bool has_dead_line = false;
  for (const auto& [name, line] : ledger_.lines()) {
    if (line.run() == 0) continue;
    const auto found = sealer_.watches().find(name);
    if (found == sealer_.watches().end() || found->second.run() != line.run()) return std::nullopt;
    const LineWatch& watch = found->second;
    if (now < watch.heard_at() + kJustHeard) pulse.set_heard(true);
    if (has_ended_empty(line) && watch.passed() < ledger_.first_open().value_or(Version::max())) {
      pulse.set_left_passed(std::max(pulse.left_passed(), count(watch.passed())));
    }
    if (line.ended()) continue;
    has_dead_line |=
        now > watch.heard_at() + kHistoryPatience && watch.passed() <= sealer_.elsewhere().sealed;
    // One log would wait for it even while its time stands still, as in a lull or after a leap.
    const bool is_waited_for =
        watch.state() == LineWatch::State::kTimely && now < watch.heard_at() + kHiccup;
    if (is_waited_for || sealer_.is_timely(watch)) pulse.set_timely(true);
    is_lost = is_lost && (watch.closed_at() || refused_since(line, clock));
    // An idle run that has sent nothing earns trust by seals, and this site may never have had one.
    const bool is_left_to_main = line.reached_ns() == 0 && ledger_.sealed() == Version{} &&
                                 watch.state() != LineWatch::State::kStarting;
    if (!is_left_to_main || lag_of(line) > kMaxLag || !watch.is_idle(now)) {
      empty_until = std::min(empty_until, watch.passed());
    } else if (const Duration delay = usual_delay(line); delay > 0s) {
      empty_until = std::min(empty_until, version_at(clock - delay, ledger_.settings()));
    }
  }
  // With no line left to hear, the site still owes the prices that the main log is waiting for.
  const auto has_ended = [](const wire::SiteLine& line) { return line.ended(); };
  if (ledger_.first_open() && *ledger_.first_open() <= sealer_.elsewhere().passed &&
      std::ranges::all_of(pulse.lines().lines(), has_ended)) {
    pulse.set_heard(true);
  }
  // A site that has never had a quote can seal nothing, so the main log has to give that line up.
  if (has_dead_line && ledger_.sealed() == Version{} && !ledger_.first_open())
    pulse.set_heard(false);
  pulse.set_lost(is_lost);
  if (!pulse.lines().backfilling()) pulse.set_empty_until(count(empty_until));
  return pulse;
}

void Leader::note_elsewhere(const Sealer::Elsewhere& elsewhere) {
  sealer_.note_elsewhere(elsewhere);
  poll();
}

Sealer::Elsewhere Leader::beside(const std::string& site_line) const {
  Sealer::Elsewhere others{.passed = std::max(ledger_.sealed(), sealer_.left_passed()),
                           .sealed = ledger_.sealed()};
  for (const auto& [name, watch] : sealer_.watches()) {
    const wire::LineState* line = ledger_.find_line(name);
    if (name == site_line || line == nullptr) continue;
    others.backlog_since = std::max(others.backlog_since, to_time(line->timing().backlog_ns()));
    if (line->reached_ns() == 0 && !has_ended_empty(*line)) continue;
    others.passed = std::max(others.passed, watch.passed());
    others.is_timely |= sealer_.is_timely(watch);
  }
  return others;
}

void Leader::take(const std::string& site_line, const wire::SitePrices& prices) {
  const wire::SitePart& part = prices.part();
  const wire::SiteState& site = state_of(ledger_.find_line(site_line));
  if (is_other_log(site, part.log())) return;
  const std::int64_t stored = site.number();
  // A part after a gap was meant for an earlier leadership. The site has been told, and resends.
  if (part.number() <= stored || part.previous() > stored) return;
  const std::uint32_t step_s = ledger_.settings().step_s();
  if (part.step_s() != step_s || part.version() <= 0 || part.version() % step_s != 0) {
    throw Error("the site's step is {} s, but that of the main log is {} s", part.step_s(), step_s);
  }
  if (to_version(part.version()) >
      std::chrono::floor<std::chrono::seconds>(*clock_.latest() + kMaxLead)) {
    throw Error("the site's clock is more than a second ahead of that of the main log");
  }
  std::vector<Quote> quotes;
  std::vector<std::string> names = unpack_prices(prices, quotes);
  // What a restored site seals again is older than what it had passed up, so it must lose a tie.
  if (part.version() <= (part.previous() < stored ? site.version() : site.restored_until())) {
    for (Quote& quote : quotes) quote.time -= 1ns;
  }
  if (to_version(part.version()) >= ledger_.sealed()) sealer_.note_part(site_line, env_.now());
  store_from_site(site_line, part, std::move(names), std::move(quotes));
  if (part.closes() && part.number() < count(*clock_.latest())) {
    env_.metrics().time("site_transit", *clock_.latest() - to_time(part.number()));
  }
  poll();
}

void Leader::take(const std::string& site_line, const wire::SitePulse& pulse) {
  const std::optional<UnixNanos> clock = clock_.earliest();
  if (!clock) return;
  const wire::LineState* line = ledger_.find_line(site_line);
  const wire::SiteState& site = state_of(line);
  if (is_other_log(site, pulse.log()) || has_started_empty(site, pulse)) return;
  // What a pulse says of the site's lines holds only once all that came before it is here.
  const bool is_current = pulse.after() == site.number() ||
                          (pulse.after() < site.number() &&
                           to_time(pulse.at_ns()) - kRestoredAfter > to_time(site.number()));
  if (is_current &&
      (line == nullptr || site.retired() || site.log() != pulse.log() ||
       site.behind() != site.number() - pulse.after() || line->ended() == pulse.lines().active() ||
       !stand_alike(pulse.lines(), site.lines()))) {
    wire::SitePart news;
    news.set_previous(pulse.after());
    news.set_closes(true);
    news.set_log(pulse.log());
    *news.mutable_lines() = pulse.lines();
    store_from_site(site_line, std::move(news), {}, {});
    line = ledger_.find_line(site_line);
  }
  if (is_current) {
    sealer_.note_word(site_line, to_time(pulse.at_ns()), to_version(pulse.holds()));
    const Version passed = to_version(pulse.left_passed());
    if (passed <= *clock + wire::step_of(ledger_.settings())) sealer_.note_left_passed(passed);
  }
  const bool is_running = line != nullptr && !line->ended();
  // A pulse that is ahead of its part, as between a seal and its commit, takes nothing back.
  if (is_running && is_current && (pulse.heard() || pulse.timely())) {
    sealer_.note_said_timely(*line, ledger_.settings(), env_.now(),
                             pulse.timely() && to_time(pulse.at_ns()) + kMaxLag > *clock);
  }
  if (is_running && pulse.heard()) {
    sealer_.note_heard(*line, ledger_.settings(), env_.now(), *clock,
                       is_current ? to_version(pulse.empty_until()) : Version{});
  } else if (is_running && pulse.lost() && is_current) {
    sealer_.note_closed(site_line, env_.now());
  }
  poll();
}

/// The line has a run for each stretch of time in which the site is active.
void Leader::store_from_site(const std::string& site_line, wire::SitePart part,
                             std::vector<std::string> names, std::vector<Quote> quotes) {
  bound_lines(*part.mutable_lines(), site_line);
  validate(part.lines());
  const wire::LineState* line = ledger_.find_line(site_line);
  if (line != nullptr && !line->has_site() && !line->ended()) {
    throw Error("a producer has the line \"{}\", which the site needs; retire it", site_line);
  }
  if (line == nullptr || line->ended()) {
    if (!ledger_.lines().has_room_for_site(site_line)) {
      throw Error("the main log has known {} sites already: reuse the name of one",
                  wire::kMaxLines);
    }
    if (part.lines().active()) spdlog::info("line {} starts a new run", site_line);
    wire::Record record;
    record.mutable_run()->set_line(site_line);
    record.mutable_run()->set_run(env_.entropy() | 1);
    record.mutable_run()->set_site(true);
    apply_and_append(record);
    line = ledger_.find_line(site_line);
  }
  wire::Record record;
  wire::QuotesRecord& logged = *record.mutable_quotes();
  logged.set_line(site_line);
  logged.set_through(line->through() + quotes.size());
  logged.set_ends(part.closes() && !part.lines().active());
  logged.set_arrived_ns(count(*clock_.latest()));
  Intake::Symbols symbols{.names = std::move(names)};
  symbols.logged_as.find_all(symbols.names, ledger_.book().symbols());
  intake_.sift(symbols, line->through() + 1, *clock_.latest(), quotes, logged);
  Intake::join_surplus_refusals(logged);
  for (const wire::RefusedQuotes& refusal : logged.refusals()) {
    spdlog::warn("line {}: prices were refused: {}", site_line, refusal.reason());
  }
  logged.set_reached_ns(part.closes() ? count(UnixNanos{to_version(part.version())}) : 0);
  const Version version = to_version(part.version());
  const bool is_misjudged = part.max_spread_e4() != 0 && version > ledger_.sealed() &&
                            part.max_spread_e4() != ledger_.book().spreads().at(version);
  part.set_differs(is_misjudged || !logged.refusals().empty() ||
                   loses_a_split(ledger_.book(), part));
  part.set_behind(line->site().number() - part.previous());
  *logged.mutable_site() = std::move(part);
  const bool returns = line->site().retired();
  log_quotes(record, std::move(quotes));
  if (returns) review_round();
}

}  // namespace comove
