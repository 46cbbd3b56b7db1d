#include "roles/gateway/twins.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "base/random.hpp"
#include "roles/gateway/line_limits.hpp"

namespace comove {
namespace {

constexpr std::uint64_t kMaxNumber = std::numeric_limits<std::int64_t>::max();

[[noreturn]] void throw_differ(std::uint64_t number, std::string_view how) {
  throw Error(
      "the twins of this line differ at number {}: {}. What came first stays stored. Twins must "
      "give each quote the same number, symbol, time and prices, and need a new name if their "
      "source starts its numbers again",
      number, how);
}

bool is_refused(const wire::LineState& line, std::uint64_t number) {
  return std::ranges::any_of(line.refusals(), [&](const wire::RefusedQuotes& range) {
    return range.first() <= number && number <= range.last();
  });
}

}  // namespace

std::uint64_t twin_run(std::string_view name) {
  std::uint64_t hash = name.size();
  for (const unsigned char byte : name) hash = mix(hash + byte);
  return hash | 1;
}

std::shared_ptr<Twins::Member> Twins::join(std::uint64_t producer) {
  std::erase_if(members_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Member> member = members_[producer].lock();
  if (!member) members_[producer] = member = std::make_shared<Member>();
  return member;
}

bool Twins::has_other(const Member& self,
                      const std::function<bool(const Member&)>& condition) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const std::shared_ptr<Member> member = entry.second.lock();
    return member && member.get() != &self && !member->has_left && condition(*member);
  });
}

std::uint64_t Twins::compare(std::uint64_t first, std::uint64_t last,
                             std::span<const std::uint64_t> numbers,
                             std::span<const std::uint32_t> prints) const {
  if (taken_.empty()) return last + 1;
  const std::uint64_t from = std::max(first, known_from_);
  auto taken = std::ranges::lower_bound(taken_, from, {}, &Taken::number);
  for (std::size_t i = std::ranges::lower_bound(numbers, from) - numbers.begin();
       i < numbers.size(); ++i, ++taken) {
    if (taken == taken_.end() || taken->number > numbers[i]) {
      throw_differ(numbers[i], "this one has a quote there, and the other had none");
    }
    if (taken->number < numbers[i]) break;
    if (taken->print != prints[i]) throw_differ(numbers[i], "they have different quotes there");
  }
  if (taken != taken_.end() && taken->number <= last) {
    throw_differ(taken->number, "the other had a quote there, and this one has none");
  }
  return from;
}

void Twins::remember(std::uint64_t first, std::span<const std::uint64_t> numbers,
                     std::span<const std::uint32_t> prints) {
  if (taken_.empty() || taken_.back().number + 1 != first) {
    taken_.clear();
    known_from_ = first;
  }
  for (std::size_t i = 0; i < numbers.size(); ++i) taken_.push_back({numbers[i], prints[i]});
  if (taken_.size() <= kRemembered) return;
  taken_.erase(taken_.begin(), taken_.end() - kRemembered);
  known_from_ = taken_.front().number;
}

/// A twin that is connected may only have stalled. One that is not may be on its way back.
bool Twins::ends_wait(const wire::LineState& line, const Member& member, std::uint64_t number,
                      Instant since, Instant now) {
  if (standstill_.through != line.through()) standstill_ = {line.through(), now};
  const auto may_fill = [&](const Member& other) { return other.waits_at < number; };
  const Duration patience = has_other(member, may_fill) ? kStallPatience : kHiccup;
  if (now < std::max(since, standstill_.since) + patience) return false;
  standstill_.skips_to = std::max(standstill_.skips_to, number);
  return true;
}

bool Twins::may_skip_to(const wire::LineState& line, std::uint64_t number) const {
  return standstill_.through == line.through() && number <= standstill_.skips_to;
}

TwinWay::TwinWay(std::shared_ptr<Twins> twins, std::uint64_t producer, std::uint64_t acknowledged)
    : twins_(std::move(twins)), member_(twins_->join(producer)), offered_(acknowledged) {}

std::optional<wire::Batch> TwinWay::admit(const wire::LineState& line, const wire::Batch& batch,
                                          std::span<const std::string> names,
                                          std::vector<Quote>& quotes, Instant now) {
  if (batch.forgets_symbols()) symbol_prints_.clear();
  if (state_ == State::kEnded && !quotes.empty()) {
    throw Error("a batch has quotes after the line's end");
  }
  if (state_ != State::kSending) return std::nullopt;
  first_ = batch.first();
  read_numbers(batch);
  if (first_ > line.through() + 1 && !twins_->may_skip_to(line, first_)) {
    state_ = State::kAhead;
    ahead_since_ = now;
    member_->waits_at = first_;
    return std::nullopt;
  }
  if (first_ != 0) {
    *member_ = {.is_placed = true, .has_left = member_->has_left};
    offered_ = std::max(offered_, numbers_.empty() ? first_ - 1 : numbers_.back());
  }

  take_prints(names, quotes);
  const auto copies = std::ranges::upper_bound(numbers_, line.through()) - numbers_.begin();
  if (!quotes.empty() && first_ <= line.through()) {
    check_copies(line, std::span{quotes}.first(copies));
  }
  quotes.erase(quotes.begin(), quotes.begin() + copies);
  numbers_.erase(numbers_.begin(), numbers_.begin() + copies);
  if (!quotes.empty()) {
    twins_->remember(std::max(first_, line.through() + 1), numbers_,
                     std::span{prints_}.subspan(copies));
  }
  return marks_of(line, batch);
}

