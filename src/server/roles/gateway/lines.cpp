#include "roles/gateway/lines.hpp"

#include <algorithm>

#include "market/price_book.hpp"
#include "roles/gateway/line_timing.hpp"
#include "roles/gateway/sites/site_line.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr int kFencedRunsKept = 16;
constexpr int kRefusalsKept = 64;
/// A line that has missed this many seals may lose its place to a new one.
constexpr std::uint32_t kMissesWhenDead = 60;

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

wire::LineReport report_of(const wire::LineState& line, UnixNanos clock, Version sealed,
                           const wire::Settings& settings) {
  wire::LineReport report;
  report.set_name(line.name());
  const bool is_missing = line.misses() > 0;
  Duration lag = lag_of(line);
  // A line that has stopped falls further behind than it was when it last moved. One that is only
  // quiet does not, since versions go on being sealed with it.
  if (line.reached_ns() != 0) {
    const Version next = is_missing ? Version{} : sealed + wire::step_of(settings);
    lag = std::max(lag, clock - std::max<UnixNanos>(to_time(line.reached_ns()), next));
  }
  report.set_lag_ms(lag / 1ms);
  report.set_silent(!is_missing && !line.ended() && line.quoted_ns() != 0 &&
                    to_time(line.quoted_ns()) <
                        sealed - settings.max_gap() * wire::step_of(settings));
  return report;
}

}  // namespace

Lines::Lines(const wire::LedgerState& state)
    : evicted_(state.evicted_lines().begin(), state.evicted_lines().end()), live_(state.live()) {
  for (const wire::LineState& line : state.lines()) lines_[line.name()] = line;
}

void Lines::save(wire::LedgerState& state) const {
  for (const auto& [name, line] : lines_) *state.add_lines() = line;
  state.mutable_evicted_lines()->Add(evicted_.begin(), evicted_.end());
  state.set_live(live_);
}

void Lines::declare(const wire::Settings& settings) {
  std::erase_if(lines_, [](const auto& entry) { return entry.second.run() == 0; });
  for (const std::string& name : settings.lines()) lines_[name].set_name(name);
  leave_to_sites();
}

/// A declared line that has connected to a site is awaited there, and no longer here.
void Lines::leave_to_sites() {
  for (const auto& [name, site] : lines_) {
    for (const wire::SiteLine& line : site.site().lines().lines()) {
      const auto awaited = lines_.find(line.name());
      if (awaited != lines_.end() && awaited->second.run() == 0) lines_.erase(awaited);
    }
  }
}

void Lines::take(const wire::QuotesRecord& record, std::span<const Quote> quotes, Version sealed,
                 const wire::Settings& settings) {
  wire::LineState& line = lines_.at(record.line());
  line.set_through(record.through());
  line.set_reached_ns(std::max(line.reached_ns(), record.reached_ns()));
  line.set_ended(record.ends());
  if (record.has_site()) {
    take_from_site(line, record, sealed);
    if (record.reached_ns() != 0) live_ = lag_of(line) <= kMaxLag;
    return leave_to_sites();
  }
  if (!record.cursor().empty()) line.set_cursor(record.cursor());
  learn(*line.mutable_timing(), record, quotes);
  if (record.reached_ns() != 0) live_ = lag_of(line) <= kMaxLag;

  const auto late =
      std::ranges::count_if(quotes, [&](const Quote& quote) { return quote.time < sealed; });
  line.set_late_quotes(line.late_quotes() + late);
  line.set_unreported_late_quotes(line.unreported_late_quotes() + late);
  // The last usable quote stands for the newest, so that one test usually serves a whole batch.
  const auto usable = std::find_if(quotes.rbegin(), quotes.rend(), [&](const Quote& quote) {
    return is_usable(quote, settings.max_spread_e4());
  });
  if (usable != quotes.rend()) line.set_quoted_ns(std::max(line.quoted_ns(), count(usable->time)));

  for (const wire::RefusedQuotes& refusal : record.refusals()) {
    line.set_refused(line.refused() + refusal.last() - refusal.first() + 1);
    *line.add_refusals() = refusal;
    if (line.refusals_size() > kRefusalsKept) join_closest(*line.mutable_refusals());
  }
}

void Lines::seal(wire::Step& step) {
  const Version version = to_version(step.version());
  const UnixNanos sealed_at = to_time(step.sealed_at_ns());
  for (auto& [name, line] : lines_) {
    const auto& absent = line.has_site() ? step.missing_sites() : step.missing_lines();
    const bool missing = std::ranges::count(absent, name) > 0;
    line.set_misses(missing ? std::min(line.misses() + 1, kMissesWhenDead) : 0);
    if (line.quoted_ns() == 0) line.set_quoted_ns(count(UnixNanos{version}));
    count_seal(line);
    if (line.has_site()) continue;
    if (line.ended() && line.unreported_late_quotes() == 0) continue;
    wire::LineReport& report = *step.add_lines() =
        report_of(line, sealed_at, version, step.settings());
    report.set_late_quotes(line.unreported_late_quotes());
    line.clear_unreported_late_quotes();
  }
  for (auto& [name, line] : lines_) {
    if (!line.has_site()) continue;
    seal_site(line, report_of(line, sealed_at, version, step.settings()), step);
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
  wire::LineState fresh;
  if (const auto old = std::ranges::find(evicted_, record.line(), &wire::LineState::name);
      old != evicted_.end()) {
    fresh = std::move(*old);
    evicted_.erase(old);
  }
  if (!lines_.contains(record.line()) && std::ssize(lines_) >= wire::kMaxLines) {
    evict(*deadest_line(settings));
  }
  wire::LineState& line = lines_[record.line()];
  fresh.set_name(record.line());
  fresh.set_run(record.run());
  fresh.set_history(record.history());
  fresh.set_every_version(record.every_version());
  *fresh.mutable_timing() = habits_of(line.timing());
  if (!line.cursor().empty()) fresh.set_cursor(line.cursor());
  if (record.site() || line.has_site()) *fresh.mutable_site() = line.site();
  fresh.set_late_quotes(line.late_quotes());
  fresh.set_unreported_late_quotes(line.unreported_late_quotes());
  *fresh.mutable_fenced_runs() = line.fenced_runs();
  if (line.run() != 0) fresh.add_fenced_runs(line.run());
  keep_last(*fresh.mutable_fenced_runs(), kFencedRunsKept);
  line = std::move(fresh);
}

void Lines::evict(const wire::LineState& line) {
  if (!line.cursor().empty()) {
    if (evicted_.size() == kMaxEvictedCursors) evicted_.pop_front();
    evicted_.emplace_back().set_name(line.name());
    evicted_.back().set_cursor(line.cursor());
  }
  lines_.erase(lines_.find(line.name()));
}

const wire::LineState* Lines::find(std::string_view name) const {
  const auto found = lines_.find(name);
  return found == lines_.end() ? nullptr : &found->second;
}

bool Lines::has_room_for(std::string_view line, const wire::Settings& settings) const {
  return lines_.contains(line) || std::ssize(lines_) < wire::kMaxLines ||
         deadest_line(settings) != nullptr;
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
    if (is_declared(name, settings) || !(line.ended() || line.misses() >= kMissesWhenDead))
      continue;
    if (deadest == nullptr || line.reached_ns() < deadest->reached_ns()) deadest = &line;
  }
  return deadest;
}

}  // namespace comove
