#include "view/add_capped.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "view/add_capped.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Takes as many whole vectors as there are from `at` on, and returns where they end.
template <typename Floats>
std::size_t add_vectors(Floats floats, std::size_t at, std::span<const std::int32_t> returns,
                        const float* caps, float weight, float* sums) {
  const hn::Rebind<std::int32_t, Floats> integers;
  for (; at + hn::Lanes(floats) <= returns.size(); at += hn::Lanes(floats)) {
    const auto cap = hn::LoadU(floats, caps + at);
    const auto x = hn::ConvertTo(floats, hn::LoadU(integers, returns.data() + at));
    const auto term = hn::Mul(hn::Set(floats, weight), hn::Clamp(x, hn::Neg(cap), cap));
    hn::StoreU(hn::Add(hn::LoadU(floats, sums + at), term), floats, sums + at);
  }
  return at;
}

void add_capped(std::span<const std::int32_t> returns, const float* caps, float weight,
                float* sums) {
  const std::size_t done = add_vectors(hn::ScalableTag<float>{}, 0, returns, caps, weight, sums);
  add_vectors(hn::CappedTag<float, 1>{}, done, returns, caps, weight, sums);
}

}  // namespace comove::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove {

HWY_EXPORT(add_capped);

void add_capped(std::span<const std::int32_t> returns, const float* caps, float weight,
                float* sums) {
  HWY_DYNAMIC_DISPATCH(add_capped)(returns, caps, weight, sums);
}

}  // namespace comove
#endif
