#include "roles/gateway/state/ledger.hpp"

#include <google/protobuf/arena.h>

#include <algorithm>
#include <array>
#include <iterator>

#include "base/error.hpp"
#include "roles/gateway/state/budget.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// For a log that has lost entries. Any number may have been in them, so no copy is acknowledged.
TwinTable without_numbers(const TwinTable& twins, const SymbolTable& symbols) {
  wire::TwinBookState state;
  twins.save(state);
  for (wire::TwinRunState& run : *state.mutable_runs()) {
    run.clear_stored();
    run.mutable_stored()->set_tail_from(run.through() + 1);
  }
  return {state, symbols};
}

/// A trail has thousands of names, and only readers use it.
wire::Record without_trail(const wire::Record& record) {
  wire::Record seal;
  seal.set_format(record.format());
  *seal.mutable_seal() = record.seal();
  return seal;
}

}  // namespace

Ledger::Ledger(std::string_view checkpoint) {
  wire::LedgerState state;
  invariant(state.ParseFromArray(checkpoint.data(), checkpoint.size()), "a checkpoint parses");
  require_record_format("checkpoint", state.format());
  format_ = std::max(format_, state.format());
  keeper_ = PriceKeeper(LogStepper(state.book()));
  settings_ = book().settings();
  sealed_ = book().sealed();
  lines_ = Lines(state);
  twins_ = TwinTable(state.twins(), book().symbols());
  results_ = ResultTable(state);
  turns_ = TurnTable(state);
  late_ = LateTable(state);
  clock_ = usual::Clock(state.usual());
  settings_serial_ = state.settings_serial();
  void_cursors_ = state.void_cursors();
  gaps_ = GapTable{state.gaps()};
  site_ = SiteTable{state.site()};
  for (const wire::LineClaims& each : state.line_claims()) claims_[each.site()] = each;
  wire::CatalogUpdate catalog;
  invariant(catalog.ParseFromString(state.catalog()), "a checkpoint's catalog parses");
  catalog_.take(catalog);
  lists_ = ListTable(state.lists(), catalog_);
  in_turn_reaches_.assign(state.in_turn_reaches().begin(), state.in_turn_reaches().end());
}

std::string Ledger::checkpoint() const {
  google::protobuf::Arena arena;
  auto& state = *google::protobuf::Arena::CreateMessage<wire::LedgerState>(&arena);
  state.set_format(format_);
  book().save(*state.mutable_book());
  lines_.save(state);
  twins_.save(*state.mutable_twins());
  results_.save(state);
  turns_.save(state);
  late_.save(state);
  state.set_usual(clock_.save());
  state.set_settings_serial(settings_serial_);
  state.set_void_cursors(void_cursors_);
  *state.mutable_gaps() = gaps_.state();
  site_.save(*state.mutable_site());
  for (const auto& [site, each] : claims_) *state.add_line_claims() = each;
  state.set_catalog(catalog_.whole(std::array{std::string()}).SerializeAsString());
  state.set_lists(lists_.save());
  state.mutable_in_turn_reaches()->Add(in_turn_reaches_.begin(), in_turn_reaches_.end());
  return state.SerializeAsString();
}

bool Ledger::fits_checkpoint() const {
  return open_bytes() + results_.bytes() + lines_.shelf().bytes() + catalog_.bytes() * weight_ <=
         budget::kBacklogBytes + budget::kCursorsBytes + budget::kCatalogBytes;
}

bool Ledger::has_open_prices_over(std::size_t limit) const {
  return keeper_.open_at_most().prices > limit && book().open_prices() > limit;
}

bool Ledger::has_open_windows_over(std::size_t limit) const {
  return keeper_.open_at_most().windows > limit && book().open_windows() > limit;
}

bool Ledger::has_open_bytes_over(std::size_t limit) const {
  return (keeper_.open_at_most().bytes + site_.bytes()) * weight_ > limit && open_bytes() > limit;
}

bool Ledger::is_crowded() const {
  return symbols().in_use() > Listings::kMaxListed && book().is_crowded();
}

void Ledger::apply(const wire::Record& record, std::optional<QuoteBatch> unpacked) {
  invariant(is_started() || record.has_settings(), "the log starts with its settings");
  require_record_format("record", record.format());
  format_ = std::max(format_, record.format());
  switch (record.kind_case()) {
    case wire::Record::kSettings:
      keeper_.stepper().apply(record);
      settings_ = record.settings();
      ++settings_serial_;
      turns_.add(record.settings());
      gaps_.add(record.settings(), count(sealed_));
      return lines_.declare(record.settings());
    case wire::Record::kRun:
      return start_run(record.run());
    case wire::Record::kQuotes:
      return apply(record.quotes(),
                   unpacked ? *unpacked : QuoteBatch::unpack(record.quotes().packed()));
    case wire::Record::kSeal:
      keeper_.queue(PriceKeeper::kQuotesWorthWaking + record.seal().returns_size(),
                    [seal = without_trail(record)](LogStepper& stepper) { stepper.apply(seal); });
      return note_seal(record.seal(), record.format());
    case wire::Record::kResult:
    case wire::Record::kEarlyResult:
      turns_.add(record.has_result() ? record.result() : record.early_result());
      return results_.apply(record);
    case wire::Record::kSplit:
      keeper_.stepper().apply(record);
      return;
    case wire::Record::kPrices:
      return site_.take(record.prices().part());
    case wire::Record::kLineClaims:
      claims_[record.line_claims().site()] = record.line_claims();
      ++claims_serial_;
      return;
    case wire::Record::kOldClaims:
      return;
    case wire::Record::kVoidCursors:
      void_cursors_ = record.void_cursors();
      twins_ = without_numbers(twins_, book().symbols());
      return lines_.clear_cursors(record.format() >= 6);
    case wire::Record::kCatalog: {
      wire::CatalogChange change;
      invariant(change.ParseFromString(record.catalog()), "a change to the catalog parses");
      return apply_decided(record, catalog_.effect_of(std::move(change), sealed_));
    }
    case wire::Record::kLists:
      return lists_.add_batch(record.lists());
    case wire::Record::kPastDefinition:
      return lists_.add_past_definition();
    case wire::Record::KIND_NOT_SET:
      invariant(false, "a record has a kind");
  }
}

