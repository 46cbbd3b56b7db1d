#include "roles/gateway/state/lines.hpp"

#include <algorithm>
#include <functional>
#include <span>

#include "market/number_ranges.hpp"
#include "market/price_table.hpp"
#include "roles/gateway/sites/site_line.hpp"
#include "roles/gateway/state/budget.hpp"
#include "roles/gateway/state/floor.hpp"
#include "roles/gateway/state/line_time.hpp"
#include "roles/gateway/state/line_timing.hpp"
#include "roles/gateway/state/owed_places.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr int kFencedRunsKept = 16;
constexpr int kRefusalsKept = 64;
/// A line that has missed this many seals may lose its place to a new one.
constexpr std::uint32_t kMissesWhenDead = 60;

/// Stands for a run whose number is no longer known.
constexpr std::uint64_t kLostRun = 1;

/// Whether anything of the line must be kept for good.
bool has_trace(const wire::LineState& line) {
  return !line.cursor().empty() || line.floor().time_ns() != 0 || line.floor().cursor_is_void();
}

bool is_dead(const wire::LineState& line) {
  return line.ended() || line.misses() >= kMissesWhenDead;
}

template <typename Field>
void keep_last(Field& field, int limit) {
  if (field.size() > limit) field.erase(field.begin(), field.end() - limit);
}

/// Makes room without forgetting: a quote outside every range must be one that was stored.
void join_closest(google::protobuf::RepeatedPtrField<wire::RefusedQuotes>& ranges) {
  const auto gap_after = [&](int i) { return ranges[i + 1].first() - ranges[i].last() - 1; };
  int best = 0;
  // Only the older half, so that the ranges which a producer has yet to hear of stay exact.
  for (int i = 1; i < ranges.size() / 2; ++i) best = gap_after(i) < gap_after(best) ? i : best;
  ranges[best].set_stored(ranges[best].stored() + gap_after(best) + ranges[best + 1].stored());
  ranges[best].set_last(ranges[best + 1].last());
  ranges.DeleteSubrange(best + 1, 1);
}

/// Fills are not the line's disorder. Windows wait for them only while a gap is unchecked.
QuoteBatch without_stragglers(const wire::LineState& line, std::span<const Quote> fills) {
  const UnixNanos oldest = to_time(line.timing().newest_ns());
  const auto is_timely = [&](const Quote& quote) { return quote.time >= oldest; };
  return std::vector(std::ranges::find_if(fills, is_timely), fills.end());
}

/// The quotes are in the order of their numbers.
QuoteBatch without_fills(const wire::TwinNumbers& twin, std::uint64_t through,
                         std::span<const Quote> quotes) {
  std::size_t fresh = 0;
  for (const auto [first, last] : from_wire(twin.stored(), twin.first())) {
    if (last > through) fresh += last - std::max(first - 1, through);
  }
  return std::vector(quotes.end() - std::min(fresh, quotes.size()), quotes.end());
}

wire::LineReport report_of(const wire::LineState& line, UnixNanos clock, Version sealed,
                           const wire::Settings& settings) {
  wire::LineReport report;
  report.set_name(line.name());
  const bool is_missing = line.misses() > 0;
  Duration lag = lag_of(line);
  // A line that has stopped falls further behind than it was when it last moved. One that is only
  // quiet does not, since versions go on being sealed with it.
  if (reached_time(line) != UnixNanos{}) {
    const Version next = is_missing ? Version{} : sealed + wire::step_of(settings);
    lag = std::max(lag, clock - std::max<UnixNanos>(reached_time(line), next));
  }
  report.set_lag_ms(lag / 1ms);
  report.set_silent(!is_missing && !line.ended() && line.quoted_ns() != 0 &&
                    to_time(line.quoted_ns()) <
                        sealed - settings.max_gap() * wire::step_of(settings));
  report.set_overdue(!is_missing && !line.ended() && !report.silent() && is_overdue(line, sealed));
  return report;
}

}  // namespace

Lines::Lines(const wire::LedgerState& state)
    : evicted_(state.evicted_lines().begin(), state.evicted_lines().end()),
      shelf_(state.shelf()),
      left_passed_(to_version(state.left_passed())),
      left_paced_(to_version(state.left_paced())),
      live_(state.live()) {
  for (const wire::LineState& saved : state.lines()) {
    wire::LineState& line = lines_[saved.name()] = saved;
    // Formats 1 and 2 counted no moves, and believed every quote.
    if (state.format() < 3 && line.moves() == 0 && line.reached_ns() != 0) {
      line.set_moves(1);
      if (reached_time(line) == UnixNanos{})
        line.mutable_timing()->set_newest_ns(line.reached_ns());
      settle(*line.mutable_timing());
    }
  }
}

