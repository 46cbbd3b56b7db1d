#include "market/step_returns.hpp"

#include "market/prices.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "market/step_returns.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// In doubles a return is off by under 10^-7, which matters only next to a half.
void find_returns(StepReturns& pairs, std::size_t count) {
  const hn::CappedTag<std::int64_t, 8> wholes;
  const hn::Rebind<double, decltype(wholes)> reals;
  const hn::Rebind<std::int32_t, decltype(wholes)> results;
  for (std::size_t at = 0; at < count; at += hn::Lanes(wholes)) {
    const auto from = hn::LoadU(wholes, &pairs.from[at]);
    const auto to = hn::LoadU(wholes, &pairs.to[at]);
    const auto sum = hn::Add(hn::ConvertTo(reals, from), hn::ConvertTo(reals, to));
    const auto change = hn::Mul(hn::ConvertTo(reals, hn::Sub(to, from)), hn::Set(reals, 2e7));
    const auto value = hn::Div(change, hn::Max(sum, hn::Set(reals, 1)));
    const auto rounded = hn::Round(value);
    hn::StoreU(hn::DemoteTo(results, rounded), results, &pairs.returns[at]);
    if (hn::AllTrue(reals, hn::Lt(hn::Abs(hn::Sub(value, rounded)), hn::Set(reals, 0.499'99))))
      continue;
    for (std::size_t i = at; i < HWY_MIN(at + hn::Lanes(wholes), count); ++i) {
      pairs.returns[i] = step_return(pairs.from[i], pairs.to[i]);
    }
  }
}

}  // namespace comove::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove {

HWY_EXPORT(find_returns);

void StepReturns::find(std::size_t count) { HWY_DYNAMIC_DISPATCH(find_returns)(*this, count); }

}  // namespace comove
#endif
