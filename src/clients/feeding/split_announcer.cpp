#include "feeding/split_announcer.hpp"

#include <algorithm>
#include <vector>

#include "base/error.hpp"
#include "client/split_sender.hpp"
#include "market/splits.hpp"

namespace comove::feeding {

void SplitAnnouncer::announce_before(std::span<const Quote> quotes, Duration shift) {
  if (quotes.empty()) return;
  if (!first_sent_) first_sent_ = quotes.front().time;
  for (const ShareSplit& split : source_.splits().subspan(seen_)) {
    waiting_.emplace(split.time, split);
  }
  seen_ = source_.splits().size();
  if (waiting_.empty()) return;

  const UnixNanos newest = std::ranges::max(quotes, {}, &Quote::time).time;
  std::vector<wire::Split> due;
  while (!waiting_.empty() && waiting_.begin()->first <= newest) {
    ShareSplit split = std::move(waiting_.extract(waiting_.begin()).mapped());
    split.time += shift;
    due.push_back(to_wire(split));
  }
  if (due.empty()) return;
  for (const wire::SplitReceipt& receipt : announce_splits(log_, std::move(due))) {
    // An earlier run has dealt with the rows that this one leaves out, perhaps in another way.
    const bool is_past = to_time(receipt.split().time_ns()) < *first_sent_ + shift;
    if (receipt.refusal().empty() || (receipt.is_late() && is_past)) continue;
    throw Error("{}. Give --jumps keep to send the prices without their splits", receipt.refusal());
  }
}

}  // namespace comove::feeding