void Lines::save(wire::LedgerState& state) const {
  for (const auto& [name, line] : lines_) *state.add_lines() = line;
  state.mutable_evicted_lines()->Add(evicted_.begin(), evicted_.end());
  shelf_.save(*state.mutable_shelf());
  state.set_left_passed(count(left_passed_));
  state.set_left_paced(count(left_paced_));
  state.set_live(live_);
}

void Lines::declare(const wire::Settings& settings) {
  std::erase_if(lines_, [](const auto& entry) { return entry.second.run() == 0; });
  await_declared(settings);
}

/// A declared line is awaited here unless a site has it, and so again if that site forgets it.
void Lines::await_declared(const wire::Settings& settings) {
  for (const std::string& name : settings.lines()) {
    const auto has_it = [&](const auto& entry) { return line_at_site(entry.second, name); };
    if (std::ranges::none_of(lines_, has_it)) {
      lines_[name].set_name(name);
    } else if (const wire::LineState* line = find(name); line != nullptr && line->run() == 0) {
      lines_.erase(name);
    }
  }
}

void Lines::take(const wire::QuotesRecord& record, const QuoteBatch& quotes, Version sealed,
                 const wire::Settings& settings) {
  // A leader of release 0.4.0 could keep a line that its replicas had displaced.
  if (!lines_.contains(record.line())) {
    recall(record.line(), lines_[record.line()]);
    lines_[record.line()].set_run(kLostRun);
  }
  wire::LineState& line = lines_.at(record.line());
  const bool fills = record.has_twin() && record.twin().first() <= line.through();
  const auto fresh = fills ? without_fills(record.twin(), line.through(), quotes.quotes()) : quotes;
  if (const wire::TwinNumbers& twin = record.twin(); twin.starts()) {
    if (!twin.every_version()) keep_asked(line, settings);
    line.set_history(twin.history());
    line.set_every_version(twin.every_version());
  }
  line.set_through(record.through());
  line.set_reached_ns(std::max(line.reached_ns(), record.reached_ns()));
  line.set_ended(record.ends());
  line.set_moved_ns(record.moved() ? record.arrived_ns() : 0);
  if (record.has_site()) {
    take_from_site(line, record, sealed);
    if (record.reached_ns() != 0) live_ = lag_of(line) <= kMaxLag;
    return await_declared(settings);
  }
  if (line.has_site() && record.ends()) retire_site(line);
  if (!record.cursor().empty()) line.set_cursor(record.cursor());
  settle_owed(line, record);
  raise_floor(line, record, quotes);
  learn(line, record, fills ? without_stragglers(line, quotes.quotes()) : quotes);
  if (record.reached_ns() != 0) live_ = lag_of(line) <= kMaxLag;

  const auto late = quotes.count_before(sealed);
  const Version by_any = std::max(sealed, to_version(record.sealed_by_main()));
  line.set_too_late(line.too_late() +
                    (by_any > sealed || fills ? fresh.count_before(by_any) : late));
  line.set_late_quotes(line.late_quotes() + late);
  line.set_unreported_late_quotes(line.unreported_late_quotes() + late);
  // The last usable quote stands for the newest, so that one test usually serves a whole batch.
  if (const std::optional<UnixNanos> usable = quotes.last_usable(settings.max_spread_e4())) {
    const UnixNanos quoted = std::min(*usable, reached_time(line));
    line.set_quoted_ns(std::max(line.quoted_ns(), count(quoted)));
  }

  // A number that one twin had refused may yet be stored from another.
  if (record.has_twin()) return;
  for (const wire::RefusedQuotes& refusal : record.refusals()) {
    line.set_refused(line.refused() + refusal.last() - refusal.first() + 1 - refusal.stored());
    *line.add_refusals() = refusal;
    if (line.refusals_size() > kRefusalsKept) join_closest(*line.mutable_refusals());
  }
}

void Lines::seal(wire::Step& step) {
  const Version version = to_version(step.version());
  const auto report = [&](wire::LineState& line) {
    *step.add_lines() = report_of(line, to_time(step.sealed_at_ns()), version, step.settings());
    step.mutable_lines()->rbegin()->set_late_quotes(line.unreported_late_quotes());
    line.clear_unreported_late_quotes();
  };
  for (auto& [name, line] : lines_) {
    const auto& absent = line.has_site() ? step.missing_sites() : step.missing_lines();
    const bool missing = std::ranges::count(absent, name) > 0;
    line.set_misses(missing ? std::min(line.misses() + 1, kMissesWhenDead) : 0);
    if (line.quoted_ns() == 0) line.set_quoted_ns(count(UnixNanos{version}));
    count_seal(line);
    if (line.has_site()) continue;
    if (!line.ended() || line.unreported_late_quotes() > 0) report(line);
  }
  for (wire::LineState& line : evicted_) {
    if (line.unreported_late_quotes() > 0) report(line);
  }
  std::erase_if(evicted_,
                [](const wire::LineState& line) { return !has_trace(line) && line.run() == 0; });
  for (auto& [name, line] : lines_) {
    if (!line.has_site()) continue;
    seal_site(line, report_of(line, to_time(step.sealed_at_ns()), version, step.settings()), step);
  }
}

