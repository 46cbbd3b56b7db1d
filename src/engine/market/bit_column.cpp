#include "market/bit_column.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <tuple>
#include <utility>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "market/bit_column.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "market/quote_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::quote_vectors::HWY_NAMESPACE {

/// How many bits the largest needs.
unsigned widest(std::span<const std::uint64_t> numbers) {
  const Tag tag;
  auto any = hn::Zero(tag);
  std::size_t i = 0;
  for (; i + hn::Lanes(tag) <= numbers.size(); i += hn::Lanes(tag)) {
    any = hn::Or(any, hn::LoadU(tag, &numbers[i]));
  }
  std::uint64_t rest = hn::GetLane(hn::MaxOfLanes(tag, any));
  for (; i < numbers.size(); ++i) rest |= numbers[i];
  return std::bit_width(rest);
}

/// Lists the places of the numbers above `bound`, and returns how many they are.
std::size_t list_above(std::span<const std::uint64_t> numbers, std::uint64_t bound,
                       std::uint64_t* places) {
  const Tag tag;
  std::uint64_t* end = places;
  auto place = hn::Iota(tag, 0);
  std::size_t i = 0;
  for (; i + hn::Lanes(tag) <= numbers.size(); i += hn::Lanes(tag)) {
    end = append(place, hn::Gt(hn::LoadU(tag, &numbers[i]), hn::Set(tag, bound)), end);
    place = hn::Add(place, hn::Set(tag, hn::Lanes(tag)));
  }
  for (; i < numbers.size(); ++i) {
    *end = i;
    end += numbers[i] > bound ? 1 : 0;
  }
  return end - places;
}

}  // namespace comove::quote_vectors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove {
namespace {

using namespace quote_vectors;

HWY_EXPORT(widest);
HWY_EXPORT(list_above);

static_assert(std::endian::native == std::endian::little);

using Numbers = std::span<const std::uint64_t>;

/// One load of eight bytes holds this many bits, wherever in a byte they start.
constexpr unsigned kMaxWidth = 56;
constexpr unsigned kHasPatches = 0x80;
/// This many numbers fill whole bytes at any width.
constexpr std::size_t kGroup = 8;
/// Patches are columns too. Those at this depth have patches only for bits beyond kMaxWidth.
constexpr std::size_t kPlainDepth = 2;
constexpr std::size_t kDepths = kPlainDepth + 2;
/// A width is chosen from about this many numbers.
constexpr std::size_t kSamples = 64;

constexpr std::uint64_t low_bits(unsigned width) { return (std::uint64_t{1} << width) - 1; }
constexpr std::size_t bytes_for(std::size_t numbers, unsigned width) {
  return (numbers * width + 7) / 8;
}

/// Writes up to eight bytes beyond the last group.
template <unsigned kWidth>
void pack_groups(const std::uint64_t* numbers, std::size_t groups, char* out) {
  for (; groups > 0; --groups, numbers += kGroup, out += kWidth) {
    std::array<std::uint64_t, kWidth / 8 + 1> words{};
#pragma GCC unroll 8
    for (unsigned i = 0; i < kGroup; ++i) {
      const std::uint64_t low = numbers[i] & low_bits(kWidth);
      const unsigned shift = i * kWidth % 64;
      words[i * kWidth / 64] |= low << shift;
      if (shift + kWidth > 64) words[i * kWidth / 64 + 1] |= low >> 1 >> (63 - shift);
    }
#pragma GCC unroll 8
    for (unsigned i = 0; i < words.size(); ++i) std::memcpy(out + std::size_t{8} * i, &words[i], 8);
  }
}

/// Reads up to eight bytes beyond the last group.
template <unsigned kWidth>
void unpack_groups(const char* in, std::size_t groups, std::uint64_t* numbers) {
  for (; groups > 0; --groups, numbers += kGroup, in += kWidth) {
#pragma GCC unroll 8
    for (unsigned i = 0; i < kGroup; ++i) {
      std::uint64_t word = 0;
      std::memcpy(&word, in + i * kWidth / 8, sizeof word);
      numbers[i] = word >> (i * kWidth % 8) & low_bits(kWidth);
    }
  }
}

constexpr auto kByWidth = []<unsigned... kWidth>(std::integer_sequence<unsigned, kWidth...>) {
  return std::array{std::pair{&pack_groups<kWidth>, &unpack_groups<kWidth>}...};
}
(std::make_integer_sequence<unsigned, kMaxWidth + 1>{});

void append_low_bits(Numbers numbers, unsigned width, std::string& bytes) {
  const std::size_t start = bytes.size();
  const std::size_t groups = numbers.size() / kGroup;
  bytes.resize(start + (groups + 1) * width + 8);
  kByWidth[width].first(numbers.data(), groups, &bytes[start]);
  std::array<std::uint64_t, kGroup> rest{};
  std::ranges::copy(numbers.subspan(groups * kGroup), rest.begin());
  kByWidth[width].first(rest.data(), 1, &bytes[start + groups * width]);
  bytes.resize(start + bytes_for(numbers.size(), width));
}

/// `bytes` must hold the numbers. The groups at its very end are read from a copy.
void read_low_bits(std::string_view bytes, unsigned width, std::span<std::uint64_t> numbers) {
  if (width == 0 || numbers.empty()) return std::fill(numbers.begin(), numbers.end(), 0);
  const std::size_t safe_bytes = bytes.size() - std::min<std::size_t>(bytes.size(), 8);
  std::size_t group = std::min(numbers.size() / kGroup, safe_bytes / width);
  kByWidth[width].second(&bytes.front(), group, numbers.data());
  for (; group * kGroup < numbers.size(); ++group) {
    std::array<char, kMaxWidth + 8> copy{};
    std::array<std::uint64_t, kGroup> rest{};
    bytes.copy(copy.data(), width, group * width);
    kByWidth[width].second(copy.data(), 1, rest.data());
    const std::span<std::uint64_t> left = numbers.subspan(group * kGroup);
    std::copy_n(rest.begin(), std::min(kGroup, left.size()), left.begin());
  }
}

/// The width, up to `most`, at which a sample of the numbers takes the least room. A patch takes
/// time as well, so it counts for more than its bits.
unsigned choose_width(Numbers numbers, unsigned most) {
  constexpr std::size_t kPatchPenaltyBits = 4;
  constexpr std::size_t kPatchHeaderBits = 64;
  // It is odd, so that it does not keep step with numbers that take turns.
  const std::size_t stride = numbers.size() / kSamples | 1;
  std::array<std::size_t, 65> with_width{};
  std::size_t samples = 0;
  for (std::size_t i = stride / 2; i < numbers.size(); i += stride, ++samples) {
    ++with_width[std::bit_width(numbers[i])];
  }
  unsigned best = most;
  std::size_t best_bits = samples * most;
  std::size_t patches = 0;
  std::size_t high_bits = 0;
  for (unsigned width = most; width-- > 0;) {
    patches += with_width[width + 1];
    high_bits += patches;
    const std::size_t skip_bits = std::bit_width(samples / (patches + 1));
    const std::size_t bits = samples * width + high_bits +
                             (patches + 1) * (skip_bits + kPatchPenaltyBits) +
                             kPatchHeaderBits / stride;
    if (bits < best_bits) std::tie(best, best_bits) = std::pair{width, bits};
  }
  return std::min(best, kMaxWidth);
}

/// Room for the two columns of the patches at one depth.
struct Patches {
  Patches(std::size_t depth, std::size_t most) {
    thread_local std::array<std::vector<std::uint64_t>, kDepths> rooms;
    std::vector<std::uint64_t>& room = rooms[depth];
    if (room.size() < 2 * most) room.resize(2 * most);
    skips = room.data();
    highs = room.data() + most;
  }

