#include "market/open_windows.hpp"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// A quote's place is seldom in the cache, so it is fetched this many quotes early.
constexpr std::size_t kLookAhead = 64;
constexpr std::size_t kTicksAtOnce = 256;

/// The start and the end of the second, which are the same if nanoseconds cannot hold them.
std::pair<UnixNanos, UnixNanos> second_of(UnixNanos time) {
  if (time < UnixNanos::min() + 1s || time > UnixNanos::max() - 1s) return {time, time};
  const UnixNanos start = std::chrono::floor<std::chrono::seconds>(time);
  return {start, start + 1s};
}

/// Leaves each symbol one tick, in the turn of its first. How many it had depends on when the book
/// was last loaded, and replicas must save the same. `rows` is all 0 before and after.
void merge_repeats(std::vector<Tick>& ticks, std::vector<std::uint32_t>& rows) {
  std::uint32_t size = 0;
  for (const Tick& tick : ticks) {
    std::uint32_t& row = rows[index(tick.symbol)];
    const bool is_first = row == 0;
    if (is_first) row = ++size;
    if (is_first || tick.time_ns >= ticks[row - 1].time_ns) ticks[row - 1] = tick;
  }
  ticks.resize(size);
  for (const Tick& tick : ticks) rows[index(tick.symbol)] = 0;
}

}  // namespace

Tick read_tick(const wire::PriceColumns& columns, int row) {
  return {.symbol = SymbolId{columns.symbol(row)},
          .time_ns = columns.time_ns(row),
          .price = columns.price(row)};
}

OpenWindows::OpenWindows(const wire::BookState& state) : places_(state.symbols_size()) {
  for (const wire::PriceColumns& columns : state.open()) {
    const Version version = to_version(columns.version());
    Window& window = windows_[version];
    for (int row = 0; row < columns.symbol_size(); ++row) {
      const Tick tick = read_tick(columns, row);
      put(version, window, tick.symbol, tick.time_ns, tick.price);
    }
  }
}

void OpenWindows::save(wire::BookState& state) const {
  std::map<Version, std::vector<Tick>> in_turn;
  for (const auto& [version, window] : windows_) {
    std::vector<Tick>& ticks = in_turn[version];
    ticks.resize(window.size);
    for (const Tick& tick : window.displaced) ticks[tick.turn] = tick;
  }
  for (std::uint32_t i = 0; i < places_.size(); ++i) {
    const Place& place = places_[i];
    if (place.version != kEmpty) in_turn.at(place.version)[place.turn] = place.tick(SymbolId{i});
  }
  std::vector<std::uint32_t> rows(places_.size());
  for (auto& [version, ticks] : in_turn) {
    merge_repeats(ticks, rows);
    wire::PriceColumns& columns = *state.add_open();
    columns.set_version(count(version));
    write_ticks(ticks, columns);
  }
}

void OpenWindows::add(std::span<const Quote> quotes, std::size_t symbols,
                      const wire::Settings& settings, const SpreadLimits& spreads, Version sealed) {
  places_.resize(symbols);
  const auto prepare = [symbols, places = places_.data()](const Quote& quote) {
    invariant(index(quote.symbol) < symbols, "a quote's symbol is in the book's table");
    __builtin_prefetch(&places[index(quote.symbol)]);
  };
  std::ranges::for_each(quotes.first(std::min(kLookAhead, quotes.size())), prepare);
  // Neighbouring quotes nearly always share a second, and so a window.
  UnixNanos from;
  UnixNanos until;
  Version version;
  Window* window = nullptr;
  std::uint32_t max_spread_e4 = 0;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    const Quote& quote = quotes[i];
    if (quote.time < from || quote.time >= until) [[unlikely]] {
      std::tie(from, until) = second_of(quote.time);
      version = first_version(quote.time, sealed, wire::step_of(settings));
      window = &windows_[version];
      max_spread_e4 = spreads.at(version);
      if (window->size > 2 * symbols) compact(version, *window);
    }
    if (i + kLookAhead < quotes.size()) prepare(quotes[i + kLookAhead]);
    // The quotes have mostly been written by another core.
    if (i + 4 * kLookAhead < quotes.size()) __builtin_prefetch(&quotes[i + 4 * kLookAhead]);
    const bool usable = is_usable(quote, max_spread_e4);
    put(version, *window, quote.symbol, usable ? count(quote.time) : Tick::kNever,
        usable ? quote.bid.nanos + quote.ask.nanos : 0);
  }
}