std::vector<wire::LineReport> Lines::reports(UnixNanos clock, Version sealed,
                                             const wire::Settings& settings) const {
  std::vector<wire::LineReport> reports;
  for (const auto& [name, line] : lines_) {
    if (line.ended()) continue;
    if (line.has_site()) {
      std::ranges::copy(site_reports(line, report_of(line, clock, sealed, settings), sealed),
                        std::back_inserter(reports));
      continue;
    }
    reports.push_back(report_of(line, clock, sealed, settings));
    reports.back().set_late_quotes(line.late_quotes());
  }
  return reports;
}

void Lines::start_run(const wire::RunRecord& record, const wire::Settings& settings) {
  const wire::LineState* last = find(record.line());
  wire::LineState line = last != nullptr ? retire_run(*last, settings) : wire::LineState{};
  recall(record.line(), line);
  if (last == nullptr) make_room_for(record, settings);
  if (!record.cursor().empty()) line.set_cursor(record.cursor());
  if (record.has_floor()) set_floors(line, record);
  if (record.has_timing()) *line.mutable_timing() = record.timing();
  line.set_run(record.run());
  line.set_through(record.through());
  line.set_history(record.history());
  line.set_every_version(record.every_version());
  line.set_existing(record.existing());
  if (record.site()) line.mutable_site();
  lines_[record.line()] = std::move(line);
}

void Lines::keep_asked(const wire::LineState& line, const wire::Settings& settings) {
  if (line.history() && line.every_version() && !line.has_site())
    left_paced_ = std::max(left_paced_, reached_version(line, settings));
}

wire::LineState Lines::retire_run(const wire::LineState& line, const wire::Settings& settings) {
  left_passed_ = std::max(left_passed_, reached_version(line, settings));
  keep_asked(line, settings);

  wire::LineState rest;
  rest.set_name(line.name());
  if (line.has_site()) {
    *rest.mutable_site() = line.site();
  } else {
    *rest.mutable_timing() = legacy_of(line);
  }
  rest.set_cursor(line.cursor());
  if (line.has_owed()) *rest.mutable_owed() = line.owed();
  if (line.has_floor()) *rest.mutable_floor() = line.floor();
  rest.set_quoted_ns(line.quoted_ns());
  rest.set_late_quotes(line.late_quotes());
  rest.set_unreported_late_quotes(line.unreported_late_quotes());
  *rest.mutable_fenced_runs() = line.fenced_runs();
  if (line.run() != 0) rest.add_fenced_runs(line.run());
  keep_last(*rest.mutable_fenced_runs(), kFencedRunsKept);
  return rest;
}

void Lines::recall(const std::string& name, wire::LineState& line) {
  if (const auto old = std::ranges::find(evicted_, name, &wire::LineState::name);
      old != evicted_.end()) {
    line = std::move(*old);
    evicted_.erase(old);
    if (line.run() != 0) line.add_fenced_runs(line.run());
    line.clear_run();
    line.clear_ended();
    line.clear_moved_ns();
    line.clear_refused();
    line.clear_too_late();
    line.clear_refusals();
  } else if (shelf_.find(name) != nullptr) {
    const StoredCursor shelved = shelf_.take(name);
    line.set_cursor(shelved.bytes);
    if (shelved.owed.run() != 0) *line.mutable_owed() = shelved.owed;
  }
  line.set_name(name);
}

int Lines::count_undeclared(const wire::Settings& settings, const auto& condition) const {
  return std::ranges::count_if(lines_, [&](const auto& entry) {
    return !entry.second.has_site() && !is_declared(entry.first, settings) &&
           condition(entry.second);
  });
}

/// Before format 4, declared lines and sites counted against the bound too.
void Lines::make_room_for(const wire::RunRecord& record, const wire::Settings& settings) {
  if (!record.keeps_cursors()) {
    const wire::LineState* deadest = deadest_line(settings);
    if (std::ssize(lines_) >= wire::kMaxLines && deadest != nullptr)
      evict(*deadest, settings, record.keeps_cursors());
    return;
  }
  if (record.site() || is_declared(record.line(), settings)) return;
  while (count_undeclared(settings, [](const auto&) { return true; }) >= wire::kMaxLines) {
    const wire::LineState* deadest = deadest_line(settings);
    if (deadest == nullptr) return;
    evict(*deadest, settings, record.keeps_cursors());
  }
}

