#include "search/rows.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/rows.cpp"
#include <hwy/foreach_target.h>

#include "search/bits-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

void pack_row(const std::uint64_t* row, const std::uint64_t* keep, std::size_t words,
              std::uint64_t* out, std::size_t out_words) {
  std::uint64_t* const end = out + out_words;
  std::uint64_t pending = 0;
  std::size_t filled = 0;
  for (std::size_t w = 0; w < words; ++w) {
    const std::uint64_t bits = pack_word(row[w], keep[w]);
    const std::size_t count = hwy::PopCount(keep[w]);
    pending |= bits << filled;
    filled += count;
    if (filled >= 64) {
      *out++ = pending;
      filled -= 64;
      pending = filled == 0 ? 0 : bits >> (count - filled);
    }
  }
  if (filled > 0) *out++ = pending;
  std::fill(out, end, 0);
}

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::search {

HWY_EXPORT(count_common);
HWY_EXPORT(keep_common);
HWY_EXPORT(pack_row);

std::uint32_t count_common(const std::uint64_t* a, const std::uint64_t* b, std::size_t words) {
  return HWY_DYNAMIC_DISPATCH(count_common)(a, b, words);
}

void keep_common(std::uint64_t* set, const std::uint64_t* row, std::size_t words) {
  HWY_DYNAMIC_DISPATCH(keep_common)(set, row, words);
}

void pack_row(const std::uint64_t* row, const std::uint64_t* keep, std::size_t words,
              std::uint64_t* out, std::size_t out_words) {
  HWY_DYNAMIC_DISPATCH(pack_row)(row, keep, words, out, out_words);
}

}  // namespace comove::search
#endif
