#include "roles/gateway/lines.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr int kFencedRunsKept = 16;
constexpr int kRefusalsKept = 64;
/// A version that is sealed within this time of its close is live.
constexpr Duration kLiveDelay = 1s;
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

}  // namespace

Lines::Lines(const wire::LedgerState& state) : live_(state.live()) {
  for (const wire::LineState& line : state.lines()) lines_[line.name()] = line;
}

void Lines::save(wire::LedgerState& state) const {
  for (const auto& [name, line] : lines_) *state.add_lines() = line;
  state.set_live(live_);
}

void Lines::declare(const wire::Settings& settings) {
  std::erase_if(lines_, [](const auto& entry) { return entry.second.run() == 0; });
  for (const std::string& name : settings.lines()) lines_[name].set_name(name);
}

void Lines::take(const wire::QuotesRecord& record, std::span<const Quote> /*quotes*/,
                 Version /*sealed*/, const wire::Settings& /*settings*/) {
  wire::LineState& line = lines_.at(record.line());
  line.set_through(record.through());
  line.set_reached_ns(std::max(line.reached_ns(), record.reached_ns()));
  line.set_ended(record.ends());
  for (const wire::RefusedQuotes& refusal : record.refusals()) {
    line.set_refused(line.refused() + refusal.last() - refusal.first() + 1);
    *line.add_refusals() = refusal;
    if (line.refusals_size() > kRefusalsKept) join_closest(*line.mutable_refusals());
  }
}

void Lines::seal(wire::Step& step) {
  for (auto& [name, line] : lines_) {
    const bool missing = std::ranges::count(step.missing_lines(), name) > 0;
    line.set_misses(missing ? std::min(line.misses() + 1, kMissesWhenDead) : 0);
  }
  live_ = live_ || to_time(step.sealed_at_ns()) - to_version(step.version()) <= kLiveDelay;
}

void Lines::start_run(const wire::RunRecord& record, const wire::Settings& settings) {
  if (!lines_.contains(record.line()) && std::ssize(lines_) >= wire::kMaxLines) {
    lines_.erase(lines_.find(deadest_line(settings)->name()));
  }
  wire::LineState& line = lines_[record.line()];
  wire::LineState fresh;
  fresh.set_name(record.line());
  fresh.set_run(record.run());
  fresh.set_history(record.history());
  *fresh.mutable_fenced_runs() = line.fenced_runs();
  if (line.run() != 0) fresh.add_fenced_runs(line.run());
  keep_last(*fresh.mutable_fenced_runs(), kFencedRunsKept);
  line = std::move(fresh);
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

const wire::LineState* Lines::deadest_line(const wire::Settings& settings) const {
  const wire::LineState* deadest = nullptr;
  for (const auto& [name, line] : lines_) {
    if (is_declared(name, settings) || !(line.ended() || line.misses() >= kMissesWhenDead))
      continue;
    if (deadest == nullptr || line.reached_ns() < deadest->reached_ns()) deadest = &line;
  }
  return deadest;
}

}  // namespace comove
