#include "feeding/refusals.hpp"

#include <algorithm>

namespace comove::feeding {

void Refusals::inherit(const Unstored& earlier) {
  const std::scoped_lock lock{mutex_};
  unstored_ = earlier;
}

void Refusals::note_sent(std::uint64_t place, std::uint64_t quotes) {
  const std::scoped_lock lock{mutex_};
  if (stretches_.empty() || place != next_place_) stretches_[sent_] = place;
  sent_ += quotes;
  next_place_ = place + quotes;
  unstored_.remove(place, next_place_);
}

void Refusals::note_refused(const wire::RefusedQuotes& quotes) {
  const std::scoped_lock lock{mutex_};
  if (is_twin_ || quotes.stored() != 0 || stretches_.empty()) {
    unstored_.untraced += quotes.last() - quotes.first() + 1 - quotes.stored();
    return;
  }
  for (std::uint64_t first = quotes.first() - 1; first < quotes.last();) {
    const auto next = stretches_.upper_bound(first);
    const auto [before, place] = *std::prev(next);
    const std::uint64_t end =
        next == stretches_.end() ? quotes.last() : std::min(quotes.last(), next->first);
    unstored_.add(place + first - before, place + end - before);
    first = end;
  }
}

Unstored Refusals::unstored() const {
  const std::scoped_lock lock{mutex_};
  return unstored_;
}

}  // namespace comove::feeding
