#include "market/splits.hpp"

#include <absl/strings/numbers.h>
#include <fmt/chrono.h>

#include <algorithm>

#include "base/error.hpp"
#include "market/prices.hpp"
#include "market/symbol_table.hpp"

namespace comove {
namespace {

constexpr std::int64_t kMaxShares = 1'000'000'000'000;
/// What a split counts for beside its symbol. A replay depends on it.
constexpr std::size_t kBytesPerSplit = 32;
/// How long a thinly quoted line may take to see a split that another has announced.
constexpr std::int64_t kRecentNs = std::chrono::nanoseconds{std::chrono::days{30}}.count();

/// Whether prices could not hide a second such split, however long after the first.
bool is_same_large_ratio(const wire::Split& a, const wire::Split& b) {
  return __int128_t{a.shares()} * b.per() == __int128_t{b.shares()} * a.per() &&
         std::max(a.shares(), a.per()) >= 2 * std::min(a.shares(), a.per());
}

bool go_alike(const wire::Split& a, const wire::Split& b) {
  return (a.shares() <=> a.per()) == (b.shares() <=> b.per());
}

}  // namespace

ShareSplit parse_split(std::string_view symbol, UnixNanos time, std::string_view ratio) {
  ShareSplit split{std::string(symbol), time};
  const std::size_t colon = ratio.find(':');
  if (colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(ratio.substr(0, colon)), &split.shares) ||
      !absl::SimpleAtoi(std::string(ratio.substr(colon + 1)), &split.per)) {
    throw Error("write a split as new shares and old ones in whole numbers, such as 4:1 or 1:10");
  }
  validate(to_wire(split));
  return split;
}

void validate(const wire::Split& split) {
  validate_symbol(split.symbol());
  if (split.time_ns() <= 0) throw Error("a split's time must be after the start of 1970");
  const auto [least, most] = std::minmax({split.shares(), split.per()});
  if (least < 1 || most > kMaxShares) {
    throw Error("both numbers of a split must be from 1 to {}", kMaxShares);
  }
}

wire::Split to_wire(const ShareSplit& split) {
  wire::Split message;
  message.set_symbol(split.symbol);
  message.set_time_ns(count(split.time));
  message.set_shares(split.shares);
  message.set_per(split.per);
  message.set_is_definite(split.is_definite);
  return message;
}

std::string to_string(const wire::Split& split) {
  return fmt::format("the {}:{} split of \"{}\" at {:%F %T} UTC", split.shares(), split.per(),
                     split.symbol(), fmt::gmtime(split.time_ns() / 1'000'000'000));
}

bool is_same_ratio(const wire::Split& a, const wire::Split& b) {
  return __int128_t{a.shares()} * b.per() == __int128_t{b.shares()} * a.per();
}

Splits::Splits(const Stored& stored) {
  for (const wire::Split& split : stored) insert(split);
}

void Splits::save(Stored& stored) const {
  for (const auto& [key, split] : by_symbol_) *stored.Add() = split;
}

const wire::Split* Splits::find(const wire::Split& like) const {
  // A time that is yet to be validated must not overflow.
  const std::int64_t time_ns = std::max<std::int64_t>(like.time_ns(), 0);
  const std::int64_t reach_ns = like.is_definite() ? kSameSplit.count() - 1 : 0;
  const auto distance = [&](const wire::Split& one) { return std::abs(one.time_ns() - time_ns); };
  const wire::Split* nearest = nullptr;
  for (auto next = by_symbol_.lower_bound({like.symbol(), time_ns - reach_ns});
       next != by_symbol_.end() && next->first.first == like.symbol() &&
       distance(next->second) <= reach_ns;
       ++next) {
    if (nearest == nullptr || distance(next->second) < distance(*nearest)) nearest = &next->second;
  }
  return nearest;
}

bool Splits::has(const wire::Split& split) const {
  const wire::Split* known = find(split);
  return known != nullptr && known->stated_ns() >= split.stated_ns() &&
         (!split.replaces() ||
          (is_same_ratio(*known, split) && known->time_ns() == split.time_ns()));
}

bool Splits::has_one_like(const wire::Split& split) const {
  return !split.is_definite() &&
         std::ranges::any_of(between(split.symbol(), split.time_ns() - kRecentNs, split.time_ns()),
                             [&](const wire::Split& known) { return go_alike(known, split); });
}

void Splits::put(wire::Split split) {
  if (const wire::Split* known = find(split)) {
    bytes_ -= split.symbol().size() + kBytesPerSplit;
    by_symbol_.erase({split.symbol(), known->time_ns()});
  }
  insert(std::move(split));
}

void Splits::insert(wire::Split split) {
  bytes_ += split.symbol().size() + kBytesPerSplit;
  split.clear_replaces();
  times_.insert(split.time_ns());
  wire::Split& place = by_symbol_[{split.symbol(), split.time_ns()}];
  place = std::move(split);
}

std::int64_t Splits::newest_before(Version version) const {
  if (times_.empty()) return Tick::kNever;
  const Version last = std::chrono::floor<std::chrono::seconds>(to_time(*times_.rbegin()));
  const auto after = version > last ? times_.end() : times_.lower_bound(count(UnixNanos{version}));
  return after == times_.begin() ? Tick::kNever : *std::prev(after);
}

std::vector<wire::Split> Splits::between(const std::string& symbol, std::int64_t after_ns,
                                         std::int64_t until_ns) const {
  std::vector<wire::Split> found;
  for (auto next = by_symbol_.upper_bound({symbol, after_ns});
       next != by_symbol_.end() && next->first <= std::pair{symbol, until_ns}; ++next) {
    found.push_back(next->second);
  }
  return found;
}

/// A definite split always counts. Others may have been dated by their prices, by several feeds. So
/// one that goes the same way as the one before it is taken for the same if no price lies between
/// them. If that one is recent, or has the same large ratio, so it is unless the prices jump again.
std::int64_t Splits::restate(const std::string& symbol, const Tick& earlier,
                             const Tick& later) const {
  constexpr std::int64_t kMaxPrice = 2 * Price::kOne * Price::kOne;
  const auto move_from = [&](std::int64_t from) {
    return std::abs(step_return(from, later.price));
  };
  std::int64_t price = earlier.price;
  const std::int64_t recent_ns = std::max<std::int64_t>(earlier.time_ns, 0) - kRecentNs;
  const wire::Split* previous = nullptr;
  for (const wire::Split& split : between(symbol, -1, later.time_ns)) {
    if (split.shares() == split.per()) continue;
    const wire::Split* const last = std::exchange(previous, &split);
    const bool repeats = !split.is_definite() && last != nullptr && go_alike(*last, split) &&
                         (last->time_ns() > recent_ns || is_same_large_ratio(*last, split));
    if (split.time_ns() <= earlier.time_ns || (repeats && last->time_ns() > earlier.time_ns))
      continue;
    const auto restated = static_cast<std::int64_t>(std::clamp<__int128_t>(
        (__int128_t{price} * split.per() + split.shares() / 2) / split.shares(), 1, kMaxPrice));
    if (!repeats || move_from(restated) < move_from(price)) price = restated;
  }
  return price;
}

}  // namespace comove
