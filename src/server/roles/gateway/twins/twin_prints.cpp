#include "roles/gateway/twins/twin_prints.hpp"

#include <algorithm>
#include <iterator>

#include "base/random.hpp"
#include "market/number_ranges.hpp"

namespace comove {

std::uint32_t hash_of(const Quote& quote, std::uint64_t symbol_hash) {
  const std::uint64_t stamp = mix(symbol_hash + count(quote.time));
  return static_cast<std::uint32_t>(mix(mix(stamp + quote.bid.nanos) + quote.ask.nanos));
}

TwinPrints::TwinPrints(const wire::TwinRunState& state) {
  for (const wire::PrintBlock& saved : state.prints()) {
    const auto block = std::make_shared<std::vector<Print>>();
    for (const auto [first, last] : from_wire(saved.numbers(), 0)) {
      for (std::uint64_t number = first; number <= last; ++number) {
        block->push_back({number, saved.hashes().at(static_cast<int>(block->size()))});
      }
    }
    blocks_[block->front().number] = block;
    size_ += block->size();
  }
}

void TwinPrints::save(wire::TwinRunState& state) const {
  for (const auto& [first, block] : blocks_) {
    wire::PrintBlock& saved = *state.add_prints();
    std::vector<NumberRange> numbers;
    for (const Print& print : *block) {
      append(numbers, {print.number, print.number});
      saved.add_hashes(print.hash);
    }
    *saved.mutable_numbers() = to_wire(numbers, 0);
  }
}

void TwinPrints::add(std::span<const Print> prints) {
  size_ += prints.size();
  while (!prints.empty()) {
    const std::uint64_t first = prints.front().number;
    const auto next = blocks_.upper_bound(first);
    std::shared_ptr<std::vector<Print>>& block =
        next == blocks_.begin() ? blocks_[first] : std::prev(next)->second;
    if (block.use_count() != 1) {
      block = std::make_shared<std::vector<Print>>(block ? *block : std::vector<Print>{});
    }
    const auto beyond = next == blocks_.end()
                            ? prints.end()
                            : std::ranges::lower_bound(prints, next->first, {}, &Print::number);
    const bool is_fill = !block->empty() && first < block->back().number;
    const auto added = block->insert(block->end(), prints.begin(), beyond);
    if (is_fill) std::ranges::inplace_merge(*block, added, {}, &Print::number);
    prints = {beyond, prints.end()};
    if (block->size() <= kBlockPrints) continue;
    const std::shared_ptr<const std::vector<Print>> whole = block;
    for (std::span rest{*whole}; !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), kBlockPrints / 2));
      blocks_[part.front().number] = std::make_shared<std::vector<Print>>(part.begin(), part.end());
      rest = rest.subspan(part.size());
    }
  }
}

std::span<const Print> TwinPrints::from(std::uint64_t number) const {
  const auto next = blocks_.upper_bound(number);
  if (next == blocks_.begin()) return {};
  const std::vector<Print>& block = *std::prev(next)->second;
  const auto found = std::ranges::lower_bound(block, number, {}, &Print::number);
  if (found == block.end() || found->number != number) return {};
  return {found, block.end()};
}

std::shared_ptr<const std::vector<Print>> TwinPrints::take_oldest() {
  const auto oldest = blocks_.extract(blocks_.begin());
  size_ -= oldest.mapped()->size();
  return oldest.mapped();
}

}  // namespace comove
