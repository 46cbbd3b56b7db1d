#include "market/quote_survey.hpp"

#include <algorithm>
#include <array>

#include "market/prices.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "market/quote_survey.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "market/quote_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::quote_vectors::HWY_NAMESPACE {

QuoteTimes times_of(std::span<const Quote> quotes) {
  const Tag tag;
  auto oldest = hn::Set(SignedTag{}, count(quotes.front().time));
  auto newest = oldest;
  auto longest = hn::Zero(tag);
  for (std::size_t i = 1; i < quotes.size(); i += hn::Lanes(tag)) {
    const auto time = with_signs(load(quotes, i).time);
    const auto before = with_signs(load(quotes, i - 1).time);
    oldest = hn::Min(oldest, time);
    newest = hn::Max(newest, time);
    const auto later = hn::BitCast(tag, hn::Max(time, before));
    longest = hn::Max(longest, hn::Sub(later, hn::BitCast(tag, before)));
  }
  const std::uint64_t longest_ns = hn::GetLane(hn::MaxOfLanes(tag, longest));
  return {to_time(hn::GetLane(hn::MinOfLanes(SignedTag{}, oldest))),
          to_time(hn::GetLane(hn::MaxOfLanes(SignedTag{}, newest))),
          Duration{std::min<std::uint64_t>(longest_ns, Duration::max().count())}};
}

/// Returns how many are usable.
std::size_t prices_of(std::span<const Quote> quotes, std::uint32_t max_spread_e4,
                      std::int64_t* prices) {
  // Nearly every quote is inside this bound, which a power of two makes a little narrower.
  int shift = 1;
  while (shift < 63 && (std::uint64_t{max_spread_e4} << shift) < 10'000) ++shift;
  const Tag tag;
  const auto too_high = hn::Set(SignedTag{}, max_spread_e4 > 0 ? Price::kOne * Price::kOne / 2 : 0);
  std::size_t usable = quotes.size();
  for (std::size_t at = 0; at < quotes.size(); at += hn::Lanes(tag)) {
    const Fields quote = load(quotes, at);
    const auto bid = with_signs(quote.bid);
    const auto is_narrow =
        hn::Lt(hn::Sub(quote.ask, quote.bid), hn::ShiftRightSame(quote.bid, shift));
    const auto is_in_range = hn::And(hn::Gt(bid, hn::Zero(SignedTag{})), hn::Lt(bid, too_high));
    hn::StoreU(with_signs(hn::Add(quote.bid, quote.ask)), SignedTag{}, prices + at);
    if (hn::AllTrue(tag, hn::And(is_narrow, hn::RebindMask(tag, is_in_range)))) continue;
    for (std::size_t i = at; i < std::min(at + hn::Lanes(tag), quotes.size()); ++i) {
      if (is_usable(quotes[i], max_spread_e4)) continue;
      prices[i] = 0;
      --usable;
    }
  }
  return usable;
}

}  // namespace comove::quote_vectors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove {
namespace quote_vectors {
HWY_EXPORT(times_of);
HWY_EXPORT(prices_of);
}  // namespace quote_vectors

QuoteTimes survey_times(std::span<const Quote> quotes) {
  using namespace quote_vectors;
  return quotes.empty() ? QuoteTimes{} : HWY_DYNAMIC_DISPATCH(times_of)(quotes);
}

std::size_t count_usable(std::span<const Quote> quotes, std::uint32_t max_spread_e4) {
  using namespace quote_vectors;
  constexpr std::size_t kAtOnce = 256;
  std::array<std::int64_t, kAtOnce> prices{};
  std::size_t usable = 0;
  for (std::size_t at = 0; at < quotes.size(); at += kAtOnce) {
    const auto some = quotes.subspan(at, std::min(kAtOnce, quotes.size() - at));
    usable += HWY_DYNAMIC_DISPATCH(prices_of)(some, max_spread_e4, prices.data());
  }
  return usable;
}

void find_prices(std::span<const Quote> quotes, std::uint32_t max_spread_e4, std::int64_t* prices) {
  using namespace quote_vectors;
  HWY_DYNAMIC_DISPATCH(prices_of)(quotes, max_spread_e4, prices);
}

}  // namespace comove
#endif