bool TwinWay::has_company() const {
  return twins_->has_other(*member_, [](const Twins::Member&) { return true; });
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

void TwinWay::take_prints(std::span<const std::string> names, std::span<const Quote> quotes) {
  for (const std::string& name : names.subspan(symbol_prints_.size())) {
    symbol_prints_.push_back(std::hash<std::string>{}(name));
  }
  prints_.resize(quotes.size());
  std::ranges::transform(quotes, prints_.begin(), [&](const Quote& quote) {
    const std::uint64_t stamp = mix(symbol_prints_[index(quote.symbol)] + count(quote.time));
    return static_cast<std::uint32_t>(mix(mix(stamp + quote.bid.nanos) + quote.ask.nanos));
  });
}

void TwinWay::check_copies(const wire::LineState& line, std::span<const Quote> copies) const {
  const std::uint64_t compared_from =
      twins_->compare(first_, std::min(numbers_.back(), line.through()),
                      std::span{numbers_}.first(copies.size()), prints_);
  // Of older quotes only this is known. It catches a source that has begun to count again.
  for (std::size_t i = 0; i < copies.size() && numbers_[i] < compared_from; ++i) {
    if (count(copies[i].time) > line.reached_ns() && !is_refused(line, numbers_[i])) {
      throw Error(
          "quote number {} is newer than all that the line has, which is up to number {}. If the "
          "source has started its numbers again, give the twins a new name, such as the date",
          numbers_[i], line.through());
    }
  }
}

/// A twin that is behind still vouches truly, since the run has all that it has sent. One that does
/// not know where it stands may be ahead, and speaks for the line only if no other can.
wire::Batch TwinWay::marks_of(const wire::LineState& line, const wire::Batch& batch) {
  const bool speaks = first_ != 0 || !twins_->has_other(*member_, [](const auto& other) {
    return other.is_placed;
  });
  wire::Batch marks;
  marks.set_first(line.through() + 1);
  marks.set_live(batch.live());
  marks.set_heartbeat_ns(speaks ? batch.heartbeat_ns() : 0);
  marks.set_idle(batch.idle() && speaks && (first_ == 0 || first_ > line.through()));
  if (!numbers_.empty()) marks.set_cursor(batch.cursor());
  if (batch.ends()) {
    state_ = State::kEnded;
    member_->has_left = true;
  }
  // What the twin's other way still carries must not bring the line back to life.
  marks.set_ends(member_->has_left && !has_company() && (batch.ends() || line.ended()));
  if (batch.ends() && marks.ends()) ends_line_after_ = line.moves();
  return marks;
}

void TwinWay::renumber(const wire::LineState& line, wire::QuotesRecord& record) const {
  if (numbers_.empty()) return;
  const std::uint64_t next = line.through() + 1;
  auto& refusals = *record.mutable_refusals();
  for (wire::RefusedQuotes& range : refusals) {
    const std::uint64_t span = range.last() - range.first();
    range.set_first(numbers_[range.first() - next]);
    range.set_last(numbers_[range.last() - next]);
    range.set_stored(range.last() - range.first() - span);
  }
  record.set_through(numbers_.back());
  if (first_ <= next) return;

  if (next > 1) {
    spdlog::warn("line {} goes on without the numbers {} to {}", line.name(), next, first_ - 1);
  }
  wire::RefusedQuotes& skipped = *refusals.Add();
  skipped.set_first(next);
  skipped.set_last(first_ - 1);
  skipped.set_reason("no twin had sent these numbers when the line went on with later ones");
  std::rotate(refusals.pointer_begin(), refusals.pointer_end() - 1, refusals.pointer_end());
}

bool TwinWay::recall(const wire::LineState& line, Instant now) {
  if (state_ != State::kAhead) return false;
  if (first_ > line.through() + 1 &&
      !twins_->ends_wait(line, *member_, first_, ahead_since_, now)) {
    return false;
  }
  state_ = State::kRecalled;
  return true;
}

void TwinWay::limit(const wire::LineState& line, wire::Receipt& receipt) const {
  receipt.set_through(std::min(line.through(), offered_));
  // Another twin may have brought the line back to life since.
  const bool is_durable =
      !ends_line_after_ || line.ended() || has_company() || line.moves() > *ends_line_after_ + 1;
  receipt.set_ended(state_ == State::kEnded && offered_ <= line.through() && is_durable);
}

}  // namespace comove
