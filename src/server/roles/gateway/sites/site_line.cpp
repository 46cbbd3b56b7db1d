#include "roles/gateway/sites/site_line.hpp"

#include <algorithm>
#include <string>

#include "roles/gateway/ingest/stamps.hpp"
#include "roles/gateway/sites/site_losses.hpp"
#include "roles/gateway/state/line_timing.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr int kMaxNotes = 1024;

/// The element with that name, or null.
auto* find_named(auto& elements, const std::string& name) {
  const auto found =
      std::ranges::find_if(elements, [&](auto& each) { return each.name() == name; });
  return found == elements.end() ? nullptr : &*found;
}

wire::SiteNote* last_note(wire::SiteState& site, const std::string& line) {
  auto& notes = *site.mutable_notes();
  const auto found = std::find_if(notes.rbegin(), notes.rend(),
                                  [&](const wire::SiteNote& note) { return note.line() == line; });
  return found == notes.rend() ? nullptr : &*found;
}

/// The version was sealed without this part. If that is its first, all its quotes count as late. A
/// site does not know how many of them a further part stands for, so that names their lines.
void note_late_part(wire::LineState& state, const wire::SitePart& part, Version sealed) {
  wire::SiteState& site = *state.mutable_site();
  const bool is_further = site.late_version() == part.version();
  site.set_late_version(part.version());
  for (const wire::SiteLine& line : part.lines().lines()) {
    if (line.quotes() == 0) continue;
    wire::SiteNote* note = last_note(site, line.name());
    if (note == nullptr || note->until() != 0) {
      if (is_further) {
        add_loss(state, line.name(), sealed, sealed + std::chrono::seconds{part.step_s()});
        continue;
      }
      note = site.add_notes();
      note->set_line(line.name());
    }
    if (!is_further) note->set_late_quotes(note->late_quotes() + line.quotes());
  }
}

/// Keeps what the site said of a version until the main log seals that.
void note_version(wire::SiteState& site, const wire::SitePart& part) {
  for (const wire::SiteLine& line : part.lines().lines()) {
    if (!line.missing() && !line.silent() && !line.overdue() && line.late_quotes() == 0) continue;
    wire::SiteNote* note = last_note(site, line.name());
    // Before its first version a site knows nothing of its lines. A lull may have begun anywhere in
    // the versions that the site has passed over, so there its time decides.
    const bool is_dated =
        (line.silent() && line.quoted_ns() != 0) || (line.overdue() && line.due_ns() != 0);
    const std::int64_t after = part.follows() == 0 ? part.version() - 1
                               : is_dated          ? part.version() - part.step_s()
                                                   : part.follows();
    const bool goes_on = note != nullptr && note->until() == (is_dated ? after : part.follows()) &&
                         note->missing() == line.missing() && note->silent() == line.silent() &&
                         note->overdue() == line.overdue() && note->late_quotes() == 0;
    if (!goes_on) {
      note = site.add_notes();
      note->set_line(line.name());
      note->set_after(after);
      note->set_missing(line.missing());
      note->set_silent(line.silent());
      note->set_overdue(line.overdue());
    }
    note->set_until(part.version());
    note->set_late_quotes(line.late_quotes());
  }
}

/// A site may have sealed versions that the main log has not. Quotes that came too late for those
/// are reported with the site's next version, so the steps until then name their lines as missing.
void note_late_at_site(wire::SiteState& site, const wire::SitePart& part, Version sealed) {
  const std::int64_t until = part.number() == 0 ? site.version() : part.follows();
  if (until <= count(sealed)) return;
  for (const wire::SiteLine& line : part.lines().lines()) {
    if (line.late_from() == 0) continue;
    const auto is_same = [&](const wire::SiteNote& note) {
      return note.line() == line.name() && note.missing() && note.until() == until;
    };
    const auto known = std::ranges::find_if(*site.mutable_notes(), is_same);
    const bool is_new = known == site.notes().end();
    wire::SiteNote& note = is_new ? *site.add_notes() : *known;
    note.set_line(line.name());
    note.set_after(std::min(line.late_from() - 1, is_new ? until : note.after()));
    note.set_until(until);
    note.set_missing(true);
  }
}

