#include "roles/gateway/sites/site_losses.hpp"

#include <algorithm>
#include <string>

#include "roles/gateway/twins/twin_table.hpp"
#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove {
namespace {

/// The site's own name stands for further lines.
constexpr int kMaxLosses = 4 * wire::kMaxLines;

/// A site that has been restored may say that a running line has ended, or not list it at all.
void note_lost_lines(wire::SiteState& site, const wire::SitePart& part) {
  auto& lost = *site.mutable_lost_lines();
  if (part.behind() > site.behind()) {
    site.set_restored_until(site.version());
    for (const wire::SiteLine& line : site.lines().lines()) {
      if (!line.ended() && lost.size() < wire::kMaxLines &&
          std::ranges::count(lost, line.name()) == 0) {
        site.add_lost_lines(line.name());
      }
    }
  }
  site.set_behind(part.number() == 0 ? part.behind() : 0);
  const auto is_found = [&](const std::string& name) {
    return std::ranges::any_of(part.lines().lines(), [&](const wire::SiteLine& line) {
      return line.name() == name && (!line.ended() || line.quotes() > 0);
    });
  };
  lost.erase(std::remove_if(lost.begin(), lost.end(), is_found), lost.end());
}

/// The main log keeps the prices of twins, but a restored site may have forgotten their holes. If
/// it has forgotten their run, it cannot tell either what they skip when they return.
void note_forgotten_twins(wire::LineState& line, const wire::SitePart& part) {
  const wire::SiteLines& before = line.site().lines();
  for (const wire::LineHole& hole : before.holes()) {
    add_loss(line, hole.line(), to_time(hole.from_ns()), to_time(hole.until_ns()));
  }
  for (const wire::SiteLine& each : before.lines()) {
    const auto has_run = [&](const wire::SiteLine& now) {
      return now.name() == each.name() && now.twin_run() == each.twin_run() && !now.unquoted() &&
             now.twins_reached_ns() != 0;
    };
    if (each.twins_reached_ns() == 0 || std::ranges::any_of(part.lines().lines(), has_run))
      continue;
    const UnixNanos reached = to_time(each.twins_reached_ns());
    add_loss(line, each.name(), reached, reached);
  }
}

}  // namespace

void add_loss(wire::LineState& line, const std::string& name, UnixNanos from, UnixNanos until) {
  auto& losses = *line.mutable_site()->mutable_losses();
  const std::string& named = losses.size() < kMaxLosses ? name : line.name();
  const std::int64_t from_ns = count(from);
  const auto known = std::ranges::find(losses, named, &wire::LineHole::line);
  const bool is_new = known == losses.end();
  wire::LineHole& loss = is_new ? *losses.Add() : *known;
  loss.set_line(named);
  loss.set_from_ns(is_new ? from_ns : std::min(loss.from_ns(), from_ns));
  loss.set_until_ns(std::max(loss.until_ns(), count(until)));
}

void note_losses(wire::LineState& line, const wire::SitePart& part) {
  const wire::SiteState& site = line.site();
  const Version version = to_version(part.version());
  if (part.follows_loss()) {
    const Version after = to_version(site.version());
    // Any line may have come and gone in the lost parts, so the site stands for the unlisted ones.
    add_loss(line, line.name(), after, version);
    for (const wire::SiteLines* lines : {&site.lines(), &part.lines()}) {
      for (const wire::SiteLine& each : lines->lines()) {
        if (!each.ended()) add_loss(line, each.name(), after, version);
      }
    }
  }
  for (const wire::SiteLine& each : part.lines().lines()) {
    if (part.differs() && each.quotes() > 0) {
      add_loss(line, each.name(), version - std::chrono::seconds{part.step_s()}, version);
    }
  }
  // The site drops a hole once its own windows have passed it, and the main log's may not have.
  const UnixNanos since = to_time(part.lines().holes_since_ns());
  for (const wire::LineHole& hole : site.lines().holes()) {
    const UnixNanos from = to_time(hole.from_ns());
    if (from < since)
      add_loss(line, hole.line(), from, std::min(to_time(hole.until_ns()), since - 1ns));
  }
  if (part.behind() > site.behind()) note_forgotten_twins(line, part);
  note_lost_lines(*line.mutable_site(), part);
}

void name_losses(wire::SiteState& site, wire::Step& step) {
  for (const std::string& name : site.lost_lines()) name_for_hole(name, step);
  // A price starts a return for up to `max_gap` steps.
  const UnixNanos since =
      wire::oldest_needed(step) - (step.settings().max_gap() + 1) * wire::step_of(step.settings());
  auto& losses = *site.mutable_losses();
  const auto is_past = [&](const wire::LineHole& loss) { return to_time(loss.until_ns()) < since; };
  losses.erase(std::remove_if(losses.begin(), losses.end(), is_past), losses.end());
  for (const wire::LineHole& loss : losses) {
    if (to_time(loss.from_ns()) < to_version(step.version())) name_for_hole(loss.line(), step);
  }
}

}  // namespace comove