void Lines::evict(const wire::LineState& line, const wire::Settings& settings, bool keeps_cursors) {
  wire::LineState rest = retire_run(line, settings);
  rest.clear_fenced_runs();
  rest.set_moved_ns(line.moved_ns());
  // Its producer may have yet to get the last receipt.
  if (keeps_cursors && line.ended()) {
    rest.set_run(line.run());
    rest.set_ended(true);
    rest.set_through(line.through());
    rest.set_refused(line.refused());
    rest.set_too_late(line.too_late());
    *rest.mutable_refusals() = line.refusals();
  }
  lines_.erase(rest.name());
  if (!has_trace(rest) && rest.unreported_late_quotes() == 0 && rest.run() == 0) return;
  if (evicted_.size() == kMaxEvicted) {
    auto oldest = std::ranges::find(evicted_, 0U, &wire::LineState::unreported_late_quotes);
    if (!keeps_cursors || oldest == evicted_.end()) oldest = evicted_.begin();
    if (keeps_cursors)
      shelf_.put(oldest->name(), {oldest->cursor(), oldest->floor(), oldest->owed()});
    evicted_.erase(oldest);
  }
  evicted_.push_back(std::move(rest));
}

const wire::LineState* Lines::find_last(std::string_view name) const {
  if (const wire::LineState* line = find(name); line != nullptr && line->run() != 0) return line;
  const auto old = std::ranges::find(evicted_, name, &wire::LineState::name);
  return old != evicted_.end() ? &*old : nullptr;
}

wire::Floor Lines::floor_of(std::string_view name, Version sealed) const {
  if (const wire::LineState* line = find_last(name)) return floor_in(*line);
  const StoredCursor* shelved = shelf_.find(name);
  if (shelved == nullptr) return {};
  wire::Floor floor = shelved->floor;
  // Format 4 shelved no time, but the line had lost its place long before this version.
  if (floor.time_ns() == 0) {
    floor.set_time_ns(std::max<std::int64_t>(0, count(UnixNanos{sealed} - 1ns)));
    floor.set_since_cursor(wire::Floor::UNKNOWN);
  }
  return floor;
}

const wire::LineState* Lines::find_run(std::string_view name, std::uint64_t run) const {
  if (const wire::LineState* line = find(name); line != nullptr && line->run() == run) return line;
  const auto old = std::ranges::find(evicted_, name, &wire::LineState::name);
  return old != evicted_.end() && old->run() == run ? &*old : nullptr;
}

const wire::LineState* Lines::find(std::string_view name) const {
  const auto found = lines_.find(name);
  return found == lines_.end() ? nullptr : &found->second;
}

bool Lines::has_room_for(std::string_view line, const wire::Settings& settings) const {
  return lines_.contains(line) || is_declared(line, settings) ||
         count_undeclared(settings, std::not_fn(is_dead)) < wire::kMaxLines;
}

bool Lines::has_room_for_site(std::string_view line) const {
  const auto is_site = [](const auto& entry) { return entry.second.has_site(); };
  return lines_.contains(line) || std::ranges::count_if(lines_, is_site) < wire::kMaxLines;
}

void Lines::clear_cursors(bool leaves_marks) {
  const auto take_cursor = [&](wire::LineState& line) {
    if (leaves_marks && !line.cursor().empty()) {
      if (line.has_site()) return;  // It is an operator's word, and stands for no quotes.
      *line.mutable_floor() = floor_in(line);
      line.mutable_floor()->set_cursor_is_void(true);
    }
    line.clear_cursor();
    line.clear_owed();
  };
  for (auto& [name, line] : lines_) take_cursor(line);
  std::ranges::for_each(evicted_, take_cursor);
  shelf_.clear_cursors(leaves_marks);
}

bool Lines::has_room_for_cursor(std::string_view line) const {
  return shelf_.bytes() < budget::kCursorsBytes || lines_.contains(line) ||
         shelf_.find(line) != nullptr ||
         std::ranges::count(evicted_, line, &wire::LineState::name) > 0;
}

bool is_declared(std::string_view line, const wire::Settings& settings) {
  return std::ranges::find(settings.lines(), line) != settings.lines().end();
}

bool is_declared(const wire::LineState& line, const wire::Settings& settings) {
  const auto by_name = [&](const auto& each) { return is_declared(each.name(), settings); };
  return by_name(line) || std::ranges::any_of(line.site().lines().lines(), by_name);
}

const wire::LineState* Lines::deadest_line(const wire::Settings& settings) const {
  const wire::LineState* deadest = nullptr;
  for (const auto& [name, line] : lines_) {
    if (line.has_site()) continue;
    if (is_declared(name, settings) || !is_dead(line)) continue;
    if (deadest == nullptr || line.reached_ns() < deadest->reached_ns()) deadest = &line;
  }
  return deadest;
}

}  // namespace comove
