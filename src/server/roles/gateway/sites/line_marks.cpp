#include "roles/gateway/sites/line_marks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/sites/line_holds.hpp"
#include "roles/gateway/twins/twin_book.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

wire::LineMark own_mark(const Lines& lines, const std::string& name) {
  const wire::LineState* line = lines.remembered(name);
  wire::LineMark mark = line == nullptr ? wire::LineMark{} : mark_of(*line);
  mark.set_line(name);
  return mark;
}

}  // namespace

void note_mark(wire::LineState& line, const wire::QuotesRecord& record, std::size_t quotes) {
  if (record.cursor().empty() && (quotes == 0 || line.mark().run() == line.run())) return;
  line.mutable_mark()->set_run(line.run());
  line.mutable_mark()->set_at_ns(record.arrived_ns());
  if (quotes > 0) {
    line.mutable_mark()->set_reached_ns(std::max(line.mark().reached_ns(), record.reached_ns()));
  }
}

wire::LineMark mark_of(const wire::LineState& line) {
  wire::LineMark mark = line.mark();
  mark.set_line(line.name());
  mark.set_cursor(line.cursor());
  // A checkpoint of format 3 has cursors without marks. They are older than any with one.
  if (mark.at_ns() == 0 && !mark.cursor().empty()) mark.set_at_ns(1);
  mark.set_reached_ns(
      mark.cursor().empty() ? 0 : std::max(mark.reached_ns(), line.timing().newest_ns()));
  return mark;
}

void validate(const wire::LineMark& mark) {
  if (!wire::is_name(mark.line()) || mark.cursor().size() > kMaxCursorBytes) {
    throw Error("a site sent an invalid cursor");
  }
}

std::vector<wire::LineMark> keep_marks(wire::SiteState& site, const wire::SitePart& part) {
  auto& marks = *site.mutable_marks();
  std::vector<wire::LineMark> dropped;
  const auto keep = [&](const wire::LineMark& mark) {
    auto old = std::ranges::find(marks, mark.line(), &wire::LineMark::line);
    if (mark.at_ns() == 0) {
      // The site has dropped the cursor, and what it passed up need not have been the last.
      if (mark.forgotten_until_ns() == 0) return;
      dropped.push_back(old == marks.end() ? mark : *old);
      return dropped.back().set_reached_ns(mark.forgotten_until_ns());
    }
    if (old == marks.end() && std::cmp_greater_equal(marks.size(), Lines::kMaxEvictedCursors)) {
      old = marks.begin();
      dropped.push_back(*old);
    }
    if (old != marks.end()) marks.erase(old);
    *marks.Add() = mark;
  };
  std::ranges::for_each(part.marks(), keep);
  std::ranges::for_each(part.holds().released(), keep);
  return dropped;
}

std::int64_t marked_ns(const wire::SiteState& site) {
  std::int64_t newest = 0;
  for (const wire::LineMark& mark : site.marks()) newest = std::max(newest, mark.at_ns());
  return newest;
}

wire::LineMark newest_mark(const Lines& lines, const std::string& name, std::string_view asker) {
  wire::LineMark newest = own_mark(lines, name);
  const wire::LineState* keeper = nullptr;
  std::int64_t asker_at_ns = 0;
  for (const auto& [site_line, site] : lines) {
    for (const wire::LineMark& mark : site.site().marks()) {
      if (mark.line() != name) continue;
      if (site_line == asker) {
        asker_at_ns = mark.at_ns();
      } else if (mark.at_ns() > newest.at_ns()) {
        newest = mark;
      }
    }
    if (site_line != asker && keeps_line(site, name)) keeper = &site;
  }
  newest.set_held_by(keeper == nullptr ? "" : keeper->name());
  newest.set_ticket(keeper == nullptr ? 0 : ticket_of(keeper->site(), name));
  newest.set_asker_at_ns(asker_at_ns);
  newest.set_forgotten_until_ns(count(lines.forgotten_until()));
  return newest;
}

std::uint64_t run_of(const wire::OpenLine& request) {
  return request.twin().empty() ? request.run() : twin_run(request.twin());
}

bool is_arrival(const Lines& lines, const wire::OpenLine& request) {
  if (request.retires() || !wire::is_name(request.line())) return false;
  const wire::LineState* line = lines.find(request.line());
  return line == nullptr || line->run() != run_of(request);
}

Admission admit_after(const wire::LineMark& newest, const Lines& lines,
                      const wire::OpenLine& request) {
  if (!newest.held_by().empty()) {
    return {.waits = true,
            .notice = fmt::format(
                "the line has not ended at {1}, or that site is out of reach, so it may have more "
                "of it. End its producer there, or run `comove retire {0}` with the old cluster "
                "file, or `comove retire {1}` if that site is gone for good",
                request.line(), newest.held_by())};
  }
  Admission admission{.forgotten_until = to_time(newest.forgotten_until_ns()),
                      .ticket = newest.ticket()};
  const std::int64_t own_at_ns = own_mark(lines, request.line()).at_ns();
  if (newest.at_ns() <= own_at_ns) {
    // A line that has been away, and of which the main log has no mark, may have lost a later one.
    const wire::LineState* line = lines.remembered(request.line());
    admission.forgets_cursor = line != nullptr && line->released() && newest.at_ns() == 0 &&
                               newest.asker_at_ns() == 0 && newest.forgotten_until_ns() != 0;
    return admission;
  }
  if (newest.run() == run_of(request)) {
    throw Error(
        "these twins have stored quotes of line \"{}\" in another log, and only that one knows "
        "their numbers. Go on there, or give the twins a new name and only quotes that are new",
        request.line());
  }
  const bool has_dropped_a_later = own_at_ns == 0 && newest.asker_at_ns() > newest.at_ns() &&
                                   lines.forgotten_until() != UnixNanos{};
  if (!has_dropped_a_later) admission.cursor = newest.cursor();
  admission.forgets_cursor = admission.cursor.empty();
  return admission;
}

}  // namespace comove
