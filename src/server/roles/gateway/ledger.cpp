#include "roles/gateway/ledger.hpp"

#include <google/protobuf/arena.h>

#include <algorithm>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "market/seal_arena.hpp"
#include "wire/long_columns.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Valid until the next call. Its memory thus stays in the cache.
BatchQuotes unpack(const wire::QuotesRecord& record) {
  thread_local std::vector<Quote> quotes;
  unpack_quotes(record.packed(), kMaxSymbols, quotes);
  return BatchQuotes(quotes);
}

}  // namespace

Ledger::Ledger(std::string_view checkpoint) {
  wire::LedgerState state;
  invariant(state.ParseFromArray(checkpoint.data(), checkpoint.size()), "a checkpoint parses");
  require_record_format("checkpoint", state.format());
  keeper_ = Bookkeeper(LogStepper(state.book()));
  settings_ = book().settings();
  sealed_ = book().sealed();
  lines_ = Lines(state);
  twins_ = TwinBook(state.twins());
  results_ = ResultBook(state);
  settings_serial_ = state.settings_serial();
  gaps_ = GapBook{state.gaps()};
  for (const wire::Omissions& listed : state.omissions()) {
    omissions_[listed.view()].add(events::Omissions::listed_in(listed), wire::step_of(settings()));
  }
  site_ = SiteBook{state.site()};
  in_turn_reaches_.assign(state.in_turn_reaches().begin(), state.in_turn_reaches().end());
}

std::string Ledger::checkpoint() const {
  google::protobuf::Arena arena;
  auto& state = *google::protobuf::Arena::CreateMessage<wire::LedgerState>(&arena);
  state.set_format(kRecordFormat);
  book().save(*state.mutable_book());
  lines_.save(state);
  twins_.save(*state.mutable_twins());
  results_.save(state);
  state.set_settings_serial(settings_serial_);
  *state.mutable_gaps() = gaps_.state();
  list_omissions(*state.mutable_omissions());
  site_.save(*state.mutable_site());
  state.mutable_in_turn_reaches()->Add(in_turn_reaches_.begin(), in_turn_reaches_.end());
  return state.SerializeAsString();
}

wire::Record Ledger::apply_encoded(std::string_view payload,
                                   const std::optional<BatchQuotes>& unpacked) {
  wire::Record record;
  invariant(wire::parse_outline(payload, record), "a committed record parses");
  if (!record.has_seal()) {
    apply(record, unpacked);
    return record;
  }
  // A result is close behind a seal, so the loop does not even parse most of it.
  invariant(is_started(), "the log starts with its settings");
  require_record_format("record", record.format());
  keeper_.queue(Bookkeeper::kQuotesWorthWaking + payload.size() / sizeof(Quote),
                [bytes = std::string(payload)](LogStepper& stepper) {
                  SealArena arena;
                  auto& whole = arena.make<wire::Record>();
                  invariant(wire::parse(bytes, whole), "a committed seal parses");
                  stepper.check_seal(whole);
                });
  note_seal(record.seal());
  return record;
}

void Ledger::apply(wire::Record& record, const std::optional<BatchQuotes>& unpacked) {
  invariant(is_started() || record.has_settings(), "the log starts with its settings");
  require_record_format("record", record.format());
  switch (record.kind_case()) {
    case wire::Record::kSettings:
      keeper_.stepper().apply(record);
      settings_ = record.settings();
      ++settings_serial_;
      gaps_.add(record.settings(), count(sealed_));
      return lines_.declare(record.settings());
    case wire::Record::kRun:
      return start_run(record.run());
    case wire::Record::kQuotes:
      return take_quotes(record.quotes(), unpacked ? *unpacked : unpack(record.quotes()));
    case wire::Record::kResult:
      omissions_[record.result().view()].add(
          events::Omissions::told_by(record.result(), wire::step_of(settings())),
          wire::step_of(settings()));
      [[fallthrough]];
    case wire::Record::kEarlyResult:
      return results_.apply(record);
    case wire::Record::kPrices:
      return site_.take(record.prices().part());
    case wire::Record::kSeal:
    case wire::Record::KIND_NOT_SET:
      invariant(false, "a record has a kind, and a seal comes encoded");
  }
}

void Ledger::apply(const wire::QuotesRecord& record, const BatchQuotes& quotes) {
  keeper_.stepper().apply(record, quotes.quotes());
  note_quotes(record, quotes);
}

