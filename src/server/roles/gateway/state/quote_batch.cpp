#include "roles/gateway/state/quote_batch.hpp"

#include <absl/container/inlined_vector.h>

#include <mutex>
#include <ranges>
#include <utility>

#include "market/prices.hpp"
#include "market/quote_codec.hpp"
#include "market/quote_units.hpp"

namespace comove {
namespace {

/// One of so many quotes is nearly always usable.
constexpr std::size_t kLastQuotes = 8;
/// A whole batch of shorter ones adds up to a Duration.
constexpr std::uint64_t kShortDelta = (std::uint64_t{1} << 63) / kMaxBatchQuotes;

}  // namespace

struct QuoteBatch::Contents {
  std::size_t size = 0;
  BatchTimes times;
  /// The last first, and without their symbols.
  absl::InlinedVector<Quote, kLastQuotes> last;

  std::once_flag decoded;
  /// These two, until then.
  std::optional<wire::QuoteColumns> columns;
  std::shared_ptr<const std::vector<std::uint32_t>> numbers;
  std::vector<Quote> quotes;
};

QuoteBatch::QuoteBatch(std::vector<Quote> quotes) {
  if (quotes.empty()) return;
  BatchTimes times(quotes.front().time);
  for (const Quote& quote : quotes) times.add(quote.time);
  contents_ = std::make_shared<Contents>();
  contents_->size = quotes.size();
  contents_->times = times;
  contents_->last.assign(quotes.rbegin(), quotes.rbegin() + std::min(kLastQuotes, quotes.size()));
  contents_->quotes = std::move(quotes);
}

QuoteBatch::QuoteBatch(wire::QuoteColumns columns, const BatchTimes& times,
                       std::shared_ptr<const std::vector<std::uint32_t>> numbers)
    : contents_(std::make_shared<Contents>()) {
  contents_->size = columns.symbol_size();
  contents_->times = times;
  UnixNanos time = times.last;
  for (int i = columns.symbol_size() - 1; i >= 0 && contents_->last.size() < kLastQuotes; --i) {
    Quote& quote = contents_->last.emplace_back(Quote{.time = time});
    quote_units::set_prices(quote, columns.bid(i), columns.spread(i), columns.price_unit());
    time = to_time(quote_units::wrapping_subtract(count(time), columns.time_delta(i)));
  }
  contents_->columns = std::move(columns);
  contents_->numbers = std::move(numbers);
}

QuoteBatch QuoteBatch::unpack(std::string_view packed) {
  std::vector<Quote> quotes;
  unpack_quotes(packed, kMaxSymbols, quotes);
  return quotes;
}

BatchTimes QuoteBatch::times_of(const wire::QuoteColumns& columns) {
  const UnixNanos first = to_time(columns.time_delta(0));
  const std::span deltas =
      std::span(columns.time_delta().data(), columns.time_delta_size()).subspan(1);
  std::uint64_t sum = 0;
  std::uint64_t all_bits = 0;
#pragma GCC unroll 8
  for (const std::uint64_t delta : deltas) {
    sum += delta;
    all_bits |= delta;
  }
  BatchTimes times(first);
  // Most batches are in order, and nothing wraps around.
  if (all_bits < kShortDelta && first < UnixNanos::max() - Duration(sum)) {
    times.last = times.newest = first + Duration(sum);
    times.longest_jump = Duration(all_bits);
    return BatchTimes(times);
  }
  for (const std::int64_t delta : deltas) {
    times.add(to_time(quote_units::wrapping_add(count(times.last), delta)));
  }
  // Were `times` itself returned, it would stay in memory throughout, in case it overlaps a delta.
  return BatchTimes(times);
}

std::size_t QuoteBatch::size() const { return empty() ? 0 : contents_->size; }

const BatchTimes& QuoteBatch::times() const { return contents_->times; }

std::span<const Quote> QuoteBatch::quotes() const {
  if (empty()) return {};
  Contents& all = *contents_;
  std::call_once(all.decoded, [&all] {
    if (!all.columns) return;
    if (const auto numbers = std::exchange(all.numbers, nullptr)) {
      for (std::uint32_t& symbol : *all.columns->mutable_symbol()) symbol = (*numbers)[symbol];
    }
    from_columns(*all.columns, kMaxSymbols, all.quotes);
    all.columns.reset();
  });
  return all.quotes;
}

std::size_t QuoteBatch::count_before(UnixNanos time) const {
  if (empty() || times().oldest >= time) return 0;
  if (times().newest < time) return size();
  return std::ranges::count_if(quotes(), [time](const Quote& quote) { return quote.time < time; });
}

std::optional<UnixNanos> QuoteBatch::last_usable(std::uint32_t max_spread_e4) const {
  if (empty()) return std::nullopt;
  for (const Quote& quote : contents_->last) {
    if (is_usable(quote, max_spread_e4)) return quote.time;
  }
  for (const Quote& quote : quotes() | std::views::reverse) {
    if (is_usable(quote, max_spread_e4)) return quote.time;
  }
  return std::nullopt;
}

}  // namespace comove
