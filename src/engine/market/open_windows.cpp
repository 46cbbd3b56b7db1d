#include "market/open_windows.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.hpp"
#include "market/prices.hpp"
#include "market/quote_survey.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Quotes are taken in blocks. A quote's place is seldom in the cache, so it is fetched a block
/// early.
constexpr std::size_t kBlock = 64;
constexpr std::uint64_t kSecondNs = 1'000'000'000;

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
      put(version, window, places_[index(tick.symbol)], tick.time_ns, tick.price);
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
  for (const auto& [version, ticks] : in_turn) {
    wire::PriceColumns& columns = *state.add_open();
    columns.set_version(count(version));
    write_ticks(ticks, columns);
  }
}

void OpenWindows::add(std::span<const Quote> quotes, std::size_t symbols,
                      const wire::Settings& settings, Version sealed) {
  places_.resize(symbols);
  Place* const places = places_.data();
  // An address is only a hint, so it need not be checked first.
  const auto prefetch = [places](const Quote& quote) {
    __builtin_prefetch(places + index(quote.symbol), 1);
  };
  std::ranges::for_each(quotes.first(std::min(kBlock, quotes.size())), prefetch);
  std::array<std::int64_t, kBlock> prices{};
  Version version;
  Window* window = nullptr;
  std::uint64_t second_ns = 0;
  while (!quotes.empty()) {
    const std::span<const Quote> block = quotes.first(std::min(kBlock, quotes.size()));
    const Quote* ahead =
        &quotes[quotes.size() >= 2 * kBlock ? kBlock : quotes.size() - block.size()];
    quotes = quotes.subspan(block.size());
    find_prices(block, settings.max_spread_e4(), prices.data());
    const std::int64_t* price = prices.data();
    for (const Quote *quote = block.data(), *end = quote + block.size(); quote != end;) {
      // Neighbouring quotes nearly always share a second, and so a window.
      if (window == nullptr || count(quote->time) - second_ns >= kSecondNs) {
        version = first_version(quote->time, sealed, wire::step_of(settings));
        window = &windows_[version];
        if (window->size > 2 * symbols) compact(version, *window);
        second_ns = count(std::chrono::floor<std::chrono::seconds>(quote->time)) * kSecondNs;
      }
      do {
        prefetch(*ahead++);
        invariant(index(quote->symbol) < symbols, "a quote's symbol is in the book's table");
        put(version, *window, places[index(quote->symbol)],
            *price != 0 ? count(quote->time) : Tick::kNever, *price);
        ++price;
        ++quote;
      } while (quote != end && count(quote->time) - second_ns < kSecondNs);
    }
  }
}

// It takes fields, because copying a Tick that has only just been built stalls the processor.
[[gnu::always_inline]] inline void OpenWindows::put(Version version, Window& window, Place& place,
                                                    std::int64_t time_ns, std::int64_t price) {
  if (place.version != version) [[unlikely]] {
    claim(version, window, static_cast<SymbolId>(&place - places_.data()));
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
  drain(version, window, [&](const Tick& tick, bool /*is_last*/) { ticks.push_back(tick); });
  std::ranges::sort(ticks, {}, &Tick::turn);
  for (const Tick& tick : ticks)
    put(version, window, places_[index(tick.symbol)], tick.time_ns, tick.price);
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

std::optional<Version> OpenWindows::first() const {
  if (windows_.empty()) return std::nullopt;
  return windows_.begin()->first;
}

}  // namespace comove
