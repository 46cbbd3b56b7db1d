#include "feeding/spread_check.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/read/best_quotes.hpp"

namespace comove::feeding {
namespace {

constexpr Duration kCarriedFor = BestQuotes::kCarriedFor;
/// Producers learn of a new partition within five minutes, by default.
constexpr Duration kLongestMove = 10min;

}  // namespace

void SpreadCheck::add_partition() {
  const std::lock_guard lock(mutex_);
  partitions_.emplace_back();
}

void SpreadCheck::note(std::size_t partition, std::span<const JoinedRow> rows, bool has_backlog) {
  const std::lock_guard lock(mutex_);
  for (const JoinedRow& row : rows) take(partition, row);
  Progress& own = partitions_[partition];
  own.has_backlog = has_backlog;
  if (!rows.empty()) own.reached = std::ranges::max_element(rows, {}, &JoinedRow::time)->time;
  const auto holds_up = [](const Progress& one, const Progress& other) {
    return one.has_backlog && one.reached < other.reached;
  };
  judge_overlap();
  bool releases = fault_.has_value();
  for (std::size_t number = 0; number < partitions_.size(); ++number) {
    Progress& other = partitions_[number];
    if (!rows.empty() && holds_up(other, own)) own.awaited.push_back(number);
    if (!holds_up(own, other) && std::erase(other.awaited, partition) != 0) {
      releases |= other.awaited.empty();
    }
  }
  if (releases) released_.notify_all();
  check();
}

bool SpreadCheck::wait_for_others(std::size_t partition, Duration patience) {
  std::unique_lock lock(mutex_);
  const bool is_released = released_.wait_for(
      lock, patience, [&] { return fault_ || partitions_[partition].awaited.empty(); });
  check();
  return is_released;
}

bool SpreadCheck::must_read_on(std::size_t partition) {
  const std::lock_guard lock(mutex_);
  check();
  return overlap_ && partitions_[partition].reached != UnixNanos::min();
}

void SpreadCheck::judge_overlap() {
  if (!overlap_ || fault_) return;
  const UnixNanos due = overlap_->due;
  const auto is_past = [due](const Progress& one) { return one.reached >= due; };
  const auto is_behind = [&](const Progress& one) { return one.has_backlog && !is_past(one); };
  if (std::ranges::any_of(partitions_, is_behind)) return;
  if (std::ranges::none_of(partitions_, is_past)) {
    fault_ = fmt::format(
        "{}, which cannot be joined; key the topic by symbol, or if it is moving, start again "
        "once the topic has reached {}",
        overlap_->what, in_utc(due));
    return;
  }
  if (moves_.add()) {
    spdlog::warn("{} while it moves, so its prices of that time are of only some", overlap_->what);
  }
  moved_by_ = due;
  overlap_.reset();
}

void SpreadCheck::check() const {
  if (fault_) throw Error("{}", *fault_);
}

void SpreadCheck::take(std::size_t partition, const JoinedRow& row) {
  Symbol& symbol = symbols_[row.symbol];
  if (symbol.stays.empty()) symbol.first_listing = row.listing;
  symbol.is_joined |= row.is_one_side || row.listing != symbol.first_listing;
  Stay& own = extend(symbol.stays, partition, row);
  own.has_new_rows |= !row.is_old;
  if (!symbol.is_joined) return;
  for (Stay& other : symbol.stays) {
    if (other.partition == partition || fault_) continue;
    const bool is_later = std::pair{own.first, own.last} >= std::pair{other.first, other.last};
    compare(row.symbol, is_later ? other : own, is_later ? own : other);
  }
}

SpreadCheck::Stay& SpreadCheck::extend(std::vector<Stay>& stays, std::size_t partition,
                                       const JoinedRow& row) const {
  for (Stay& stay : stays) {
    if (stay.partition != partition || row.time - kCarriedFor >= stay.last ||
        row.time <= stay.first - kCarriedFor) {
      continue;
    }
    stay.first = std::min(stay.first, row.time);
    stay.last = std::max(stay.last, row.time);
    return stay;
  }
  UnixNanos slowest = row.time;
  for (const Progress& other : partitions_) {
    if (other.has_backlog) slowest = std::min(slowest, other.reached);
  }
  std::erase_if(stays, [&](const Stay& stay) { return stay.last + kCarriedFor <= slowest; });
  return stays.emplace_back(Stay{partition, row.time, row.time, row.is_old});
}

void SpreadCheck::compare(const std::string& symbol, const Stay& earlier, Stay& later) {
  const bool has_moved = later.first >= earlier.last;
  if (has_moved && (later.is_accepted || later.first - kCarriedFor >= earlier.last)) return;
  if (has_moved && takes_moves_) {
    later.is_accepted = true;
    if (!moves_.add()) return;
    spdlog::warn(
        "topic {}: {} has moved from partition {} to {}, so its earlier sides and venues' quotes "
        "are forgotten",
        topic_, shown(symbol), earlier.partition, later.partition);
    return;
  }
  // Earlier runs have dealt with all of the overlap.
  if (later.is_accepted && !earlier.has_new_rows) return;
  const Duration overlap = earlier.last - later.first;
  const bool may_be_move = overlap <= kLongestMove;
  const UnixNanos due = earlier.last + overlap;
  if (may_be_move && takes_moves_ && due <= (overlap_ ? overlap_->due : moved_by_)) return;
  std::string what = fmt::format("topic {}: {} has venues or sides in partitions {} and {}", topic_,
                                 shown(symbol), earlier.partition, later.partition);
  if (may_be_move && takes_moves_) {
    overlap_ = Overlap{std::move(what), due};
    return;
  }
  fault_ = fmt::format(
      "{}, which cannot be joined; key the topic by symbol{}", what,
      may_be_move ? ", or give --skip-lost if it has moved for good, as to a new partition" : "");
}

}  // namespace comove::feeding
