#include "usual/memory.hpp"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

namespace comove::usual {

void Memory::add(const wire::Step& step) {
  holders_.follow(step);
  if (!step.has_usual()) return;
  const wire::Usual& usual = step.usual();
  last_.set_version(step.version());
  last_.set_previous(step.previous());
  *last_.mutable_usual() = usual;

  const auto know = [&](std::int64_t start) {
    if (days_.contains(start)) return;
    days_[start] = {std::make_shared<Day>(start, step.settings().step_s(), most_returns_),
                    start - 1};
  };
  std::ranges::for_each(usual.past_days(), know);
  know(usual.day());
  const std::int64_t oldest = usual.past_days().empty() ? usual.day() : usual.past_days(0);
  days_.erase(days_.begin(), days_.lower_bound(oldest));

  // A day that has all it wants up to the step before has it up to this one.
  for (auto& [start, entry] : days_) {
    if (entry.reached >= step.version() || entry.next_wanted() <= step.previous()) continue;
    if (start == usual.day()) take(entry, step, holders_);
    entry.reached = step.version();
  }
}

void Memory::take(Entry& entry, const wire::Step& step, Holders& holders) {
  if (!entry.day->wants(step)) return;
  if (std::exchange(entry.is_shared, false)) {
    entry.day = std::make_shared<Day>(*entry.day);
    past_.reset();
  }
  entry.day->add(step, holders);
}

PastPtr Memory::past_of(const wire::Step& step) {
  const wire::Usual& usual = step.usual();
  if (past_ && past_->before() == usual.day()) return past_;
  std::vector<Entry*> entries;
  for (int i = 0; i < usual.past_days_size(); ++i) {
    const auto found = days_.find(usual.past_days(i));
    if (found == days_.end()) return nullptr;
    const std::int64_t next = i + 1 < usual.past_days_size() ? usual.past_days(i + 1) : usual.day();
    const std::int64_t end = std::min({next, found->first + kSecondsInADay, step.previous() + 1});
    if (found->second.next_wanted() < end) return nullptr;
    if (!found->second.day->samples().empty()) entries.push_back(&found->second);
  }
  if (entries.empty()) return nullptr;
  std::vector<std::shared_ptr<const Day>> days;
  for (Entry* entry : entries) {
    entry->is_shared = true;
    days.push_back(entry->day);
  }
  return past_ = std::make_shared<Past>(usual.day(), std::move(days));
}

std::optional<Memory::Lack> Memory::lack() const {
  for (auto each = days_.begin(); each != days_.end(); ++each) {
    const auto& [start, entry] = *each;
    std::int64_t last = std::min(start + kSecondsInADay - 1, last_.version());
    if (const auto next = std::next(each); next != days_.end()) {
      last = std::min(last, next->first - 1);
    }
    const std::int64_t from = entry.next_wanted();
    if (from > last) continue;
    return Lack{to_version(from), to_version(std::min(last, entry.day->runs().end_of(from))),
                start};
  }
  return std::nullopt;
}

void Memory::recall(const wire::Step& step) {
  recalled_holders_.follow(step);
  const auto found = days_.find(step.usual().day());
  if (found == days_.end() || found->second.reached >= step.version()) return;
  take(found->second, step, recalled_holders_);
  found->second.reached = step.version();
}

void Memory::finish(const Lack& lack) {
  if (const auto found = days_.find(lack.day); found != days_.end()) {
    found->second.reached = std::max(found->second.reached, count(lack.to));
  }
  if (!this->lack()) recalled_holders_ = {};
}

}  // namespace comove::usual
