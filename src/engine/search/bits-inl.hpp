// Compiled once for each instruction set, hence Highway's toggling guard.
#if defined(COMOVE_SEARCH_BITS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef COMOVE_SEARCH_BITS_INL
#undef COMOVE_SEARCH_BITS_INL
#else
#define COMOVE_SEARCH_BITS_INL
#endif

#include <hwy/highway.h>

#include <cstddef>
#include <cstdint>

#include "base/keep_lanes-inl.hpp"
#include "graph/graph.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::CappedTag<std::uint64_t, Graph::kBlockWords>;
using Vector = hn::Vec<Tag>;

HWY_INLINE std::size_t lanes() { return hn::Lanes(Tag{}); }
HWY_INLINE Vector load(const std::uint64_t* from) { return hn::LoadU(Tag{}, from); }
HWY_INLINE void store(Vector bits, std::uint64_t* to) { hn::StoreU(bits, Tag{}, to); }

/// One bit for each lane that is not zero.
HWY_INLINE std::uint64_t occupied_lanes(Vector bits) {
  return keep_lanes::HWY_NAMESPACE::bits_of(Tag{}, hn::Eq(bits, hn::Zero(Tag{}))) ^
         ((1U << lanes()) - 1);
}

#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2

/// The place of the set bit that has `n` set bits below it.
HWY_INLINE std::uint32_t nth_bit(std::uint64_t word, std::uint32_t n) {
  return _tzcnt_u64(_pdep_u64(std::uint64_t{1} << n, word));
}

/// The bits of `word` that `keep` selects, moved to the low end.
HWY_INLINE std::uint64_t pack_word(std::uint64_t word, std::uint64_t keep) {
  return _pext_u64(word, keep);
}

#else

HWY_INLINE std::uint32_t nth_bit(std::uint64_t word, std::uint32_t n) {
  for (; n > 0; --n) word &= word - 1;
  return hwy::Num0BitsBelowLS1Bit_Nonzero64(word);
}

HWY_INLINE std::uint64_t pack_word(std::uint64_t word, std::uint64_t keep) {
  std::uint64_t packed = 0;
  for (word &= keep; word != 0; word &= word - 1) {
    packed |= std::uint64_t{1} << hwy::PopCount(keep & ~word & (word - 1));
  }
  return packed;
}

#endif

HWY_INLINE Vector count_lanes(Vector bits) {
#if HWY_TARGET == HWY_SCALAR
  return hn::PopulationCount(bits);
#else
  // Highway's count of wider lanes adds the bytes up in three steps, where this takes one.
  return hn::SumsOf8(hn::PopulationCount(hn::BitCast(hn::Repartition<std::uint8_t, Tag>{}, bits)));
#endif
}

HWY_INLINE std::uint32_t count_common(const std::uint64_t* a, const std::uint64_t* b,
                                      std::size_t words) {
  Vector counts = hn::Zero(Tag{});
  for (std::size_t w = 0; w < words; w += lanes()) {
    counts = hn::Add(counts, count_lanes(hn::And(load(a + w), load(b + w))));
  }
  return hn::GetLane(hn::SumOfLanes(Tag{}, counts));
}

HWY_INLINE void keep_common(std::uint64_t* set, const std::uint64_t* row, std::size_t words) {
  for (std::size_t w = 0; w < words; w += lanes()) {
    store(hn::And(load(set + w), load(row + w)), set + w);
  }
}

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