// It takes fields, because copying a Tick that has only just been built stalls the processor.
[[gnu::always_inline]] inline void OpenWindows::put(Version version, Window& window,
                                                    SymbolId symbol, std::int64_t time_ns,
                                                    std::int64_t price) {
  Place& place = places_[index(symbol)];
  if (place.version != version) [[unlikely]] {
    claim(version, window, symbol);
  } else if (time_ns < place.time_ns) {
    return;
  }
  place.time_ns = time_ns;
  place.price = price;
}

/// Makes the symbol's place that of a new tick in this window.
void OpenWindows::claim(Version version, Window& window, SymbolId symbol) {
  Place& place = places_[index(symbol)];
  if (place.version != kEmpty) windows_.at(place.version).displaced.push_back(place.tick(symbol));
  place.version = version;
  place.turn = window.size++;
  ++place.ticks;
  ++size_;
}

// Quotes that go back and forth between windows leave several ticks of a symbol in each.
void OpenWindows::compact(Version version, Window& window) {
  std::vector<Tick> ticks;
  drain(version, window, [&](std::span<Tick> some, bool /*are_last*/) {
    ticks.insert(ticks.end(), some.begin(), some.end());
  });
  std::ranges::sort(ticks, {}, &Tick::turn);
  for (const Tick& tick : ticks) put(version, window, tick.symbol, tick.time_ns, tick.price);
}

void OpenWindows::take(Version version, const Taker& taker) {
  if (const auto window = windows_.extract(version)) drain(version, window.mapped(), taker);
}

std::vector<Tick> OpenWindows::peek(Version version) const {
  const auto window = windows_.find(version);
  if (window == windows_.end()) return {};
  std::vector<Tick> ticks = window->second.displaced;
  ticks.reserve(window->second.size);
  for (std::uint32_t i = 0; ticks.size() < window->second.size; ++i) {
    if (places_[i].version == version) ticks.push_back(places_[i].tick(SymbolId{i}));
  }
  return ticks;
}

std::vector<Tick> OpenWindows::newest(std::int64_t until_ns) const {
  std::vector<Tick> ticks(places_.size());
  const auto offer = [&](const Tick& tick) {
    Tick& known = ticks[index(tick.symbol)];
    if (known.time_ns <= tick.time_ns && tick.time_ns <= until_ns) known = tick;
  };
  for (const auto& [version, window] : windows_) std::ranges::for_each(window.displaced, offer);
  for (std::uint32_t i = 0; i < places_.size(); ++i) {
    if (places_[i].version != kEmpty) offer(places_[i].tick(SymbolId{i}));
  }
  return ticks;
}

/// Empties the window. The ticks that were still in their places come last, being the newest.
void OpenWindows::drain(Version version, Window& window, const Taker& taker) {
  auto [displaced, size] = std::exchange(window, {});
  size_ -= size;
  for (const Tick& tick : displaced) --places_[index(tick.symbol)].ticks;
  taker(displaced, false);
  std::array<Tick, kTicksAtOnce> ticks;
  std::size_t left = size - displaced.size();
  for (std::uint32_t next = 0; left > 0;) {
    const std::size_t wanted = std::min(left, ticks.size());
    // Which instruments have been quoted cannot be predicted, so this does without a branch.
    for (std::size_t found = 0; found < wanted; ++next) {
      Place& place = places_[next];
      const std::uint32_t counts = place.version == version ? 1 : 0;
      ticks[found] = place.tick(SymbolId{next});
      found += counts;
      place.ticks -= counts;
      place.version = counts != 0 ? kEmpty : place.version;
    }
    taker(std::span(ticks).first(wanted), true);
    left -= wanted;
  }
}

std::optional<Version> OpenWindows::first() const {
  if (windows_.empty()) return std::nullopt;
  return windows_.begin()->first;
}

}  // namespace comove