void replace_lines(wire::SiteState& site, const wire::SitePart& part) {
  wire::SiteLines lines = part.lines();
  for (wire::SiteLine& line : *lines.mutable_lines()) {
    const wire::SiteLine* known = find_named(site.lines().lines(), line.name());
    line.set_late_quotes(known == nullptr ? 0 : known->late_quotes());
    if (known == nullptr) continue;
    if (line.unquoted() && line.quoted_ns() == 0) line.set_quoted_ns(known->quoted_ns());
    if (part.number() != 0) continue;
    line.set_lag_ms(known->lag_ms());
    line.set_silent(known->silent() && known->unquoted() == line.unquoted());
  }
  *site.mutable_lines() = std::move(lines);
}

/// While the site stands still, its lines are at least as far behind as it is.
std::int64_t lag_ms(const wire::LineState& site, const wire::SiteLine& line,
                    const wire::LineReport& own, Version sealed) {
  const bool is_behind = to_version(site.site().version()) < sealed;
  return is_behind ? std::max(own.lag_ms(), line.lag_ms()) : line.lag_ms();
}

wire::LineReport& report_for(wire::Step& step, const std::string& name) {
  wire::LineReport* report = find_named(*step.mutable_lines(), name);
  if (report == nullptr) (report = step.add_lines())->set_name(name);
  return *report;
}

void name_missing(wire::Step& step, const std::string& name) {
  if (std::ranges::count(step.missing_lines(), name) == 0) step.add_missing_lines(name);
}

/// No part need come for a version without quotes, so a line's lull is measured here too.
void name_lulls(wire::SiteState& site, wire::Step& step) {
  const Version version = to_version(step.version());
  const Version recent = version - step.settings().max_gap() * wire::step_of(step.settings());
  for (wire::SiteLine& line : *site.mutable_lines()->mutable_lines()) {
    if (line.ended()) continue;
    if (line.unquoted() && line.quoted_ns() == 0) line.set_quoted_ns(count(UnixNanos{version}));
    const bool is_missing = std::ranges::count(step.missing_lines(), line.name()) > 0;
    if (line.quoted_ns() != 0) line.set_silent(to_time(line.quoted_ns()) < recent && !is_missing);
    const bool is_silent = line.quoted_ns() != 0 && line.silent();
    const bool is_overdue = line.due_ns() != 0 && to_time(line.due_ns()) < version && !is_missing;
    if (!is_silent && !is_overdue) continue;
    wire::LineReport& report = report_for(step, line.name());
    report.set_silent(report.silent() || is_silent);
    report.set_overdue(!report.silent());
  }
}

/// A time from a clock that was fast would hide each later backlog until that time had come.
void note_backlog(wire::LineTiming& timing, std::int64_t since_ns, UnixNanos clock) {
  if (to_time(since_ns) > clock + kMaxLead) return;
  timing.set_backlog_ns(std::max(timing.backlog_ns(), since_ns));
}

}  // namespace

void take_from_site(wire::LineState& line, const wire::QuotesRecord& record, Version sealed) {
  const wire::SitePart& part = record.site();
  wire::SiteState& site = *line.mutable_site();
  site.set_retired(false);
  line.clear_cursor();
  if (part.log() != 0) site.set_log(part.log());
  if (part.log() != 0 || part.listed()) site.set_expected(true);
  note_losses(line, part);
  note_late_at_site(site, part, sealed);
  replace_lines(site, part);
  wire::LineTiming& timing = *line.mutable_timing();
  note_backlog(timing, part.lines().backlog_ns(), to_time(record.arrived_ns()));
  if (part.number() == 0) return;

  site.set_number(part.number());
  if (part.closes()) site.set_version(std::max(site.version(), part.version()));
  if (part.paced()) {
    site.set_paced_until(std::max(site.paced_until(), part.version()));
    site.set_paced_live(part.paced_live());
  }

  const UnixNanos version = to_version(part.version());
  timing.set_vouched_ns(line.reached_ns());
  timing.set_lag_ns(std::max<std::int64_t>(record.arrived_ns() - count(version), 0));
  if (lag_of(line) <= kMaxLag) timing.set_caught_up(true);
  // A first part may be as old as the site's own wait for a line makes it, and is no backlog then.
  if (line.moves() == 0 && lag_of(line) > 2 * kMaxLag) timing.set_backlog_ns(record.arrived_ns());
  line.set_moves(line.moves() + 1);

  if (version <= sealed) {
    note_late_part(line, part, sealed);
  } else if (part.closes()) {
    note_version(site, part);
  } else {
    site.set_late_version(part.version());  // The rest of it may be.
  }
}

