#include "wire/varints.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "wire/varints.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/keep_lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::wire::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using keep_lanes::HWY_NAMESPACE::bits_of;

static_assert(std::endian::native == std::endian::little);

using Bytes = std::span<const std::uint8_t>;
using Words = hn::CappedTag<std::uint32_t, 16>;

constexpr std::uint64_t kTopBits = 0x8080'8080'8080'8080;
constexpr std::size_t kMaxVarintBytes = 10;
/// Vectors take the varints of up to this length.
constexpr std::size_t kShortBytes = 4;

/// Joins eight groups of seven bits.
std::uint64_t join(std::uint64_t word) {
  word &= ~kTopBits;
  word -= word >> 1 & 0x3f80'3f80'3f80'3f80;
  word -= (word >> 16 & 0x0000'3fff'0000'3fff) * (0x10000 - 0x4000);
  return word - (word >> 32) * (0x1'0000'0000 - 0x1000'0000);
}

template <typename Number>
Number decoded(std::uint64_t raw) {
  const auto bits = static_cast<std::make_unsigned_t<Number>>(raw);
  return static_cast<Number>(std::is_signed_v<Number> ? bits >> 1 ^ (0 - (bits & 1)) : bits);
}

/// Reads the varint whose last byte is at `last`. Returns false if it is too long.
template <typename Number>
HWY_INLINE bool read_one(Bytes bytes, std::size_t last, Number& number) {
  std::uint64_t word = kTopBits;
  if (last >= 7) std::memcpy(&word, &bytes[last - 7], sizeof word);
  if (const std::uint64_t ends_before = (~word & kTopBits) << 8; ends_before != 0) [[likely]] {
    number = decoded<Number>(join(word >> (56 - std::countl_zero(ends_before))));
    return true;
  }
  std::uint64_t raw = bytes[last];
  std::size_t first = last;
  while (first > 0 && bytes[first - 1] >= 0x80) raw = raw << 7 | (bytes[--first] & 0x7f);
  number = decoded<Number>(raw);
  return last - first < kMaxVarintBytes;
}

/// Writes a whole vector of numbers.
template <typename Number>
HWY_INLINE void store_decoded(hn::Vec<Words> raw, Number* out) {
  const Words tag;
  if constexpr (std::is_signed_v<Number>) {
    raw = hn::Xor(hn::ShiftRight<1>(raw), hn::Sub(hn::Zero(tag), hn::And(raw, hn::Set(tag, 1))));
  }
  if constexpr (sizeof(Number) == 4) {
    hn::StoreU(raw, tag, reinterpret_cast<std::uint32_t*>(out));
  } else {
    const auto numbers = hn::BitCast(hn::RebindToSigned<Words>{}, raw);
#if HWY_TARGET == HWY_SCALAR
    *out = hn::GetLane(numbers);
#else
    const hn::Half<hn::RebindToSigned<Words>> half;
    const hn::Repartition<Number, Words> wide;
    hn::StoreU(hn::PromoteTo(wide, hn::LowerHalf(half, numbers)), wide, out);
    hn::StoreU(hn::PromoteTo(wide, hn::UpperHalf(half, numbers)), wide, out + hn::Lanes(wide));
#endif
  }
}

/// Works out for every byte the number that would end with it, and keeps those that do. `out` needs
/// room for a vector more.
template <typename Number>
bool read_all(Bytes bytes, Number* out) {
  const Words tag;
  const auto read_slowly = [&](std::size_t from, std::size_t until) HWY_ATTR {
    for (; from < until; ++from) {
      if (bytes[from] < 0x80 && !read_one(bytes, from, *out++)) return false;
    }
    return true;
  };
  const auto load = [&](std::size_t from) HWY_ATTR {
    return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<std::uint8_t, Words>{}, &bytes[from]));
  };
  const auto top_bit = hn::Set(tag, 0x80);
  std::size_t at = std::min(kShortBytes, bytes.size());
  if (!read_slowly(0, at)) return false;
  for (; at + hn::Lanes(tag) <= bytes.size(); at += hn::Lanes(tag)) {
    auto raw = load(at);
    const auto ends = hn::Not(hn::TestBit(raw, top_bit));
    auto goes_on = ends;
#pragma GCC unroll 4
    for (std::size_t back = 1; back < kShortBytes; ++back) {
      const auto byte = load(at - back);
      goes_on = hn::And(goes_on, hn::TestBit(byte, top_bit));
      raw = hn::IfThenElse(goes_on, hn::Xor(hn::Xor(hn::ShiftLeft<7>(raw), byte), top_bit), raw);
    }
    if (hn::AllFalse(tag, hn::And(goes_on, hn::TestBit(load(at - kShortBytes), top_bit)))) {
      store_decoded(keep_lanes::HWY_NAMESPACE::keep(tag, raw, ends), out);
      out += hwy::PopCount(bits_of(tag, ends));
      continue;
    }
    for (auto left = bits_of(tag, ends); left != 0; left &= left - 1) {
      if (!read_one(bytes, at + std::countr_zero(left), *out++)) return false;
    }
  }
  return read_slowly(at, bytes.size()) && bytes.back() < 0x80;
}

