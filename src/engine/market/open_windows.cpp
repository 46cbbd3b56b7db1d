#include "market/open_windows.hpp"

#include <utility>

#include "base/error.hpp"
#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// A tick is two dependent loads away, so each is started this many quotes before the next.
constexpr std::size_t kLookAhead = 24;

}  // namespace

Tick read_tick(const wire::PriceColumns& columns, int row) {
  return {SymbolId{columns.symbol(row)}, columns.time_ns(row), columns.price(row)};
}

void write_tick(const Tick& tick, wire::PriceColumns& columns) {
  columns.add_symbol(index(tick.symbol));
  columns.add_time_ns(tick.time_ns);
  columns.add_price(tick.price);
}

OpenWindows::OpenWindows(const wire::BookState& state) : places_(state.symbols_size()) {
  for (const wire::PriceColumns& columns : state.open()) {
    const Version version = to_version(columns.version());
    std::vector<Tick>& window = windows_[version];
    for (int row = 0; row < columns.symbol_size(); ++row) {
      const Tick tick = read_tick(columns, row);
      put(version, window, tick.symbol, tick.time_ns, tick.price);
    }
  }
}

void OpenWindows::save(wire::BookState& state) const {
  for (const auto& [version, window] : windows_) {
    wire::PriceColumns& columns = *state.add_open();
    columns.set_version(count(version));
    for (const Tick& tick : window) write_tick(tick, columns);
  }
}

void OpenWindows::add(std::span<const Quote> quotes, std::size_t symbols,
                      const wire::Settings& settings, Version sealed) {
  places_.resize(symbols);
  for (const Quote& quote : quotes) {
    invariant(index(quote.symbol) < symbols, "a quote's symbol is in the book's table");
  }
  const std::uint32_t max_spread_e4 = settings.max_spread_e4();
  // Neighbouring quotes nearly always share a second, and so a window.
  Version second = Version::min();
  Version version;
  std::vector<Tick>* window = nullptr;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    const Quote& quote = quotes[i];
    const auto quote_second = std::chrono::floor<std::chrono::seconds>(quote.time);
    if (quote_second != second) {
      second = quote_second;
      version = first_version(quote.time, sealed, wire::step_of(settings));
      window = &windows_[version];
      if (window->size() > 2 * symbols) compact(version, *window);
    }
    if (i + 2 * kLookAhead < quotes.size()) {
      __builtin_prefetch(&places_[index(quotes[i + 2 * kLookAhead].symbol)]);
      const std::uint32_t position = places_[index(quotes[i + kLookAhead].symbol)].position;
      if (position < window->size()) {
        // It may lie across two cache lines.
        __builtin_prefetch(&(*window)[position].time_ns);
        __builtin_prefetch(&(*window)[position].price);
      }
    }
    const bool usable = is_usable(quote, max_spread_e4);
    put(version, *window, quote.symbol, usable ? count(quote.time) : Tick::kNever,
        usable ? quote.bid.nanos + quote.ask.nanos : 0);
  }
}

// It takes fields, because copying a Tick that has only just been built stalls the processor.
[[gnu::always_inline]] inline void OpenWindows::put(Version version, std::vector<Tick>& window,
                                                    SymbolId symbol, std::int64_t time_ns,
                                                    std::int64_t price) {
  Place& place = places_[index(symbol)];
  if (place.version != version) [[unlikely]] {
    place.version = version;
    place.position = window.size();
    window.push_back({symbol, time_ns, price});
    ++place.ticks;
    ++size_;
  } else if (Tick& held = window[place.position]; time_ns >= held.time_ns) {
    held.time_ns = time_ns;
    held.price = price;
  }
}

// Quotes that go back and forth between windows leave several ticks of a symbol in each.
void OpenWindows::compact(Version version, std::vector<Tick>& window) {
  const std::vector<Tick> ticks = std::exchange(window, {});
  uncount(ticks);
  for (const Tick& tick : ticks) places_[index(tick.symbol)].version = {};
  for (const Tick& tick : ticks) put(version, window, tick.symbol, tick.time_ns, tick.price);
}

std::vector<Tick> OpenWindows::take(Version version) {
  const auto window = windows_.extract(version);
  if (!window) return {};
  uncount(window.mapped());
  return std::move(window.mapped());
}

void OpenWindows::uncount(std::span<const Tick> ticks) {
  size_ -= ticks.size();
  for (const Tick& tick : ticks) --places_[index(tick.symbol)].ticks;
}

std::optional<Version> OpenWindows::first() const {
  if (windows_.empty()) return std::nullopt;
  return windows_.begin()->first;
}

}  // namespace comove