void retire_site(wire::LineState& line) {
  wire::SiteState& site = *line.mutable_site();
  site.set_retired(true);
  site.set_expected(false);
  site.clear_log();
  site.clear_lost_lines();
  for (wire::SiteLine& each : *site.mutable_lines()->mutable_lines()) each.set_ended(true);
}

const wire::SiteLine* line_at_site(const wire::LineState& line, const std::string& name) {
  return find_named(line.site().lines().lines(), name);
}

void name_unheard_site(const wire::LineState& line, wire::Step& step) {
  for (const wire::SiteLine& each : line.site().lines().lines()) {
    if (is_declared(each.name(), step.settings())) name_missing(step, each.name());
  }
  name_missing(step, line.name());
}

void seal_site(wire::LineState& line, const wire::LineReport& own, wire::Step& step) {
  wire::SiteState& site = *line.mutable_site();
  const Version version = to_version(step.version());
  bool names_any = false;
  for (const wire::SiteLine& each : site.lines().lines()) {
    if (each.ended() || line.ended()) continue;
    report_for(step, each.name()).set_lag_ms(lag_ms(line, each, own, version));
    if (line.misses() > 0) name_missing(step, each.name());
    names_any = true;
  }
  // Lines have ended, but their last quotes have yet to come, or the site cannot say so.
  const auto is_owed = [&](const auto& each) { return each.last_version() > site.version(); };
  if (line.misses() > 0 && (!names_any || std::ranges::any_of(site.lines().lines(), is_owed))) {
    name_missing(step, line.name());
  }
  name_losses(site, step);

  for (const wire::SiteNote& note : site.notes()) {
    if (note.after() < step.version() && step.version() <= note.until()) {
      if (note.missing()) name_missing(step, note.line());
      if (note.silent()) report_for(step, note.line()).set_silent(true);
      if (note.overdue()) report_for(step, note.line()).set_overdue(true);
    }
    if (note.until() > step.version() || note.late_quotes() == 0) continue;
    wire::LineReport& report = report_for(step, note.line());
    report.set_late_quotes(report.late_quotes() + note.late_quotes());
    if (auto* known = find_named(*site.mutable_lines()->mutable_lines(), note.line())) {
      known->set_late_quotes(known->late_quotes() + note.late_quotes());
    }
  }
  name_lulls(site, step);
  auto& notes = *site.mutable_notes();
  const auto is_told = [&](const wire::SiteNote& note) { return note.until() <= step.version(); };
  notes.erase(std::remove_if(notes.begin(), notes.end(), is_told), notes.end());
}

std::vector<wire::LineReport> site_reports(const wire::LineState& line, const wire::LineReport& own,
                                           Version sealed) {
  std::vector<wire::LineReport> reports;
  for (const wire::SiteLine& each : line.site().lines().lines()) {
    if (each.ended()) continue;
    wire::LineReport& report = reports.emplace_back();
    report.set_name(each.name());
    report.set_lag_ms(lag_ms(line, each, own, sealed));
    report.set_late_quotes(each.late_quotes());
    report.set_silent(each.silent() && line.misses() == 0);
  }
  return reports;
}

bool has_many_notes(const wire::LineState& line) { return line.site().notes_size() > kMaxNotes; }

}  // namespace comove
