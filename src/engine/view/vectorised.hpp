#pragma once

#include <hwy/targets.h>

#include <cstdint>

namespace comove {
namespace detail {

template <typename Loops>
[[gnu::flatten, gnu::target("avx512f,avx512vl,avx512dq,avx512bw")]] auto with_avx512(Loops loops) {
  return loops();
}

template <typename Loops>
[[gnu::flatten, gnu::target("avx2")]] auto with_avx2(Loops loops) {
  return loops();
}

}  // namespace detail

/// Runs plain loops, compiled for the widest vectors that Highway finds in this processor.
///
/// GCC needs -O3 to vectorise them, and -ffp-contract=off for all processors to give the same bits.
/// They should capture by value, or else it must assume that a store changes their bounds.
template <typename Loops>
auto vectorised(Loops loops) {
  static const std::int64_t targets = hwy::SupportedTargets();
  if ((targets & HWY_AVX3) != 0) return detail::with_avx512(loops);
  if ((targets & HWY_AVX2) != 0) return detail::with_avx2(loops);
  return loops();
}

}  // namespace comove
