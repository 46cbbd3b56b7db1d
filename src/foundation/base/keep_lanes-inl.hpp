// Moving chosen lanes to the front of a vector, for each of Highway's targets.

#if defined(COMOVE_BASE_KEEP_LANES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef COMOVE_BASE_KEEP_LANES_INL
#undef COMOVE_BASE_KEEP_LANES_INL
#else
#define COMOVE_BASE_KEEP_LANES_INL
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace comove::keep_lanes::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// The places of the bits that are set in each byte.
inline constexpr auto kSetBits = [] {
  std::array<std::array<std::uint8_t, 8>, 256> places{};
  for (unsigned byte = 0; byte < places.size(); ++byte) {
    for (unsigned bit = 0, found = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) places[byte][found++] = bit;
    }
  }
  return places;
}();

/// A bit for each chosen lane. Use it in place of hn::StoreMaskBits and hn::CountTrue: GCC 12 fuses
/// a comparison of AVX-512 with the widening of its mask, and if it then spills the mask, it stores
/// only the narrow part and loads the whole. The empty statement keeps the two apart.
template <typename Tag>
HWY_INLINE std::uint64_t bits_of(Tag tag, hn::Mask<Tag> chosen) {
  std::array<std::uint8_t, 8> bytes{};
  hn::StoreMaskBits(tag, chosen, bytes.data());
  hwy::UnsignedFromSize<(hn::MaxLanes(Tag{}) + 7) / 8> narrow = 0;
  hwy::CopyBytes<sizeof narrow>(bytes.data(), &narrow);
  asm("" : "+r"(narrow));
  return narrow;
}

/// As hn::Compress, for unsigned lanes of 32 or 64 bits. For eight lanes or fewer, GCC builds that
/// function's table anew at every call.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> keep(Tag tag, hn::Vec<Tag> numbers, hn::Mask<Tag> chosen) {
  if constexpr (hn::MaxLanes(Tag{}) > 8 || hn::MaxLanes(Tag{}) == 1) {
    return hn::Compress(numbers, chosen);
  } else {
    const auto& set_bits = kSetBits[bits_of(tag, chosen)];
    const auto places = hn::PromoteTo(hn::Rebind<std::uint32_t, Tag>{},
                                      hn::LoadU(hn::Rebind<std::uint8_t, Tag>{}, set_bits.data()));
    if constexpr (sizeof(hn::TFromD<Tag>) == 4) {
      return hn::TableLookupLanes(numbers, hn::IndicesFromVec(tag, places));
    } else {
      return hn::TableLookupLanes(numbers, hn::IndicesFromVec(tag, hn::PromoteTo(tag, places)));
    }
  }
}

}  // namespace comove::keep_lanes::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
