#include "roles/gateway/twins/twin_way.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "base/random.hpp"
#include "roles/gateway/ingest/stamps.hpp"
#include "roles/gateway/state/line_limits.hpp"
#include "roles/gateway/state/line_timing.hpp"

namespace comove {
namespace {

using Member = TwinGroup::Member;

constexpr std::uint64_t kMaxNumber = std::numeric_limits<std::int64_t>::max();
/// A batch's gaps are joined into this many doubts at most.
constexpr std::size_t kDoubtsPerBatch = 4;

constexpr const char* kNotCompared =
    "their numbers are stored, but too long ago to compare the quotes. A twin that starts again "
    "need only send what follows the line's stored number";

[[noreturn]] void throw_differ(std::uint64_t number) {
  throw Error(
      "the twins of this line differ at number {}: they have different quotes there. What came "
      "first stays stored. Twins must give each quote the same number, symbol, time and prices, "
      "and need a new name if their source starts its numbers again",
      number);
}

std::string too_far_behind(const TwinRun& run) {
  return fmt::format(
      "the line no longer knows which numbers below {} it has, so these may or may not be stored",
      run.stored().known_from());
}

std::string forgotten() {
  return fmt::format(
      "they are no newer than a run of twins that the cluster has forgotten, since it keeps {}, so "
      "they may be stored already",
      TwinTable::kMaxRuns);
}

[[noreturn]] void throw_counts_again(std::uint64_t number, const TwinRun& run) {
  throw Error(
      "quote number {} is newer than all that the line has, which is up to number {}. If the "
      "source has started its numbers again, give the twins a new name, such as the date",
      number, run.through());
}

/// Whether the run's numbers come in blocks a fixed stride apart, as `sequence * 1000 + index`
/// does, and `number` begins the very next block after one that is full. No quote can then lie
/// before it.
bool begins_next_block(const TwinRun& run, std::uint64_t number) {
  constexpr std::uint64_t kBlocksLookedAt = 64;
  constexpr std::size_t kBlocksNeeded = 4;
  const std::vector<NumberRange> last = run.stored().overlapping({run.through(), run.through()});
  if (last.empty()) return false;
  const std::uint64_t stride = number - last.front().first;
  const std::uint64_t from = number - std::min(kBlocksLookedAt, number / stride) * stride;
  const std::vector<NumberRange> blocks = run.stored().overlapping({from, run.through()});
  const auto fits = [&](NumberRange block) {
    return (number - block.first) % stride == 0 &&
           block.last - block.first <= last.front().last - last.front().first;
  };
  return blocks.size() >= kBlocksNeeded && !run.lacks({from, run.through()}) &&
         std::ranges::all_of(blocks, fits);
}

}  // namespace

TwinWay::TwinWay(std::shared_ptr<TwinGroup> group, const wire::OpenLine& request,
                 std::uint64_t through, Instant now)
    : group_(std::move(group)),
      member_(group_->join(request.run(), now)),
      offered_(request.acknowledged()),
      settled_(offered_) {
  if (!request.resumes()) member_->started_at = through;
  member_->history = request.history();
  member_->every_version = request.every_version();
  member_->offered = std::max(member_->offered, offered_);
  if (member_->offered == 0) member_->is_new = true;
}

std::optional<wire::Batch> TwinWay::admit(const wire::LineState& line, const TwinRun& run,
                                          const wire::Batch& batch,
                                          std::span<const std::string> names,
                                          std::vector<Quote>& quotes, Instant now,
                                          UnixNanos clock) {
  if (batch.forgets_symbols()) symbol_hashes_.clear();
  if (state_ >= State::kEnding && !quotes.empty()) {
    throw Error("a batch has quotes after the line's end");
  }
  if (state_ != State::kSending) return std::nullopt;
  first_ = batch.first();
  read_numbers(batch);
  group_->note_heard(*member_, !quotes.empty() || (first_ != 0 && batch.heartbeat_ns() != 0), now);
  // A twin that starts cannot say that its source had nothing since the run's last number.
  if (member_->offered == 0 && !quotes.empty() && first_ > run.through() + 1 &&
      begins_next_block(run, first_)) {
    first_ = run.through() + 1;
  }
  if (first_ > run.through() + 1 && !group_->skips_to(line, *member_, first_, now)) {
    state_ = State::kAhead;
    ahead_since_ = now;
    member_->waits_at = first_;
    return std::nullopt;
  }
  lacking_.clear();
  moves_run_ = false;
  copies_ = 0;
  findings_.Clear();
  if (const Instant until = group_->company_until(*member_); until > now) {
    findings_.set_company_until_ns(count(clock + (until - now)));
  }
  places_ = batch.places();
  had_.clear();
  if (!quotes.empty()) {
    const NumberRange numbers{first_, numbers_.back()};
    had_ = run.stored().overlapping(numbers);
    moves_run_ = numbers.last > run.through() || run.overlaps_hole(numbers);
    check_gaps(line, run, had_, quotes);
  }
  findings_.set_empty_widths(group_->found_empty());
  note_progress(batch, quotes, clock);
  for (const std::string& name : names.subspan(symbol_hashes_.size())) {
    symbol_hashes_.push_back(twin_run(name));
  }
  keep_lacking(run, had_, quotes, clock);
  return marks_of(line, batch);
}

void TwinWay::note_progress(const wire::Batch& batch, std::span<const Quote> quotes,
                            UnixNanos clock) {
  if (first_ == 0) return;
  member_->waits_at = 0;
  member_->reached = std::max(member_->reached, to_time(batch.heartbeat_ns()));
  if (!quotes.empty()) offered_ = std::max(offered_, numbers_.back());
  if (!quotes.empty() && numbers_.back() > member_->offered) {
    member_->offered = offered_;
    member_->quoted = std::min(quotes.back().time, clock);
    member_->lag = clock - member_->quoted;
    member_->reached = std::max(member_->reached, member_->quoted);
  }
  if (batch.idle() && first_ > member_->offered) member_->idle_until = clock - member_->lag;
}

/// A gap of the batch is a new doubt if this twin is the first to speak for it. If another twin has
/// left it too, its width is found empty.
void TwinWay::check_gaps(const wire::LineState& line, const TwinRun& run,
                         std::span<const NumberRange> stored, std::span<const Quote> quotes) {
  const TwinDoubts& doubts = run.doubts();
  const std::uint64_t id = member_->id;
  if (member_->offered != 0 && first_ > member_->offered + 1) {
    findings_.set_missed_from(member_->offered + 1);
  }
  const std::uint64_t from = findings_.missed_from() != 0 ? findings_.missed_from() : first_;
  moves_run_ |= doubts.find_for(id, {from, numbers_.back()}) != nullptr;
  if (!moves_run_ || numbers_.back() - first_ < numbers_.size()) return;

  std::vector<Gap> doubted;
  for (std::size_t place = 0; place < numbers_.size(); ++place) {
    const NumberRange gap{place == 0 ? first_ : numbers_[place - 1] + 1, numbers_[place] - 1};
    if (gap.first > gap.last) continue;
    const bool is_new = gap.last > run.through();
    if (is_new) group_->note_passed_over(gap.last);
    if ((width_of(gap) & doubts.trusted()) != 0) continue;
    if (is_new || run.overlaps_hole(gap)) {
      doubted.push_back({gap, place});
      continue;
    }
    const wire::Doubt* doubt = doubts.find_for(id, gap);
    if (doubt == nullptr) continue;
    const auto next = std::ranges::lower_bound(stored, gap.first, {}, &NumberRange::last);
    if (next != stored.end() && next->first <= gap.last) continue;
    group_->note_agreement(*member_, doubt->twin(), width_of(gap));
  }
  const std::size_t each = (doubted.size() + kDoubtsPerBatch - 1) / kDoubtsPerBatch;
  for (std::size_t i = 0; i < doubted.size(); i += each) {
    add_doubt(line, run, std::span{doubted}.subspan(i, std::min(each, doubted.size() - i)), quotes);
  }
}

void TwinWay::add_doubt(const wire::LineState& line, const TwinRun& run, std::span<const Gap> gaps,
                        std::span<const Quote> quotes) {
  const std::size_t first = gaps.front().place;
  const UnixNanos own = member_->quoted;
  const UnixNanos before = first > 0            ? quotes[first - 1].time
                           : own != UnixNanos{} ? own
                                                : to_time(line.timing().newest_ns());
  const UnixNanos after = quotes[gaps.back().place].time;
  wire::Doubt& doubt = *findings_.add_doubts();
  const NumberRange unspoken = run.unspoken({gaps.front().numbers.first, gaps.back().numbers.last});
  doubt.set_first(unspoken.first);
  doubt.set_last(unspoken.last);
  doubt.set_from_ns(count(std::min(before, quotes[first].time) - disorder_of(line)));
  doubt.set_until_ns(count(std::max(before, after) + disorder_of(line)));
  doubt.set_twin(member_->id);
  for (const Gap& gap : gaps) doubt.set_widths(doubt.widths() | width_of(gap.numbers));
  doubt.set_disputed(run.lacks(unspoken));
}

void TwinWay::read_numbers(const wire::Batch& batch) {
  const auto& steps = batch.quotes().number_step();
  const int size = batch.quotes().symbol_size();
  if (size > 0 && (first_ == 0 || (!steps.empty() && steps.size() != size))) {
    throw Error("a twin's batch needs a first number of 1 or more, and a step for each quote");
  }
  numbers_.resize(size);
  std::uint64_t number = first_ - 1;
  for (int i = 0; i < size; ++i) {
    const std::uint64_t step = steps.empty() ? 1 : steps[i];
    if (step == 0 || number > kMaxNumber || step > kMaxNumber - number) {
      throw Error("a twin's numbers must rise, and stay below 2^63");
    }
    numbers_[i] = number += step;
  }
}

/// Extends the last range if `place` adjoins it. `reason` is called only for a new range.
void TwinWay::refuse(std::size_t place, const auto& reason) {
  if (refusals_.empty() || refusals_.back().last() + 1 != place) {
    refusals_.emplace_back().set_first(place);
    refusals_.back().set_reason(reason());
  }
  refusals_.back().set_last(place);
}

/// `ahead` has the prints that follow the last copy's, which spares most copies a search.
void TwinWay::compare_copy(const TwinRun& run, std::size_t place, const Quote& copy,
                           std::span<const Print>& ahead) {
  const std::uint64_t number = numbers_[place];
  if (ahead.empty() || ahead.front().number != number) ahead = run.prints_from(number);
  if (ahead.empty()) return refuse(place, [] { return kNotCompared; });
  if (ahead.front().hash != hash_of(copy, symbol_hashes_[index(copy.symbol)])) throw_differ(number);
  ahead = ahead.subspan(1);
  ++copies_;
}

/// A quote is dropped in silence only if the run has stored that very quote. Nothing else may be,
/// since the twin takes a receipt to mean just that.
void TwinWay::keep_lacking(const TwinRun& run, std::span<const NumberRange> stored,
                           std::vector<Quote>& quotes, UnixNanos clock) {
  std::span<const Print> prints;
  auto range = stored.begin();
  for (std::size_t place = 0; place < quotes.size(); ++place) {
    const std::uint64_t number = numbers_[place];
    const UnixNanos time = quotes[place].time;
    if (!is_plausible(time, clock) && number <= run.through()) {
      refuse(place, [&] { return why_implausible(time, clock); });
      continue;
    }
    if (number <= run.through()) {
      while (range != stored.end() && range->last < number) ++range;
      const bool is_copy = range != stored.end() && range->first <= number;
      // A quote that the run lacks may be its newest, since numbers need not follow time exactly.
      // One that was refused may be any time ahead.
      if (run.reached() != UnixNanos{} && time > run.reached() + (is_copy ? 0s : kLongMemory) &&
          (is_copy || !run.may_have_refused(number))) {
        throw_counts_again(number, run);
      }
      if (is_copy) {
        compare_copy(run, place, quotes[place], prints);
        continue;
      }
      if (number < run.stored().known_from() && !run.overlaps_hole({number, number})) {
        refuse(place, [&] { return too_far_behind(run); });
        continue;
      }
    }
    if (time <= run.doubtful_until() && is_plausible(time, clock)) {
      refuse(place, forgotten);
      continue;
    }
    quotes[lacking_.size()] = quotes[place];
    lacking_.push_back(place);
  }
  quotes.resize(lacking_.size());
}

/// No twin moves the cursor back. One with places is compared with the last such, and any other is
/// taken from a twin that is level with the run.
bool TwinWay::takes_cursor(const wire::LineState& line, const wire::Batch& batch) {
  member_->cursor_serial = std::max(member_->cursor_serial, batch.cursor_serial());
  const bool is_own_newest =
      batch.cursor_serial() == 0 || batch.cursor_serial() == member_->cursor_serial;
  if (batch.has_places()) {
    const std::uint64_t through = batch.places().through();
    return line.owed().run() != line.run() || through > line.owed().through() ||
           (through == line.owed().through() && is_own_newest);
  }
  if (!numbers_.empty() && numbers_.back() > line.through()) return true;
  const std::uint64_t sent = numbers_.empty() ? member_->offered : numbers_.back();
  return is_own_newest && (sent == 0 ? member_->started_at : sent) >= line.through();
}

/// A twin that is behind still vouches truly, since the run has all that it has sent. One that does
/// not know where it stands has started again or missed a part of its source, so it may be ahead.
/// It speaks for the line only until some twin has offered a quote.
wire::Batch TwinWay::marks_of(const wire::LineState& line, const wire::Batch& batch) {
  const auto waits = [](const Member& other) { return other.waits_at != 0; };
  const bool speaks = first_ != 0 || (line.through() == 0 && !group_->has_other(*member_, waits));
  wire::Batch marks;
  marks.set_first(line.through() + 1);
  marks.set_live(batch.live());
  marks.set_prices(batch.prices());
  marks.set_heartbeat_ns(speaks ? batch.heartbeat_ns() : 0);
  marks.set_idle(batch.idle() && speaks && (first_ == 0 || first_ > line.through()));
  if (takes_cursor(line, batch)) marks.set_cursor(batch.cursor());
  if (batch.has_places()) marks.mutable_places();
  if (batch.ends()) {
    state_ = State::kEnding;
    member_->has_left = true;
  }
  // What the twin's other way still carries must not bring the line back to life.
  const bool is_last =
      member_->has_left && !group_->has_other(*member_, [](const Member&) { return true; });
  marks.set_ends(is_last && (batch.ends() || line.ended()));
  return marks;
}

void TwinWay::renumber(const wire::LineState& line, wire::QuotesRecord& record) {
  const std::uint64_t next = line.through() + 1;
  std::vector<NumberRange> stored;
  auto refusal = record.refusals().begin();
  for (std::size_t i = 0; i < lacking_.size(); ++i) {
    if (refusal != record.refusals().end() && refusal->last() < next + i) ++refusal;
    if (refusal != record.refusals().end() && refusal->first() <= next + i) {
      refuse(lacking_[i], [&] { return refusal->reason(); });
      continue;
    }
    append(stored, {numbers_[lacking_[i]], numbers_[lacking_[i]]});
  }
  for (wire::RefusedQuotes& range : *record.mutable_refusals()) {
    range.set_first(numbers_[lacking_[range.first() - next]]);
    range.set_last(numbers_[lacking_[range.last() - next]]);
  }

  wire::TwinNumbers& numbers = *record.mutable_twin() = findings_;
  if (!record.refusals().empty()) {
    numbers.set_refused_first(record.refusals().begin()->first());
    numbers.set_refused_last(record.refusals().rbegin()->last());
  }
  if (record.has_places()) place_numbers(stored, *record.mutable_places());
  record.set_through(line.through());
  if (stored.empty() && !moves_run_) return;
  const auto any = [&](auto flag) { return *member_.*flag || group_->has_other(*member_, flag); };
  // The twin that asked for every version may only have yet to reconnect.
  const bool is_too_soon = line.every_version() && !line.ended() && !any(&Member::every_version) &&
                           !group_->has_gathered(member_->heard_at);
  if (!stored.empty() && stored.back().last > line.through() && !is_too_soon) {
    const auto is_running = [](const Member& other) { return !other.is_new; };
    numbers.set_starts(member_->is_new && !group_->has_other(*member_, is_running));
    member_->is_new = false;
  }
  if (numbers.starts()) {
    numbers.set_history(any(&Member::history));
    numbers.set_every_version(any(&Member::every_version));
  }
  numbers.set_twin(member_->id);
  numbers.set_first(first_);
  numbers.set_last(numbers_.back());
  numbers.set_source(mix(mix(twin_run(line.name())) + line.run()) | 1);
  *numbers.mutable_stored() = to_wire(stored, first_);
  record.set_through(std::max(line.through(), numbers.last()));
}

/// A number is owed only if no twin has had it stored.
void TwinWay::place_numbers(std::span<const NumberRange> stored, wire::Places& places) const {
  std::vector<NumberRange> sent;
  for (const std::uint64_t number : numbers_) append(sent, {number, number});
  places.set_through(places_.through());
  places.set_continues(places_.continues());
  *places.mutable_sent() = to_wire(sent, 1);
  *places.mutable_refused() = to_wire(without(without(sent, had_), stored), 1);
}

void TwinWay::owe_receipt(const TwinRun& run) {
  if (numbers_.empty() && state_ != State::kEnding) return;
  if (debts_.empty() || debts_.back().records != run.records() || !debts_.back().refusals.empty()) {
    debts_.push_back({.records = run.records()});
  }
  debts_.back().through = offered_;
  std::ranges::sort(refusals_, {}, &wire::RefusedQuotes::first);
  for (wire::RefusedQuotes& range : refusals_) {
    const std::uint64_t places = range.last() - range.first();
    range.set_first(numbers_[range.first()]);
    range.set_last(numbers_[range.last()]);
    range.set_stored(range.last() - range.first() - places);
  }
  debts_.back().refusals = std::exchange(refusals_, {});
}

/// A receipt has the refusals of one batch at most, which bounds its size.
bool TwinWay::settle(const TwinRun& committed, wire::Receipt& receipt) {
  while (!debts_.empty() && debts_.front().records <= committed.records() &&
         receipt.refusals().empty()) {
    settled_ = debts_.front().through;
    for (wire::RefusedQuotes& range : debts_.front().refusals) {
      last_refused_ = std::max(last_refused_, range.last());
      *receipt.add_refusals() = std::move(range);
    }
    debts_.pop_front();
  }
  if (state_ == State::kEnding && debts_.empty()) state_ = State::kEnded;
  // It is less only if the log has lost what it had acknowledged, which the twin must learn.
  receipt.set_through(std::min(settled_, committed.through()));
  // Clients of 0.4.0 heed refusals only when this grows, whichever connection it comes by.
  receipt.set_refused(last_refused_);
  receipt.set_ended(state_ == State::kEnded);
  return !receipt.refusals().empty();
}

bool TwinWay::lose_place() {
  return !member_->has_left && std::exchange(state_, State::kRecalled) != State::kRecalled;
}

bool TwinWay::recall(const wire::LineState& line, Instant now) {
  if (state_ != State::kAhead || !group_->ends_wait(line, *member_, first_, ahead_since_, now)) {
    return false;
  }
  state_ = State::kRecalled;
  return true;
}

}  // namespace comove