template <typename Number>
std::uint64_t encoded(Number number) {
  using Bits = std::make_unsigned_t<Number>;
  if constexpr (std::is_signed_v<Number>) {
    return static_cast<Bits>(number) << 1 ^ static_cast<Bits>(number >> (8 * sizeof number - 1));
  }
  return number;
}

/// Puts the groups of seven bits of numbers below 2^28 into bytes, and gives their lengths.
HWY_INLINE void spread_out(std::uint32_t* numbers, std::uint32_t* lengths) {
  const Words tag;
  const auto number = hn::LoadU(tag, numbers);
  auto bytes = number;
  auto top_bits = hn::Zero(tag);
  auto length = hn::Set(tag, 1);
#pragma GCC unroll 4
  for (std::uint32_t i = 1; i < kShortBytes; ++i) {
    const auto is_longer = hn::Ne(hn::And(number, hn::Set(tag, ~0U << 7 * i)), hn::Zero(tag));
    bytes = hn::Add(bytes, hn::And(bytes, hn::Set(tag, ~0U << (8 * i - 1))));
    top_bits = hn::IfThenElse(is_longer, hn::Set(tag, 0x80'8080U >> (24 - 8 * i)), top_bits);
    length = hn::IfThenElse(is_longer, hn::Set(tag, i + 1), length);
  }
  hn::StoreU(hn::Or(bytes, top_bits), tag, numbers);
  hn::StoreU(length, tag, lengths);
}

/// Returns the end of what it wrote. `out` needs room for kMaxVarintBytes a number.
template <typename Number>
std::uint8_t* write_all(std::span<const Number> numbers, std::uint8_t* out) {
  constexpr std::size_t kBlock = 32;
  const auto write_slowly = [&](std::span<const Number> some) HWY_ATTR {
    for (const Number number : some) {
      out = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(encoded(number), out);
    }
  };
  std::array<std::uint32_t, kBlock> words{};
  std::array<std::uint32_t, kBlock> lengths{};
  for (; numbers.size() >= kBlock; numbers = numbers.subspan(kBlock)) {
    std::uint64_t any = 0;
    for (std::size_t i = 0; i < kBlock; ++i) {
      any |= encoded(numbers[i]);
      words[i] = static_cast<std::uint32_t>(encoded(numbers[i]));
    }
    if (any >> 7 * kShortBytes != 0) {
      write_slowly(numbers.first(kBlock));
      continue;
    }
    for (std::size_t i = 0; i < kBlock; i += hn::Lanes(Words{})) spread_out(&words[i], &lengths[i]);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kBlock; ++i) {
      std::memcpy(out, &words[i], sizeof words[i]);
      out += lengths[i];
    }
  }
  write_slowly(numbers);
  return out;
}

}  // namespace

std::size_t count_ends(Bytes bytes) {
  const hn::ScalableTag<std::int8_t> tag;
  std::size_t others = 0;
  std::size_t at = 0;
  for (; at + hn::Lanes(tag) <= bytes.size(); at += hn::Lanes(tag)) {
    const auto some = hn::LoadU(tag, reinterpret_cast<const std::int8_t*>(&bytes[at]));
    others += hwy::PopCount(bits_of(tag, hn::Lt(some, hn::Zero(tag))));
  }
  for (; at < bytes.size(); ++at) others += bytes[at] >> 7;
  return bytes.size() - others;
}

