// Quotes as vectors of their fields, for each of Highway's targets.

#if defined(COMOVE_MARKET_QUOTE_VECTORS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef COMOVE_MARKET_QUOTE_VECTORS_INL
#undef COMOVE_MARKET_QUOTE_VECTORS_INL
#else
#define COMOVE_MARKET_QUOTE_VECTORS_INL
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/keep_lanes-inl.hpp"
#include "base/quote.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::quote_vectors::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

static_assert(sizeof(Quote) == 32 && offsetof(Quote, symbol) == 8 && offsetof(Quote, bid) == 16);

inline constexpr std::size_t kMaxLanes = 8;
using Tag = hn::CappedTag<std::uint64_t, kMaxLanes>;
using SignedTag = hn::RebindToSigned<Tag>;
using Vector = hn::Vec<Tag>;

HWY_INLINE auto with_signs(Vector numbers) { return hn::BitCast(SignedTag{}, numbers); }

struct Fields {
  Vector time;
  Vector symbol;
  Vector bid;
  Vector ask;
};

/// The quotes from place `at`. Lanes beyond the last quote repeat it.
HWY_INLINE Fields load(std::span<const Quote> quotes, std::size_t at) {
  const Tag tag;
  std::array<std::uint64_t, 4 * kMaxLanes> rest;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const auto* words = reinterpret_cast<const std::uint64_t*>(&quotes[at]);
  if (at + hn::Lanes(tag) > quotes.size()) [[unlikely]] {
    for (std::size_t i = 0; i < kMaxLanes; ++i) {
      hwy::CopyBytes<sizeof(Quote)>(&quotes[std::min(at + i, quotes.size() - 1)], &rest[4 * i]);
    }
    words = rest.data();
  }
  Fields fields;
  hn::LoadInterleaved4(tag, words, fields.time, fields.symbol, fields.bid, fields.ask);
  fields.symbol = hn::And(fields.symbol, hn::Set(tag, 0xffff'ffff));
  return fields;
}

/// The reverse. Lanes beyond the last quote are dropped.
HWY_INLINE void store(const Fields& fields, std::span<Quote> quotes, std::size_t at) {
  const Tag tag;
  std::array<std::uint64_t, 4 * kMaxLanes> rest;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const bool is_whole = at + hn::Lanes(tag) <= quotes.size();
  hn::StoreInterleaved4(fields.time, fields.symbol, fields.bid, fields.ask, tag,
                        is_whole ? reinterpret_cast<std::uint64_t*>(&quotes[at]) : rest.data());
  for (std::size_t i = 0; !is_whole && at + i < quotes.size(); ++i) {
    hwy::CopyBytes<sizeof(Quote)>(&rest[4 * i], &quotes[at + i]);
  }
}

/// Adds the chosen lanes to a list that has room for a whole vector, and returns its new end.
HWY_INLINE std::uint64_t* append(Vector numbers, hn::Mask<Tag> chosen, std::uint64_t* end) {
  hn::StoreU(keep_lanes::HWY_NAMESPACE::keep(Tag{}, numbers, chosen), Tag{}, end);
  return end + hwy::PopCount(keep_lanes::HWY_NAMESPACE::bits_of(Tag{}, chosen));
}

}  // namespace comove::quote_vectors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
