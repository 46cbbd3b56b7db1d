#include "feeding/split_announcer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/error.hpp"
#include "client/split_sender.hpp"
#include "feeding/bookmark.hpp"
#include "market/splits.hpp"

namespace comove::feeding {

void SplitAnnouncer::announce_before(std::span<const Quote> quotes, Duration shift) {
  if (quotes.empty()) return;
  if (!first_sent_) first_sent_ = quotes.front().time;
  if (seen_ == source_.splits().size() && waiting_.empty()) return;
  announce_until(std::ranges::max(quotes, {}, &Quote::time).time, shift);
}

void SplitAnnouncer::announce_until(UnixNanos newest, Duration shift) {
  for (const ShareSplit& split : source_.splits().subspan(seen_)) {
    waiting_.emplace(split.time, split);
  }
  seen_ = source_.splits().size();

  std::vector<wire::Split> due;
  while (!waiting_.empty() && waiting_.begin()->first <= newest) {
    ShareSplit split = std::move(waiting_.extract(waiting_.begin()).mapped());
    split.time += shift;
    due.push_back(to_wire(split));
  }
  if (due.empty()) return;
  for (const wire::SplitReceipt& receipt : announce_splits(log_, std::move(due))) {
    if (receipt.refusal().empty()) continue;
    const wire::Split& split = receipt.split();
    const bool is_past = !first_sent_ || to_time(split.time_ns()) < *first_sent_ + shift;
    if (!receipt.is_late() || !is_past) {
      throw Error(
          "{}. To send the prices without it, give it the ratio 1:1 in a table for --splits",
          receipt.refusal());
    }
    if (receipt.stated_ns() != 0) continue;  // A person has withdrawn it.
    spdlog::warn("{}. So it counts as a move, if the log has a price from before it",
                 receipt.refusal());
    if (missed_.size() == Bookmark::kMaxMissedSplits) missed_.erase(missed_.begin());
    missed_.push_back(static_cast<std::uint32_t>(fold(hash_of(split.symbol()), split.time_ns())));
  }
}

}  // namespace comove::feeding
