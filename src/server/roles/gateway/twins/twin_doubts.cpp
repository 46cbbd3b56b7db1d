#include "roles/gateway/twins/twin_doubts.hpp"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace comove {
namespace {

/// Those of the doubts, which are in order, that have a number of the range.
auto overlapping(auto& doubts, NumberRange range) {
  const auto first = std::ranges::lower_bound(doubts, range.first, {}, &wire::Doubt::last);
  return std::ranges::subrange(
      first, std::ranges::upper_bound(first, doubts.end(), range.last, {}, &wire::Doubt::first));
}

void join(wire::Doubt& doubt, const wire::Doubt& other) {
  doubt.set_first(std::min(doubt.first(), other.first()));
  doubt.set_last(std::max(doubt.last(), other.last()));
  doubt.set_from_ns(std::min(doubt.from_ns(), other.from_ns()));
  doubt.set_until_ns(std::max(doubt.until_ns(), other.until_ns()));
  doubt.set_widths(doubt.widths() | other.widths());
  doubt.set_disputed(doubt.disputed() || other.disputed());
  if (doubt.twin() != other.twin()) doubt.clear_twin();
}

}  // namespace

TwinDoubts::TwinDoubts(const wire::TwinDoubtsState& state)
    : open_(state.open().begin(), state.open().end()),
      empty_(state.empty_widths()),
      filled_(state.filled_widths()),
      company_until_(to_time(state.company_until_ns())),
      has_company_(state.has_company()) {}

wire::TwinDoubtsState TwinDoubts::state() const {
  wire::TwinDoubtsState state;
  state.mutable_open()->Add(open_.begin(), open_.end());
  state.set_empty_widths(empty_);
  state.set_filled_widths(filled_);
  state.set_company_until_ns(count(company_until_));
  state.set_has_company(has_company_);
  return state;
}

/// Of a doubt's gaps, the widest is taken to have hidden the loss. A fill where nothing was in
/// doubt shows that no width can be trusted.
void TwinDoubts::note_fill(NumberRange numbers) {
  const auto doubts = overlapping(open_, numbers);
  filled_ |= doubts.empty() ? 1 : std::bit_floor(doubts.front().widths());
}

void TwinDoubts::take(const wire::TwinNumbers& numbers, UnixNanos arrived) {
  company_until_ = std::max(company_until_, to_time(numbers.company_until_ns()));
  has_company_ = arrived < company_until_;
  empty_ |= numbers.empty_widths();
  if (numbers.last() == 0) return;
  settle(numbers.twin(), {numbers.first(), numbers.last()});
  if (numbers.missed_from() != 0) {
    for (wire::Doubt& doubt : overlapping(open_, {numbers.missed_from(), numbers.first() - 1})) {
      doubt.set_disputed(true);
    }
  }
  for (wire::Doubt doubt : numbers.doubts()) {
    const auto others = overlapping(open_, {doubt.first(), doubt.last()});
    for (const wire::Doubt& other : others) join(doubt, other);
    open_.insert(open_.erase(others.begin(), others.end()), std::move(doubt));
  }
  while (open_.size() > kMaxOpen) forget_oldest();
}

void TwinDoubts::settle(std::uint64_t twin, NumberRange range) {
  if (find_for(twin, range) == nullptr) return;
  const auto doubts = overlapping(open_, range);
  std::vector<wire::Doubt> rest;
  for (const wire::Doubt& doubt : doubts) {
    if (doubt.twin() == twin) {
      rest.push_back(doubt);
      continue;
    }
    if (doubt.first() < range.first) rest.emplace_back(doubt).set_last(range.first - 1);
    if (doubt.last() > range.last) rest.emplace_back(doubt).set_first(range.last + 1);
  }
  const auto place = open_.erase(doubts.begin(), doubts.end());
  if (!rest.empty()) open_.insert(place, rest.begin(), rest.end());
}

void TwinDoubts::forget_oldest() {
  const wire::Doubt oldest = std::move(open_.front());
  open_.pop_front();
  if (!open_.empty() && (oldest.widths() & ~trusted()) != 0) join(open_.front(), oldest);
}

const wire::Doubt* TwinDoubts::find_for(std::uint64_t twin, NumberRange range) const {
  for (const wire::Doubt& doubt : overlapping(open_, range)) {
    if (doubt.twin() != twin) return &doubt;
  }
  return nullptr;
}

/// Nobody checks a twin that is alone, so its word stands, but for widths that have only ever
/// been losses.
bool TwinDoubts::counts(const wire::Doubt& doubt) const {
  const bool is_checked = has_company_ || doubt.disputed();
  return (doubt.widths() & (is_checked ? ~trusted() : as_wide_as_filled() & ~empty_)) != 0;
}

const wire::Doubt* TwinDoubts::newest(UnixNanos since, UnixNanos until) const {
  for (const wire::Doubt& doubt : std::views::reverse(open_)) {
    if (may_hold(doubt, since, until) && counts(doubt)) return &doubt;
  }
  return nullptr;
}

}  // namespace comove
