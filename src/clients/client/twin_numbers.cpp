#include "client/twin_numbers.hpp"

#include <algorithm>

namespace comove {

void TwinNumbers::add(std::span<const std::uint64_t> numbers) {
  unacknowledged_.insert(unacknowledged_.end(), numbers.begin(), numbers.end());
  uncut_ += numbers.size();
  if (!numbers.empty()) last_ = numbers.back();
}

void TwinNumbers::cut(wire::Batch& batch) {
  const int size = batch.quotes().symbol_size();
  const auto numbers = unacknowledged_.end() - static_cast<std::ptrdiff_t>(uncut_);
  if (next_ == 0 && resumes_after_ != 0) next_ = std::min(resumes_after_ + 1, numbers[0]);
  const std::uint64_t first = next_ != 0 ? next_ : numbers[0];
  batch.set_first(first);
  next_ = numbers[size - 1] + 1;
  uncut_ -= size;
  if (next_ == first + size) return;
  for (int i = 0; i < size; ++i) {
    batch.mutable_quotes()->add_number_step(numbers[i] - (i == 0 ? first - 1 : numbers[i - 1]));
  }
}

void TwinNumbers::note_refusals(const wire::Receipt& receipt) {
  if (!receipt.refusals().empty() && receipt.refused() > refusing_.refused()) refusing_ = receipt;
}

wire::Receipt TwinNumbers::translate(wire::Receipt receipt) {
  const auto count_through = [&](std::uint64_t number) -> std::uint64_t {
    return std::ranges::upper_bound(unacknowledged_, std::min(number, receipt.through())) -
           unacknowledged_.begin();
  };
  receipt.clear_refusals();
  for (const wire::RefusedQuotes& range : refusing_.refusals()) {
    const std::uint64_t before = count_through(range.first() - 1);
    const std::uint64_t within = count_through(range.last()) - before;
    if (within == 0) continue;
    const std::uint64_t refused =
        std::min(within, range.last() - range.first() + 1 - range.stored());
    wire::RefusedQuotes& own = *receipt.add_refusals() = range;
    own.set_first(own_through_ + before + 1);
    own.set_last(own_through_ + before + within);
    own.set_stored(within - refused);
    own_refused_ += refused;
  }
  const std::uint64_t covered = count_through(receipt.through());
  unacknowledged_.erase(unacknowledged_.begin(),
                        unacknowledged_.begin() + static_cast<std::ptrdiff_t>(covered));
  acknowledged_ = receipt.through();
  receipt.set_through(own_through_ += covered);
  receipt.set_refused(own_refused_);
  return receipt;
}

}  // namespace comove