  std::uint64_t* skips;
  std::uint64_t* highs;
};

void append_column(Numbers numbers, std::size_t depth, std::string& bytes) {
  const unsigned most = HWY_DYNAMIC_DISPATCH(widest)(numbers);
  const unsigned width =
      depth < kPlainDepth ? choose_width(numbers, most) : std::min(most, kMaxWidth);
  bytes.push_back(static_cast<char>(width < most ? width | kHasPatches : width));
  append_low_bits(numbers, width, bytes);
  if (width == most) return;

  const auto [skips, highs] = Patches(depth, numbers.size());
  const std::uint32_t count = HWY_DYNAMIC_DISPATCH(list_above)(numbers, low_bits(width), skips);
  for (std::uint64_t i = 0, next = 0; i < count; ++i) {
    highs[i] = numbers[skips[i]] >> width;
    skips[i] -= std::exchange(next, skips[i] + 1);
  }
  bytes.append(reinterpret_cast<const char*>(&count), sizeof count);
  append_column({skips, count}, depth + 1, bytes);
  append_column({highs, count}, depth + 1, bytes);
}

bool take_column(std::string_view& bytes, std::size_t depth, std::span<std::uint64_t> numbers) {
  if (bytes.empty() || depth == kDepths) return false;
  const unsigned header = static_cast<unsigned char>(bytes.front());
  const unsigned width = header & ~kHasPatches;
  bytes.remove_prefix(1);
  if (width > kMaxWidth || bytes.size() < bytes_for(numbers.size(), width)) return false;
  read_low_bits(bytes, width, numbers);
  bytes.remove_prefix(bytes_for(numbers.size(), width));
  if (header == width) return true;

  std::uint32_t count = 0;
  if (bytes.copy(reinterpret_cast<char*>(&count), sizeof count) < sizeof count ||
      count > numbers.size()) {
    return false;
  }
  bytes.remove_prefix(sizeof count);
  const auto [skips, highs] = Patches(depth, count);
  if (!take_column(bytes, depth + 1, {skips, count}) ||
      !take_column(bytes, depth + 1, {highs, count})) {
    return false;
  }
  for (std::size_t i = 0, next = 0; i < count; ++i, ++next) {
    if (skips[i] >= numbers.size() - next) return false;
    next += skips[i];
    numbers[next] |= highs[i] << width;
  }
  return true;
}

}  // namespace

void append_bit_column(Numbers numbers, std::string& bytes) { append_column(numbers, 0, bytes); }

bool take_bit_column(std::string_view& bytes, std::span<std::uint64_t> numbers) {
  return take_column(bytes, 0, numbers);
}

}  // namespace comove
#endif
