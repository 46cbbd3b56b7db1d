#include "roles/gateway/twins/number_set.hpp"

#include <algorithm>
#include <iterator>

#include "base/error.hpp"
#include "market/quote_codec.hpp"

namespace comove {
namespace {

std::vector<NumberRange> unpack(std::uint64_t from, const std::string& block) {
  wire::NumberRanges ranges;
  invariant(ranges.ParseFromString(decompress(block)), "a block of numbers parses");
  return from_wire(ranges, from);
}

/// Costs nothing for the part of `ranges` that precedes all that is added.
void merge(std::vector<NumberRange>& ranges, std::span<const NumberRange> added) {
  if (added.empty()) return;
  const auto place = std::ranges::lower_bound(ranges, added.front().first, {}, &NumberRange::first);
  std::vector<NumberRange> rest;
  std::ranges::merge(std::span{place, ranges.end()}, added, std::back_inserter(rest), {},
                     &NumberRange::first, &NumberRange::first);
  ranges.erase(place, ranges.end());
  for (const NumberRange& range : rest) append(ranges, range);
}

}  // namespace

NumberSet::NumberSet(const wire::NumberSetState& state)
    : tail_from_(state.tail_from()), tail_(from_wire(state.tail(), tail_from_)) {
  for (const wire::NumberSetState::Block& block : state.blocks()) {
    blocks_[block.from()] = block.packed();
    block_bytes_ += block.packed().size();
  }
}

wire::NumberSetState NumberSet::state() const {
  wire::NumberSetState state;
  for (const auto& [from, packed] : blocks_) {
    wire::NumberSetState::Block& block = *state.add_blocks();
    block.set_from(from);
    block.set_packed(packed);
  }
  state.set_tail_from(tail_from_);
  *state.mutable_tail() = to_wire(tail_, tail_from_);
  return state;
}

/// Every block but the first begins at a number of the set, so no new range lies in two.
void NumberSet::add(std::span<const NumberRange> ranges) {
  std::vector<NumberRange> known(
      std::ranges::lower_bound(ranges, known_from(), {}, &NumberRange::last), ranges.end());
  if (known.empty()) return;
  known.front().first = std::max(known.front().first, known_from());

  std::span<const NumberRange> left = known;
  while (!left.empty() && left.front().first < tail_from_) {
    const auto next = blocks_.upper_bound(left.front().first);
    const std::uint64_t until = next == blocks_.end() ? tail_from_ : next->first;
    const auto beyond = std::ranges::lower_bound(left, until, {}, &NumberRange::first);
    const auto block = blocks_.extract(std::prev(next));
    block_bytes_ -= block.mapped().size();
    std::vector<NumberRange> merged = unpack(block.key(), block.mapped());
    merge(merged, {left.begin(), beyond});
    add_blocks(block.key(), merged);
    left = {beyond, left.end()};
  }
  merge(tail_, left);
  if (tail_.size() <= kBlockRanges) return;
  add_blocks(tail_from_, std::span{tail_}.first(tail_.size() - 1));
  tail_ = {tail_.back()};
  tail_from_ = tail_.front().first;
}

/// A block may grow to twice the size before it is cut, so that none is left with a few ranges.
void NumberSet::add_blocks(std::uint64_t from, std::span<const NumberRange> ranges) {
  while (!ranges.empty()) {
    const std::size_t size = ranges.size() < 2 * kBlockRanges ? ranges.size() : kBlockRanges;
    std::string& block = blocks_[from];
    block = compress(to_wire(ranges.first(size), from).SerializeAsString());
    block.shrink_to_fit();
    block_bytes_ += block.size();
    ranges = ranges.subspan(size);
    if (!ranges.empty()) from = ranges.front().first;
  }
}

std::vector<NumberRange> NumberSet::overlapping(NumberRange range) const {
  std::vector<NumberRange> found;
  const auto take = [&](std::span<const NumberRange> ranges) {
    found.insert(found.end(), std::ranges::lower_bound(ranges, range.first, {}, &NumberRange::last),
                 std::ranges::upper_bound(ranges, range.last, {}, &NumberRange::first));
  };
  if (range.first < tail_from_) {
    auto block = blocks_.upper_bound(range.first);
    if (block != blocks_.begin()) --block;
    for (; block != blocks_.end() && block->first <= range.last; ++block) {
      take(unpack(block->first, block->second));
    }
  }
  take(tail_);
  return found;
}

NumberRange NumberSet::first_range() const {
  if (blocks_.empty()) return tail_.empty() ? NumberRange{} : tail_.front();
  NumberRange range = unpack(blocks_.begin()->first, blocks_.begin()->second).front();
  // Once its gaps are filled, a block may adjoin the next.
  for (std::vector<NumberRange> next;
       !(next = overlapping({range.last + 1, range.last + 1})).empty();) {
    range.last = next.front().last;
  }
  return range;
}

void NumberSet::forget_oldest() {
  if (blocks_.empty()) {
    tail_from_ = tail_.back().last + 1;
    tail_.clear();
  } else {
    block_bytes_ -= blocks_.begin()->second.size();
    blocks_.erase(blocks_.begin());
  }
}

}  // namespace comove
