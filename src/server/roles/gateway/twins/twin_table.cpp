#include "roles/gateway/twins/twin_table.hpp"

#include <algorithm>
#include <ranges>

#include "base/random.hpp"
#include "roles/gateway/state/line_limits.hpp"

namespace comove {
namespace {

constexpr std::size_t kHoleBytes = 32;
constexpr std::size_t kDoubtBytes = 48;
/// The book's size is checked whenever a run has grown by this much.
constexpr std::size_t kBytesPerCheck = 4096;
constexpr std::size_t kPrintsPerCheck = 512;

bool is_present(const auto& key, const Lines& lines) {
  const wire::LineState* line = lines.find(key.first);
  return line != nullptr && line->run() == key.second;
}

/// A run may join its source anywhere, so it does not lack what precedes its lowest number.
bool is_lack(const wire::Hole& hole) { return hole.first() > 1; }

}  // namespace

std::uint64_t twin_run(std::string_view name) {
  std::uint64_t hash = name.size();
  for (const unsigned char byte : name) hash = mix(hash + byte);
  return hash | 1;
}

TwinRun::TwinRun(const wire::TwinRunState& state)
    : through_(state.through()),
      records_(state.records()),
      reached_(to_time(state.reached_ns())),
      doubtful_until_(to_time(state.doubtful_until_ns())),
      refused_{state.refused_first(), state.refused_last()},
      stored_(state.stored()),
      holes_(state.holes().begin(), state.holes().end()),
      given_up_(state.given_up()),
      doubts_(state.doubts()),
      prints_(state) {}

wire::TwinRunState TwinRun::state() const {
  wire::TwinRunState state;
  state.set_through(through_);
  state.set_records(records_);
  state.set_reached_ns(count(reached_));
  state.set_doubtful_until_ns(count(doubtful_until_));
  state.set_refused_first(refused_.first);
  state.set_refused_last(refused_.last);
  *state.mutable_stored() = stored_.state();
  state.mutable_holes()->Add(holes_.begin(), holes_.end());
  *state.mutable_given_up() = given_up_;
  *state.mutable_doubts() = doubts_.state();
  prints_.save(state);
  return state;
}

void TwinRun::take(const wire::QuotesRecord& record, std::span<const std::uint32_t> hashes) {
  const wire::TwinNumbers& numbers = record.twin();
  const UnixNanos before =
      std::exchange(reached_, std::max(reached_, to_time(record.reached_ns())));
  ++records_;
  const std::vector<NumberRange> stored = from_wire(numbers.stored(), numbers.first());
  note_fills(stored);
  doubts_.take(numbers, to_time(record.arrived_ns()));
  if (numbers.refused_last() != 0) {
    if (refused_.last == 0) refused_.first = numbers.refused_first();
    refused_ = {std::min(refused_.first, numbers.refused_first()),
                std::max(refused_.last, numbers.refused_last())};
  }
  if (numbers.last() == 0) return;
  if (numbers.first() > through_ + 1) {
    wire::Hole& hole = holes_.emplace_back();
    hole.set_first(through_ + 1);
    hole.set_last(numbers.first() - 1);
    // Its quotes may be out of order.
    hole.set_from_ns(count(before - kMaxLag));
    hole.set_until_ns(count(reached_));
  }
  close_holes({numbers.first(), numbers.last()});
  if (holes_.size() > kMaxHoles) give_up_oldest_hole();
  stored_.add(stored);
  through_ = record.through();
  std::vector<Print> prints;
  prints.reserve(hashes.size());
  for (const auto [first, last] : stored) {
    for (std::uint64_t number = first; number <= last && prints.size() < hashes.size(); ++number) {
      prints.push_back({number, hashes[prints.size()]});
    }
  }
  prints_.add(prints);
}

std::span<const Print> TwinRun::prints_from(std::uint64_t number) const {
  const std::span<const Print> found = prints_.from(number);
  return found.empty() ? older_prints_.from(number) : found;
}

void TwinRun::note_fills(std::span<const NumberRange> stored) {
  for (const NumberRange& range : stored) {
    if (range.first > through_) return;
    if (!overlaps_hole(range)) doubts_.note_fill({range.first, std::min(range.last, through_)});
  }
}

void TwinRun::close_holes(NumberRange range) {
  const auto first = std::ranges::lower_bound(holes_, range.first, {}, &wire::Hole::last);
  const auto end = std::ranges::upper_bound(holes_, range.last, {}, &wire::Hole::first);
  if (first == end) return;
  std::vector<wire::Hole> rest;
  if (first->first() < range.first) rest.emplace_back(*first).set_last(range.first - 1);
  if (end[-1].last() > range.last) rest.emplace_back(end[-1]).set_first(range.last + 1);
  holes_.insert(holes_.erase(first, end), rest.begin(), rest.end());
}

void TwinRun::give_up_oldest_hole() {
  if (const wire::Hole& oldest = holes_.front(); is_lack(oldest)) {
    if (!is_lack(given_up_)) given_up_ = oldest;
    given_up_.set_from_ns(std::min(given_up_.from_ns(), oldest.from_ns()));
    given_up_.set_until_ns(std::max(given_up_.until_ns(), oldest.until_ns()));
  }
  holes_.erase(holes_.begin());
}

std::vector<NumberRange> TwinRun::passed_over() const {
  const NumberRange all{std::max<std::uint64_t>(stored_.known_from(), 1), through_};
  if (all.first > all.last || is_lack(given_up_)) return {};
  std::vector<NumberRange> holes;
  for (const wire::Hole& hole : holes_) append(holes, {hole.first(), hole.last()});
  return without(without({&all, 1}, stored_.overlapping(all)), holes);
}

bool TwinRun::overlaps_hole(NumberRange range) const {
  const auto hole = std::ranges::lower_bound(holes_, range.first, {}, &wire::Hole::last);
  return hole != holes_.end() && hole->first() <= range.last;
}

bool TwinRun::lacks(NumberRange range) const {
  if (!holes_.empty() && !is_lack(holes_.front())) {
    range.first = std::max(range.first, holes_.front().last() + 1);
  }
  return range.first <= range.last && overlaps_hole(range);
}

NumberRange TwinRun::unspoken(NumberRange range) const {
  const auto first = std::ranges::lower_bound(holes_, range.first, {}, &wire::Hole::last);
  const auto end = std::ranges::upper_bound(holes_, range.last, {}, &wire::Hole::first);
  return {std::max(range.first, first == end ? through_ + 1 : first->first()),
          range.last > through_ ? range.last : std::min(range.last, end[-1].last())};
}

std::optional<wire::Hole> TwinRun::span_of_holes(UnixNanos since, UnixNanos until) const {
  std::optional<wire::Hole> span;
  const auto add = [&](const wire::Hole& hole) {
    if (!is_lack(hole) || !may_hold(hole, since, until)) return;
    if (!span) span = hole;
    span->set_from_ns(std::min(span->from_ns(), hole.from_ns()));
    span->set_until_ns(std::max(span->until_ns(), hole.until_ns()));
  };
  add(given_up_);
  std::ranges::for_each(holes_, add);
  return span;
}

std::size_t TwinRun::bytes() const {
  return stored_.bytes() + holes_.size() * kHoleBytes + doubts_.size() * kDoubtBytes;
}

void TwinRun::forget_oldest() {
  if (2 * doubts_.size() * kDoubtBytes > bytes()) return doubts_.forget_oldest();
  if (stored_.bytes() > holes_.size() * kHoleBytes) return stored_.forget_oldest();
  give_up_oldest_hole();
}

TwinTable::TwinTable(const wire::TwinBookState& state, const SymbolTable& symbols)
    : forgotten_until_(to_time(state.forgotten_until_ns())) {
  for (const wire::TwinRunState& run : state.runs()) {
    runs_.emplace(Key{run.line(), run.run()}, run);
  }
  for (std::uint32_t place = 0; place < symbols.size(); ++place) {
    symbol_hashes_.push_back(twin_run(symbols.name(SymbolId{place})));
  }
}

void TwinTable::save(wire::TwinBookState& state) const {
  for (const auto& [key, run] : runs_) {
    wire::TwinRunState& saved = *state.add_runs() = run.state();
    saved.set_line(key.first);
    saved.set_run(key.second);
  }
  state.set_forgotten_until_ns(count(forgotten_until_));
}

void TwinTable::start_run(const wire::RunRecord& record, const Lines& lines) {
  if (record.twin() && find(record.line(), record.run()) == nullptr) {
    // A run that began in format 3 has a last number, and nothing says which others it has.
    wire::TwinRunState state;
    state.set_through(record.through());
    state.mutable_stored()->set_tail_from(record.through() + 1);
    state.set_reached_ns(lines.find(record.line())->reached_ns());
    state.set_doubtful_until_ns(count(forgotten_until_));
    runs_.emplace(Key{record.line(), record.run()}, state);
    if (runs_.size() > kMaxRuns) forget_oldest_run(lines);
  }
  keep_within_bytes(lines);
}

void TwinTable::take(const wire::QuotesRecord& record, const QuoteBatch& batch,
                     const Lines& lines) {
  for (int i = 0; i < record.new_symbols_size(); ++i) {
    // Format 1 gives no places, and only adds to the table.
    const std::size_t place = i < record.new_ids_size() ? record.new_ids(i) : symbol_hashes_.size();
    if (place >= symbol_hashes_.size()) symbol_hashes_.resize(place + 1);
    symbol_hashes_[place] = twin_run(record.new_symbols(i));
  }
  if (!record.has_twin()) return;
  std::vector<std::uint32_t> hashes(batch.size());
  std::ranges::transform(batch.quotes(), hashes.begin(), [&](const Quote& quote) {
    const std::size_t place = index(quote.symbol);
    return hash_of(quote, place < symbol_hashes_.size() ? symbol_hashes_[place] : 0);
  });
  TwinRun& run = runs_.at({record.line(), lines.find(record.line())->run()});
  const std::size_t checks = run.bytes() / kBytesPerCheck;
  const std::size_t print_checks = run.prints_.size() / kPrintsPerCheck;
  run.take(record, hashes);
  if (run.bytes() / kBytesPerCheck > checks) keep_within_bytes(lines);
  if (run.prints_.size() / kPrintsPerCheck == print_checks) return;
  while (TwinRun* full = next_to_forget(&TwinRun::prints_, kSavedPrints, lines)) {
    full->older_prints_.add(*full->prints_.take_oldest());
  }
  while (TwinRun* full = next_to_forget(&TwinRun::older_prints_, kOlderPrints, lines)) {
    full->older_prints_.take_oldest();
  }
}

/// Null if all runs together have at most so many. Those that have been replaced go first, and
/// then the largest.
TwinRun* TwinTable::next_to_forget(TwinPrints TwinRun::*prints, std::size_t most,
                                   const Lines& lines) {
  std::size_t all = 0;
  for (const auto& [key, run] : runs_) all += (run.*prints).size();
  if (all <= most) return nullptr;
  const auto rank = [&](const auto& entry) {
    const std::size_t size = (entry.second.*prints).size();
    return std::pair{size > 0 && !is_present(entry.first, lines), size};
  };
  return &std::ranges::max_element(runs_, {}, rank)->second;
}

const TwinRun* TwinTable::find(const std::string& line, std::uint64_t run) const {
  const auto found = runs_.find({line, run});
  return found == runs_.end() ? nullptr : &found->second;
}

std::vector<wire::LineHole> TwinTable::holes(UnixNanos since, UnixNanos until,
                                             Version sealed) const {
  std::vector<wire::LineHole> holes;
  for (const auto& [key, run] : runs_) {
    if (run.reached() < since) continue;
    wire::LineHole told;
    const auto span = [&](const auto* lack) {
      if (lack == nullptr) return;
      const bool is_first = told.line().empty();
      told.set_line(key.first);
      told.set_from_ns(is_first ? lack->from_ns() : std::min(told.from_ns(), lack->from_ns()));
      told.set_until_ns(std::max(told.until_ns(), lack->until_ns()));
    };
    if (const auto lack = run.span_of_holes(since, until)) span(&*lack);
    span(run.doubts().newest(since, sealed));
    if (!told.line().empty()) holes.push_back(std::move(told));
  }
  return holes;
}

void TwinTable::forget_oldest_run(const Lines& lines) {
  const auto oldest = std::ranges::min_element(runs_, {}, [&](const auto& entry) {
    return std::pair{is_present(entry.first, lines), entry.second.reached()};
  });
  forgotten_until_ = std::max(forgotten_until_, oldest->second.reached());
  runs_.erase(oldest);
}

void TwinTable::keep_within_bytes(const Lines& lines) {
  for (const bool present : {true, false}) {
    std::vector<TwinRun*> runs;
    std::size_t bytes = 0;
    for (auto& [key, run] : runs_) {
      if (is_present(key, lines) != present) continue;
      runs.push_back(&run);
      bytes += run.bytes();
    }
    while (bytes > (present ? kMaxPresentBytes : kMaxPastBytes)) {
      TwinRun& largest = *std::ranges::max(runs, {}, &TwinRun::bytes);
      bytes -= largest.bytes();
      largest.forget_oldest();
      bytes += largest.bytes();
    }
  }
}

void name_for_hole(const std::string& line, wire::Step& step) {
  if (std::ranges::count(step.missing_lines(), line) == 0) step.add_missing_lines(line);
}

}  // namespace comove
