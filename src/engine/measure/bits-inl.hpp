// Compiled once for each instruction set, by the kernels that include it.
#if defined(COMOVE_MEASURE_BITS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef COMOVE_MEASURE_BITS_INL
#undef COMOVE_MEASURE_BITS_INL
#else
#define COMOVE_MEASURE_BITS_INL
#endif

#include <hwy/highway.h>

#include <cstddef>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {

/// Stores the bits of the rows from `row` on. Call it for each vector of a word in rising order.
template <typename Tag>
HWY_INLINE void store_bits(Tag tag, hwy::HWY_NAMESPACE::Mask<Tag> mask, std::uint64_t& word,
                           std::size_t row) {
  namespace hn = hwy::HWY_NAMESPACE;
  if constexpr (hn::MaxLanes(Tag()) >= 8) {
    hn::StoreMaskBits(tag, mask, reinterpret_cast<std::uint8_t*>(&word) + row / 8);
  } else {
    std::uint8_t bytes[8];
    hn::StoreMaskBits(tag, mask, bytes);
    word = (row == 0 ? 0 : word) | std::uint64_t{bytes[0]} << row;
  }
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
