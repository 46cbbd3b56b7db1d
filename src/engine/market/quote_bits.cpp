#include "market/quote_bits.hpp"

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <memory>
#include <utility>

#include "market/bit_column.hpp"
#include "market/quote_codec.hpp"
#include "market/quote_units.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "market/quote_bits.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "market/quote_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::quote_vectors::HWY_NAMESPACE {
namespace {

using namespace quote_units;

constexpr std::array<std::int64_t, 4> kTimeUnits{1, 1000, 1'000'000, 1'000'000'000};
constexpr std::uint8_t kSignedGaps = 0x80;

using Header = QuoteBitsHeader;

std::uint64_t zigzag(std::int64_t number) {
  return static_cast<std::uint64_t>(number) << 1 ^ static_cast<std::uint64_t>(number >> 63);
}
std::uint64_t unzigzag(std::uint64_t number) { return number >> 1 ^ (0 - (number & 1)); }

/// Room for a batch's columns, which stays in the cache from one batch to the next. Each has a
/// vector to spare at its end.
struct Columns {
  explicit Columns(std::size_t quotes) {
    const std::size_t stride = (quotes / kMaxLanes + 2) * kMaxLanes;
    const std::size_t words = 7 * stride + kMaxLanes;
    thread_local std::vector<std::uint64_t> room;
    if (room.size() < words) room.resize(words);
    void* aligned = room.data();
    std::size_t bytes = words * sizeof room[0];
    auto* next = static_cast<std::uint64_t*>(std::align(64, 0, aligned, bytes));
    for (auto* column : {&symbols, &gaps, &decimals, &spreads, &all_bids, &bids, &changes}) {
      *column = std::exchange(next, next + stride);
    }
  }

  std::array<std::span<std::uint64_t>, 6> in_order(const Header& header) const {
    const std::size_t quotes = header.quotes;
    const std::size_t repeats = header.repeats;
    return {{{symbols, quotes},
             {gaps, quotes},
             {decimals, quotes},
             {spreads, quotes},
             {bids, quotes - repeats},
             {changes, repeats}}};
  }

  std::uint64_t* symbols = nullptr;
  std::uint64_t* gaps = nullptr;
  std::uint64_t* decimals = nullptr;
  std::uint64_t* spreads = nullptr;
  std::uint64_t* all_bids = nullptr;  ///< Stored as the next two.
  std::uint64_t* bids = nullptr;
  std::uint64_t* changes = nullptr;
};

/// Sorts a batch's quotes into repeats and others, a block at a time. One loop that did all of it
/// would store at places that depend on its loads, and the processor would take those in turn.
class RepeatFinder {
 public:
  /// A quote's place in the batch, and that of the quote which it repeats.
  using Pair = std::uint64_t;
  static std::size_t own(Pair pair) { return static_cast<std::uint16_t>(pair); }
  static std::size_t earlier(Pair pair) { return static_cast<std::uint16_t>(pair >> 32); }
  static_assert(kMaxBatchQuotes <= 1 << 16 && kMaxSymbols <= 1 << 24);

  RepeatFinder(const Columns& columns, std::size_t quotes) : columns_(columns), quotes_(quotes) {}

  /// False after the last block.
  bool next() {
    const std::size_t size = std::min(kBlock, quotes_ - at_);
    label(size);
    // The label of the place's last quote takes the place's number.
#pragma GCC unroll 4
    for (std::size_t i = 0; i < size; ++i) {
      labels_[2 * i + 1] = std::exchange(last_[labels_[2 * i + 1]], labels_[2 * i]);
    }
    divide(size);
    at_ += size;
    return size > 0;
  }

  std::span<const Pair> repeats;
  std::span<const Pair> others;

 private:
  static constexpr std::size_t kBlock = 256;
  static constexpr int kPlaceBits = 12;

  /// A label has the quote's own place, and above it what a repeat has in common with it.
  void label(std::size_t size) {
    const Tag tag;
    auto base = hn::Iota(tag, (1 << 16) + at_);
    for (std::size_t i = 0; i < size; i += hn::Lanes(tag)) {
      const auto symbol = hn::Load(tag, columns_.symbols + at_ + i);
      const auto kind = hn::Add(hn::ShiftLeft<3>(hn::ShiftRight<kPlaceBits>(symbol)),
                                hn::Load(tag, columns_.decimals + at_ + i));
      const auto place = hn::And(symbol, hn::Set(tag, (1 << kPlaceBits) - 1));
      hn::Store(hn::Or(hn::Add(base, hn::ShiftLeft<16>(kind)), hn::ShiftLeft<32>(place)), tag,
                reinterpret_cast<std::uint64_t*>(&labels_[2 * i]));
      base = hn::Add(base, hn::Set(tag, hn::Lanes(tag)));
    }
  }

  void divide(std::size_t size) {
    const Tag tag;
    Pair* repeat = repeats_.data();
    Pair* other = others_.data();
    for (std::size_t i = 0; i < size; i += hn::Lanes(tag)) {
      const auto pair = hn::Load(tag, reinterpret_cast<const std::uint64_t*>(&labels_[2 * i]));
      const auto unlike =
          hn::And(hn::Xor(pair, hn::ShiftRight<32>(pair)), hn::Set(tag, 0xffff'0000));
      const auto is_repeat = hn::Eq(unlike, hn::Zero(tag));
      const auto exists = hn::FirstN(tag, size - i);
      repeat = append(pair, hn::And(is_repeat, exists), repeat);
      other = append(pair, hn::AndNot(is_repeat, exists), other);
    }
    repeats = {repeats_.data(), repeat};
    others = {others_.data(), other};
  }

  const Columns& columns_;
  std::size_t quotes_;
  std::size_t at_ = 0;
  std::array<std::uint32_t, 1 << kPlaceBits> last_{};
  alignas(64) std::array<std::uint32_t, 2 * kBlock> labels_{};
  std::array<Pair, kBlock + kMaxLanes> repeats_{};
  std::array<Pair, kBlock + kMaxLanes> others_{};
};

/// Puts the gaps into their largest unit, and returns Header::time_form.
std::uint8_t shorten(std::span<std::uint64_t> gaps, bool has_signs) {
  std::uint8_t power = 0;
  const auto is_thousands = [](std::int64_t gap) { return gap % 1000 == 0; };
  for (; power + 1U < kTimeUnits.size() && std::ranges::all_of(gaps, is_thousands); ++power) {
    for (std::uint64_t& gap : gaps) gap = static_cast<std::int64_t>(gap) / 1000;
  }
  if (!has_signs) return power;
  for (std::uint64_t& gap : gaps) gap = zigzag(gap);
  return power | kSignedGaps;
}

/// As Divider, without signs. What is no whole number of cents comes out above kMostCents.
constexpr std::uint64_t kMostCents = std::numeric_limits<std::uint64_t>::max() / kCent;
Vector in_cents(Vector nanos) {
  constexpr Divider kDivider = kDividers[kMinDecimals];
  return hn::RotateRight<kDivider.twos>(hn::Mul(nanos, hn::Set(Tag{}, kDivider.inverse)));
}

/// Fills the first five columns, with times in place of the gaps and one place further on.
void split(std::span<const Quote> quotes, const Columns columns) {
  const Tag tag;
  // Which quotes are finer than cents cannot be predicted, so they are listed, and done afterwards.
  std::uint64_t* finer_end = columns.changes;
  for (std::size_t i = 0; i < quotes.size(); i += hn::Lanes(tag)) {
    const Fields quote = load(quotes, i);
    const auto bid = in_cents(quote.bid);
    const auto spread = in_cents(hn::Sub(quote.ask, quote.bid));
    hn::Store(quote.symbol, tag, columns.symbols + i);
    hn::StoreU(quote.time, tag, columns.gaps + i + 1);
    hn::Store(hn::Zero(tag), tag, columns.decimals + i);
    hn::Store(bid, tag, columns.all_bids + i);
    hn::Store(spread, tag, columns.spreads + i);
    const auto is_finer = hn::Gt(hn::Max(bid, spread), hn::Set(tag, kMostCents));
    finer_end = append(hn::Add(hn::Iota(tag, 0), hn::Set(tag, i)),
                       hn::And(is_finer, hn::FirstN(tag, std::min(kMaxLanes, quotes.size() - i))),
                       finer_end);
  }
  for (const std::uint64_t i : std::span{columns.changes, finer_end}) {
    const Quote& quote = quotes[i];
    const std::uint32_t decimals = decimals_of(quote, kMinDecimals);
    columns.decimals[i] = decimals - kMinDecimals;
    columns.all_bids[i] = in_units(quote.bid.nanos, decimals);
    columns.spreads[i] = in_units(quote.ask.nanos, decimals) - columns.all_bids[i];
  }
}

/// Turns the times that split() left into gaps, and returns whether any is negative.
bool take_gaps(std::size_t quotes, std::uint64_t* gaps) {
  const Tag tag;
  gaps[0] = gaps[1];
  auto signs = hn::Zero(tag);
  for (std::size_t i = 0; i < quotes; i += hn::Lanes(tag)) {
    const auto gap = hn::Sub(hn::LoadU(tag, gaps + i + 1), hn::Load(tag, gaps + i));
    hn::Store(gap, tag, gaps + i);
    signs = hn::Or(signs, gap);
  }
  return !hn::AllTrue(tag, hn::Eq(hn::ShiftRight<63>(signs), hn::Zero(tag)));
}

/// Deals all bids out to the last two columns, and returns how many are repeats.
std::size_t take_repeats(std::size_t quotes, const Columns columns) {
  const std::uint64_t* const all = columns.all_bids;
  std::uint64_t* bid = columns.bids;
  std::uint64_t* change = columns.changes;
  for (RepeatFinder finder(columns, quotes); finder.next();) {
#pragma GCC unroll 4
    for (const auto pair : finder.others) *bid++ = all[RepeatFinder::own(pair)];
#pragma GCC unroll 2
    for (const auto pair : finder.repeats) {
      *change++ = zigzag(all[RepeatFinder::own(pair)] - all[RepeatFinder::earlier(pair)]);
    }
  }
  return change - columns.changes;
}

/// The reverse.
void restore_repeats(const Header header, const Columns columns) {
  std::uint64_t* const all = columns.all_bids;
  const std::uint64_t* bid = columns.bids;
  const std::uint64_t* change = columns.changes;
  for (RepeatFinder finder(columns, header.quotes); finder.next();) {
#pragma GCC unroll 4
    for (const auto pair : finder.others) all[RepeatFinder::own(pair)] = *bid++;
#pragma GCC unroll 2
    for (const auto pair : finder.repeats) {
      all[RepeatFinder::own(pair)] = all[RepeatFinder::earlier(pair)] + unzigzag(*change++);
    }
  }
  if (change != columns.changes + header.repeats) throw_damaged();
}

/// Overwrites what follows the column.
std::uint64_t largest(std::uint64_t* column, std::size_t size) {
  const Tag tag;
  auto most = hn::Zero(tag);
  hn::StoreU(most, tag, column + size);
  for (std::size_t i = 0; i < size; i += hn::Lanes(tag))
    most = hn::Max(most, hn::Load(tag, column + i));
  return hn::GetLane(hn::MaxOfLanes(tag, most));
}

/// Turns the gaps into times after the first, in their own unit.
void add_up(std::span<std::uint64_t> gaps, bool has_signs) {
  if (has_signs) {
    for (std::uint64_t& gap : gaps) gap = unzigzag(gap);
  }
  std::uint64_t sum = 0;
#pragma GCC unroll 8
  for (std::uint64_t& gap : gaps) gap = sum += gap;
}

/// kUnits, for decimals as they are stored.
Vector units_of(Vector decimals) {
  const Tag tag;
  const auto pick = [&](std::uint64_t bit, Vector with, Vector without) HWY_ATTR {
    return hn::IfThenElse(hn::TestBit(decimals, hn::Set(tag, bit)), with, without);
  };
  const auto pair = [&](std::size_t first) HWY_ATTR {
    return pick(1, hn::Set(tag, kUnits[kMinDecimals + first + 1]),
                hn::Set(tag, kUnits[kMinDecimals + first]));
  };
  return pick(4, pick(2, pair(6), pair(4)), pick(2, pair(2), pair(0)));
}

void join(const Header header, const Columns columns, std::span<Quote> quotes) {
  const Tag tag;
  const auto first_ns = hn::Set(tag, static_cast<std::uint64_t>(header.first_ns));
  const auto time_unit = hn::Set(tag, kTimeUnits[header.time_form & ~kSignedGaps]);
  for (std::size_t i = 0; i < quotes.size(); i += hn::Lanes(tag)) {
    const auto unit = units_of(hn::Load(tag, columns.decimals + i));
    const auto bid = hn::Load(tag, columns.all_bids + i);
    store({.time = hn::Add(first_ns, hn::Mul(hn::Load(tag, columns.gaps + i), time_unit)),
           .symbol = hn::Load(tag, columns.symbols + i),
           .bid = hn::Mul(bid, unit),
           .ask = hn::Mul(hn::Add(bid, hn::Load(tag, columns.spreads + i)), unit)},
          quotes, i);
  }
}

}  // namespace

std::string to_bits(std::span<const Quote> quotes) {
  const Columns columns(quotes.size());
  split(quotes, columns);
  const bool has_signs = take_gaps(quotes.size(), columns.gaps);
  const Header header{.time_form = shorten({columns.gaps, quotes.size()}, has_signs),
                      .quotes = static_cast<std::uint32_t>(quotes.size()),
                      .repeats = static_cast<std::uint32_t>(take_repeats(quotes.size(), columns)),
                      .first_ns = count(quotes.front().time)};
  thread_local std::string bytes;
  bytes.assign(reinterpret_cast<const char*>(&header), sizeof header);
  for (const auto column : columns.in_order(header)) append_bit_column(column, bytes);
  return bytes;
}

void from_bits(std::string_view bytes, std::size_t symbols, std::vector<Quote>& quotes) {
  Header header;
  if (bytes.copy(reinterpret_cast<char*>(&header), sizeof header) < sizeof header ||
      header.quotes > kMaxBatchQuotes || header.repeats > header.quotes ||
      std::cmp_greater_equal(header.time_form & ~kSignedGaps, kTimeUnits.size())) {
    throw_damaged();
  }
  bytes.remove_prefix(sizeof header);
  const Columns columns(header.quotes);
  for (const auto column : columns.in_order(header)) {
    if (!take_bit_column(bytes, column)) throw_damaged();
  }
  if (!bytes.empty() || largest(columns.decimals, header.quotes) >= kUnits.size() - kMinDecimals) {
    throw_damaged();
  }
  if (const std::uint64_t symbol = largest(columns.symbols, header.quotes);
      header.quotes > 0 && symbol >= symbols) {
    throw_undefined(symbol, symbols);
  }
  restore_repeats(header, columns);
  add_up({columns.gaps, header.quotes}, (header.time_form & kSignedGaps) != 0);
  quotes.resize(header.quotes);
  join(header, columns, quotes);
}

}  // namespace comove::quote_vectors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove {
namespace quote_vectors {
HWY_EXPORT(to_bits);
HWY_EXPORT(from_bits);
}  // namespace quote_vectors

std::string to_quote_bits(std::span<const Quote> quotes) {
  using namespace quote_vectors;
  return HWY_DYNAMIC_DISPATCH(to_bits)(quotes);
}

std::size_t count_quote_bits(std::string_view bytes) {
  QuoteBitsHeader header;
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);
  return header.quotes > kMaxBatchQuotes ? 0 : header.quotes;
}

void from_quote_bits(std::string_view bytes, std::size_t symbols, std::vector<Quote>& quotes) {
  using namespace quote_vectors;
  HWY_DYNAMIC_DISPATCH(from_bits)(bytes, std::min<std::size_t>(symbols, kMaxSymbols), quotes);
}

}  // namespace comove
#endif