void Ledger::apply(const wire::QuotesRecord& record, const QuoteBatch& quotes) {
  site_.take(record.line(), quotes, sealed_, settings());
  lines_.take(record, quotes, sealed_, settings());
  twins_.take(record, quotes, lines_);
  if (!record.cursor().empty()) ++cursors_;
  keeper_.queue(record, quotes);
}

void Ledger::start_run(const wire::RunRecord& record) {
  const wire::LineState* line = find_line(record.line());
  if (!record.twin() || line == nullptr || line->run() != record.run() || line->moved_ns() != 0) {
    lines_.start_run(record, settings());
  }
  twins_.start_run(record, lines_);
  ++run_serial_;
}

void Ledger::apply_decided(const wire::Record& record, Catalog::Effect effect) {
  invariant(effect.outcome().sealed() == count(sealed_),
            "a change follows the same seal everywhere");
  format_ = std::max(format_, record.format());
  catalog_.take(effect);
  catalog_update_ = std::move(effect);
  lists_.add(catalog_update_, catalog_);
}

wire::Step Ledger::seal(Version version, std::span<const std::string> missing_lines,
                        UnixNanos sealed_at, std::uint32_t slot_limit, wire::Trail* trail,
                        bool in_turn) {
  const std::uint32_t few = book().hours().few();
  wire::Step step = keeper_.stepper().book().seal(version, slot_limit, trail);
  sealed_ = version;
  step.set_in_turn(in_turn);
  if (format_ >= wire::kFormat8) {
    clock_.stamp(step, book().count_quoted());
  } else if (format_ >= 7) {
    clock_.stamp(step);
  }
  clock_.add(step);
  turns_.add(step);
  note_gaps(step);
  step.mutable_missed()->Add(missing_lines.begin(), missing_lines.end());
  step.set_sealed_at_ns(count(sealed_at));
  lists_.add(step);
  note_misses(step);
  name_holes(step);
  late_.mark(step, few);
  late_.add(step);
  return step;
}

/// A loss under a site's own name is one of whole parts, so its versions only seem to be empty.
void Ledger::note_gaps(const wire::Step& step) {
  std::vector<wire::LineHole> losses;
  for (const auto& [name, line] : lines_) {
    const auto& own = line.site().losses();
    const auto loss = std::ranges::find(own, name, &wire::LineHole::line);
    if (loss != own.end()) losses.push_back(*loss);
  }
  gaps_.add(step, losses);
}

/// The leader and the replicas both start from `missed`, so whatever else the step comes to name
/// has no bearing on their state.
void Ledger::note_misses(wire::Step& step) {
  step.clear_missing_lines();
  step.clear_missing_sites();
  for (const std::string& name : step.missed()) {
    const wire::LineState* line = find_line(name);
    *(line != nullptr && line->has_site() ? step.add_missing_sites() : step.add_missing_lines()) =
        name;
  }
  lines_.seal(step);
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
  }
  for (const wire::LineHole& hole : holes) name_for_hole(hole.line(), step);
}

void Ledger::note_seal(wire::Step step, std::uint32_t format) {
  sealed_ = to_version(step.version());
  if (step.in_turn()) {
    in_turn_reaches_.push_back(count(book().reaches_from()));
    if (std::ssize(in_turn_reaches_) > wire::kMaxInTurnAhead) in_turn_reaches_.pop_front();
  } else {
    in_turn_reaches_.clear();
  }
  turns_.add(step);
  note_gaps(step);
  lists_.add(step);
  clock_.add(step);
  if (format < 4) return lines_.seal(step);
  late_.add(step);
  note_misses(step);
}

wire::Head Ledger::head() const {
  wire::Head head;
  head.set_version(count(sealed_));
  head.set_reaches_from(count(book().reaches_from()));
  if (!in_turn_reaches_.empty()) head.set_history_from(in_turn_reaches_.front());
  *head.mutable_settings() = settings();
  head.set_settings_serial(settings_serial_);
  head.set_lists_reached(lists_.reached());
  head.set_lists_jumped(lists_.jumped());
  head.set_spread_after(count(book().spreads().latest_after()));
  *head.mutable_removals() = gaps_.state().removals();
  // A checkpoint of release 0.2.0 or earlier does not have the last step's views.
  const auto& stepped = gaps_.state().views();
  for (const wire::View& view : settings().views()) {
    if (!stepped.empty() && std::ranges::count(stepped, view.name()) == 0) {
      head.add_new_views(view.name());
    }
  }
  for (const auto& [view, until] : gaps_.removed_views(settings(), head.version())) {
    wire::Result& ending = *head.add_endings();
    ending.set_view(view);
    ending.set_version(until + settings().step_s());
    ending.set_follows(count(results_.last(view)));
    ending.set_whole_before(count(results_.last_whole(view)));
    gaps_.explain(ending);
  }
  return head;
}

}  // namespace comove
