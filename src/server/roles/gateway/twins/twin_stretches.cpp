#include "roles/gateway/twins/twin_stretches.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace comove {
namespace {

void widen(wire::Stretch& stretch, const wire::Stretch& other) {
  stretch.set_oldest_ns(std::min(stretch.oldest_ns(), other.oldest_ns()));
  stretch.set_newest_ns(std::max(stretch.newest_ns(), other.newest_ns()));
}

void add_sums(wire::Stretch& stretch, const wire::Stretch& other) {
  stretch.set_quotes(stretch.quotes() + other.quotes());
  stretch.set_sum(stretch.sum() + other.sum());
}

}  // namespace

void add_to_sum(wire::Stretch& stretch, std::uint64_t number, std::uint32_t hash) {
  stretch.set_quotes(stretch.quotes() + 1);
  stretch.set_sum(stretch.sum() + static_cast<std::uint32_t>(mix(mix(number) + hash)));
}

void TwinStretches::save(wire::TwinRunState& state) const {
  state.mutable_stretches()->Add(stretches_.begin(), stretches_.end());
}

void TwinStretches::take(const wire::TwinNumbers& record, NumberRange numbers,
                         std::uint64_t through) {
  const wire::Stretch& added = record.stretch();
  for (const wire::Stretch& fill : record.fills()) add_sums(stretches_[find(fill.first())], fill);
  if (numbers.first <= through && !stretches_.empty()) {
    const std::size_t last = find(numbers.last);
    for (std::size_t i = find(numbers.first); i <= last; ++i) widen(stretches_[i], added);
  }
  if (numbers.last <= through && !stretches_.empty()) return;
  stretches_.emplace_back(added).set_first(std::min(through + 1, numbers.last));
  if (stretches_.size() > kMaxStretches) join_shortest();
}

std::size_t TwinStretches::find(std::uint64_t number) const {
  const auto next = std::ranges::upper_bound(stretches_, number, {}, &wire::Stretch::first);
  return next == stretches_.begin() ? 0 : next - stretches_.begin() - 1;
}

void TwinStretches::join_shortest() {
  const auto length = [&](std::size_t i) {
    return stretches_[i + 2].first() - stretches_[i].first();
  };
  std::size_t best = 0;
  for (std::size_t i = 1; i + 2 < stretches_.size(); ++i)
    best = length(i) < length(best) ? i : best;
  widen(stretches_[best], stretches_[best + 1]);
  add_sums(stretches_[best], stretches_[best + 1]);
  stretches_.erase(stretches_.begin() + static_cast<std::ptrdiff_t>(best) + 1);
}

}  // namespace comove
