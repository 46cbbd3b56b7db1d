#include "roles/gateway/ledger.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr int kFencedRunsKept = 16;
constexpr int kRefusalsKept = 64;
/// A version that is sealed within this time of its close is live.
constexpr Duration kLiveDelay = 1s;
/// A line that has missed this many seals may lose its place to a new one.
constexpr std::uint32_t kMissesWhenDead = 60;

void require_format(std::string_view what, std::uint32_t format) {
  if (format != kRecordFormat) {
    throw Error("the log holds a {} of format {}, but this program reads format {}: upgrade it",
                what, format, kRecordFormat);
  }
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

}  // namespace

Ledger::Ledger(std::string_view checkpoint) {
  wire::LedgerState state;
  invariant(state.ParseFromArray(checkpoint.data(), checkpoint.size()), "a checkpoint parses");
  require_format("checkpoint", state.format());
  book_.emplace(state.book());
  for (const wire::LineState& line : state.lines()) lines_[line.name()] = line;
  for (const wire::Result& result : state.results()) results_[result.view()] = result;
  live_ = state.live();
  settings_serial_ = state.settings_serial();
}

std::string Ledger::checkpoint() const {
  wire::LedgerState state;
  state.set_format(kRecordFormat);
  *state.mutable_book() = book_->save();
  for (const auto& [name, line] : lines_) *state.add_lines() = line;
  for (const auto& [view, result] : results_) *state.add_results() = result;
  state.set_live(live_);
  state.set_settings_serial(settings_serial_);
  return state.SerializeAsString();
}

void Ledger::apply(const wire::Record& record) {
  require_format("record", record.format());
  invariant(is_started() || record.has_settings(), "the log starts with its settings");
  switch (record.kind_case()) {
    case wire::Record::kSettings:
      return set_settings(record.settings());
    case wire::Record::kRun:
      return start_run(record.run());
    case wire::Record::kQuotes:
      unpack_quotes(record.quotes().packed(),
                    book_->symbols().size() + record.quotes().new_symbols_size(), unpacked_);
      return apply(record.quotes(), unpacked_);
    case wire::Record::kSeal:
      return replay_seal(record.seal());
    case wire::Record::kResult:
      results_[record.result().view()] = record.result();
      return;
    case wire::Record::KIND_NOT_SET:
      invariant(false, "a record has a kind");
  }
}

void Ledger::apply(const wire::QuotesRecord& record, std::span<const Quote> quotes) {
  for (const std::string& symbol : record.new_symbols()) intern(symbol);
  book_->add(quotes);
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

wire::Step Ledger::seal(Version version, std::span<const std::string> missing_lines,
                        UnixNanos sealed_at) {
  wire::Step step = book_->seal(version);
  step.mutable_missing_lines()->Add(missing_lines.begin(), missing_lines.end());
  step.set_sealed_at_ns(count(sealed_at));
  for (auto& [name, line] : lines_) {
    const bool missing = std::ranges::find(missing_lines, name) != missing_lines.end();
    line.set_misses(missing ? std::min(line.misses() + 1, kMissesWhenDead) : 0);
  }
  live_ = live_ || sealed_at - version <= kLiveDelay;
  return step;
}

void Ledger::replay_seal(const wire::Step& logged) {
  const std::vector<std::string> missing(logged.missing_lines().begin(),
                                         logged.missing_lines().end());
  const wire::Step step =
      seal(to_version(logged.version()), missing, to_time(logged.sealed_at_ns()));
  invariant(step.previous() == logged.previous() && step.quiet() == logged.quiet() &&
                std::ranges::equal(step.returns(), logged.returns()) &&
                std::ranges::equal(step.new_symbols(), logged.new_symbols()),
            "every replica computes the step that the leader logged");
}

void Ledger::set_settings(const wire::Settings& settings) {
  if (book_) {
    book_->set_settings(settings);
  } else {
    book_.emplace(settings);
  }
  ++settings_serial_;
  std::erase_if(lines_, [](const auto& entry) { return entry.second.run() == 0; });
  for (const std::string& name : settings.lines()) lines_[name].set_name(name);
}

void Ledger::start_run(const wire::RunRecord& record) {
  if (!lines_.contains(record.line()) && std::ssize(lines_) >= wire::kMaxLines) {
    lines_.erase(lines_.find(deadest_line()->name()));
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

wire::Head Ledger::head() const {
  wire::Head head;
  head.set_version(count(book_->sealed()));
  *head.mutable_settings() = settings();
  head.set_settings_serial(settings_serial_);
  return head;
}

const wire::LineState* Ledger::find_line(std::string_view name) const {
  const auto found = lines_.find(name);
  return found == lines_.end() ? nullptr : &found->second;
}

bool Ledger::has_room_for(std::string_view line) const {
  return lines_.contains(line) || std::ssize(lines_) < wire::kMaxLines || deadest_line() != nullptr;
}

bool Ledger::is_declared(std::string_view line) const {
  return std::ranges::find(settings().lines(), line) != settings().lines().end();
}

const wire::LineState* Ledger::deadest_line() const {
  const wire::LineState* deadest = nullptr;
  for (const auto& [name, line] : lines_) {
    if (is_declared(name) || !(line.ended() || line.misses() >= kMissesWhenDead)) continue;
    if (deadest == nullptr || line.reached_ns() < deadest->reached_ns()) deadest = &line;
  }
  return deadest;
}

Version Ledger::last_result(std::string_view view) const {
  const auto found = results_.find(view);
  return to_version(found == results_.end() ? 0 : found->second.version());
}

}  // namespace comove