void Ledger::start_run(const wire::RunRecord& record) {
  const wire::LineState* line = find_line(record.line());
  if (!record.twin() || line == nullptr || line->run() != record.run()) {
    lines_.start_run(record, settings());
  }
  twins_.start_run(record, lines_);
  if (record.ended_ns() != 0) {
    wire::QuotesRecord end;
    end.set_line(record.line());
    end.set_ends(true);
    end.set_arrived_ns(record.ended_ns());
    lines_.take(end, BatchQuotes(std::span<const Quote>{}), sealed_, settings());
  }
  ++run_serial_;
}

void Ledger::take_quotes(const wire::QuotesRecord& record, const BatchQuotes& quotes) {
  if (keeper_.is_best_done_now(quotes.size())) return apply(record, quotes);
  note_quotes(record, quotes);
  keeper_.queue(quotes.size(), [head = LogStepper::head_of(record), held = quotes.held()](
                                   LogStepper& stepper) { stepper.apply(head, held.quotes()); });
}

void Ledger::note_quotes(const wire::QuotesRecord& record, const BatchQuotes& quotes) {
  site_.take(record.line(), quotes, sealed_, settings());
  lines_.take(record, quotes, sealed_, settings());
  if (record.has_twin()) twins_.take(record, lines_);
}

void Ledger::begin_seal(Version version, std::span<const std::string> missing_lines,
                        UnixNanos sealed_at, std::uint32_t slot_limit, wire::Step& step) {
  keeper_.stepper().book().begin_seal(version, slot_limit, step);
  sealed_ = version;
  gaps_.add(step);
  for (const std::string& name : missing_lines) {
    const wire::LineState* line = find_line(name);
    *(line != nullptr && line->has_site() ? step.add_missing_sites() : step.add_missing_lines()) =
        name;
  }
  step.set_sealed_at_ns(count(sealed_at));
  lines_.seal(step);
  name_holes(step);
}

/// A price starts a return for up to `max_gap` steps.
UnixNanos Ledger::affected_since() const {
  return book().reaches_from() - (settings().max_gap() + 1) * wire::step_of(settings());
}

void Ledger::name_holes(wire::Step& step) const {
  const UnixNanos since = affected_since();
  std::vector<wire::LineHole> holes = twins_.holes(since, sealed_, sealed_);
  for (const auto& [name, line] : lines_) {
    const auto matters = [&](const auto& hole) { return may_hold(hole, since, sealed_); };
    std::ranges::copy_if(line.site().lines().holes(), std::back_inserter(holes), matters);
    std::ranges::copy_if(line.site().losses(), std::back_inserter(holes), matters);
  }
  for (const wire::LineHole& hole : holes) name_for_hole(hole.line(), step);
}

void Ledger::note_seal(wire::Step step) {
  sealed_ = to_version(step.version());
  note_seal_id(step.seal_id());
  if (step.in_turn()) {
    in_turn_reaches_.push_back(count(book().reaches_from()));
    if (std::ssize(in_turn_reaches_) > wire::kMaxInTurnAhead) in_turn_reaches_.pop_front();
  } else {
    in_turn_reaches_.clear();
  }
  gaps_.add(step);
  auto& missing = *step.mutable_missing_lines();
  for (const std::string& line : step.lines_with_holes()) {
    missing.erase(std::ranges::find(missing, line));
  }
  lines_.seal(step);
}

bool Ledger::has_seal(std::uint64_t id) const { return std::ranges::count(seal_ids_, id) > 0; }

void Ledger::note_seal_id(std::uint64_t id) {
  constexpr std::size_t kKept = 32;
  seal_ids_.push_back(id);
  if (seal_ids_.size() > kKept) seal_ids_.pop_front();
}

void Ledger::list_omissions(google::protobuf::RepeatedPtrField<wire::Omissions>& listed) const {
  for (const auto& [view, omissions] : omissions_) {
    wire::Omissions& own = *listed.Add();
    own.set_view(view);
    omissions.save(own);
  }
}

wire::Head Ledger::head() const {
  wire::Head head;
  head.set_version(count(sealed_));
  head.set_reaches_from(count(book().reaches_from()));
  if (!in_turn_reaches_.empty()) head.set_history_from(in_turn_reaches_.front());
  *head.mutable_settings() = settings();
  head.set_settings_serial(settings_serial_);
  *head.mutable_removals() = gaps_.state().removals();
  for (const auto& [view, until] : gaps_.removed_views(settings(), head.version())) {
    wire::Result& ending = *head.add_endings();
    ending.set_view(view);
    ending.set_version(until + settings().step_s());
    ending.set_follows(count(results_.last(view)));
    gaps_.explain(ending);
  }
  return head;
}

}  // namespace comove