bool read_int32(Bytes bytes, std::int32_t* out) { return read_all(bytes, out); }
bool read_uint32(Bytes bytes, std::uint32_t* out) { return read_all(bytes, out); }
bool read_int64(Bytes bytes, std::int64_t* out) { return read_all(bytes, out); }

std::uint8_t* write_int32(std::span<const std::int32_t> numbers, std::uint8_t* out) {
  return write_all(numbers, out);
}
std::uint8_t* write_uint32(std::span<const std::uint32_t> numbers, std::uint8_t* out) {
  return write_all(numbers, out);
}
std::uint8_t* write_int64(std::span<const std::int64_t> numbers, std::uint8_t* out) {
  return write_all(numbers, out);
}

}  // namespace comove::wire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::wire {
namespace {

using google::protobuf::RepeatedField;
using google::protobuf::io::CodedOutputStream;

constexpr std::size_t kMaxVarintBytes = 10;
constexpr int kSpareNumbers = 16;

HWY_EXPORT(count_ends);
HWY_EXPORT(read_int32);
HWY_EXPORT(read_uint32);
HWY_EXPORT(read_int64);
HWY_EXPORT(write_int32);
HWY_EXPORT(write_uint32);
HWY_EXPORT(write_int64);

/// The reader and the writer for a type.
auto coders(std::int32_t /*any*/) {
  return std::pair{&HWY_DYNAMIC_DISPATCH(read_int32), &HWY_DYNAMIC_DISPATCH(write_int32)};
}
auto coders(std::uint32_t /*any*/) {
  return std::pair{&HWY_DYNAMIC_DISPATCH(read_uint32), &HWY_DYNAMIC_DISPATCH(write_uint32)};
}
auto coders(std::int64_t /*any*/) {
  return std::pair{&HWY_DYNAMIC_DISPATCH(read_int64), &HWY_DYNAMIC_DISPATCH(write_int64)};
}

std::span<const std::uint8_t> bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

}  // namespace

std::size_t count_varints(std::string_view packed) {
  return HWY_DYNAMIC_DISPATCH(count_ends)(bytes_of(packed));
}

template <typename Number>
bool read_varints(std::string_view packed, RepeatedField<Number>& numbers) {
  const auto count = static_cast<int>(count_varints(packed));
  if (count == 0) return packed.empty();
  numbers.Reserve(numbers.size() + count + kSpareNumbers);
  return coders(Number{}).first(bytes_of(packed), numbers.AddNAlreadyReserved(count));
}

void append_field(int field, std::string_view bytes, std::string& message) {
  constexpr std::uint32_t kHasLength = 2;
  std::array<std::uint8_t, kMaxVarintBytes> head{};
  const std::uint8_t* const end = CodedOutputStream::WriteVarint32ToArray(
      bytes.size(), CodedOutputStream::WriteVarint32ToArray(field << 3 | kHasLength, head.data()));
  message.append(reinterpret_cast<const char*>(head.data()), end - head.data()).append(bytes);
}

template <typename Number>
void append_varints(int field, const RepeatedField<Number>& numbers, std::string& message) {
  if (numbers.empty()) return;
  thread_local std::vector<std::uint8_t> room;
  room.resize(std::max(room.size(), kMaxVarintBytes * numbers.size()));
  std::uint8_t* const out =
      coders(Number{}).second({numbers.data(), numbers.data() + numbers.size()}, room.data());
  append_field(field, {reinterpret_cast<const char*>(room.data()), reinterpret_cast<char*>(out)},
               message);
}

template bool read_varints(std::string_view, RepeatedField<std::int32_t>&);
template bool read_varints(std::string_view, RepeatedField<std::uint32_t>&);
template bool read_varints(std::string_view, RepeatedField<std::int64_t>&);
template void append_varints(int, const RepeatedField<std::int32_t>&, std::string&);
template void append_varints(int, const RepeatedField<std::uint32_t>&, std::string&);
template void append_varints(int, const RepeatedField<std::int64_t>&, std::string&);

}  // namespace comove::wire
#endif
