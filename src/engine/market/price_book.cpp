#include "market/price_book.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// A tick is two dependent loads away, so each is started this many quotes before the next.
constexpr std::size_t kLookAhead = 24;

}  // namespace

bool is_usable(const Quote& quote, std::uint32_t max_spread_e4) {
  const std::int64_t bid = quote.bid.nanos;
  const std::int64_t ask = quote.ask.nanos;
  return 0 < bid && bid <= ask && ask < Price::kOne * Price::kOne &&
         __int128_t{ask - bid} * 20'000 <= __int128_t{ask + bid} * max_spread_e4;
}

std::int32_t step_return(std::int64_t a, std::int64_t b) {
  constexpr __int128_t kLimit = 1'000'000;
  const __int128_t sum = __int128_t{a} + b;
  const __int128_t scaled = __int128_t{std::abs(b - a)} * 20'000'000;
  const auto size = static_cast<std::int32_t>(std::min((2 * scaled + sum) / (2 * sum), kLimit));
  return b < a ? -size : size;
}

Version first_version(UnixNanos time, Version sealed, std::chrono::seconds step) {
  const auto second = std::max(std::chrono::floor<std::chrono::seconds>(time), sealed);
  return second - second.time_since_epoch() % step + step;
}

PriceBook::PriceBook(wire::Settings settings) : settings_(std::move(settings)) {}

PriceBook::PriceBook(const wire::BookState& state)
    : settings_(state.settings()), sealed_(to_version(state.sealed().version())) {
  for (const std::string& name : state.symbols()) symbols_.intern(name);
  slots_.resize(symbols_.size());
  for (int i = 0; i < state.sealed().symbol_size(); ++i) {
    const wire::PriceColumns& columns = state.sealed();
    const Tick tick{SymbolId{columns.symbol(i)}, columns.time_ns(i), columns.price(i)};
    prices_[join(tick.symbol)] = tick;
  }
  for (const wire::PriceColumns& columns : state.open()) {
    const Version version = to_version(columns.version());
    std::vector<Tick>& window = open_[version];
    for (int i = 0; i < columns.symbol_size(); ++i)
      put(version, window, SymbolId{columns.symbol(i)}, columns.time_ns(i), columns.price(i));
  }
}

wire::BookState PriceBook::save() const {
  const auto write = [](Version version, const std::vector<Tick>& ticks, wire::PriceColumns& out) {
    out.set_version(count(version));
    for (const Tick& tick : ticks) {
      out.add_symbol(index(tick.symbol));
      out.add_time_ns(tick.time_ns);
      out.add_price(tick.price);
    }
  };
  wire::BookState state;
  *state.mutable_settings() = settings_;
  for (const std::string& name : symbols_.names()) state.add_symbols(name);
  write(sealed_, prices_, *state.mutable_sealed());
  for (const auto& [version, window] : open_) write(version, window, *state.add_open());
  return state;
}

void PriceBook::set_settings(const wire::Settings& settings) {
  invariant(settings.step_s() == settings_.step_s(), "the step never changes");
  settings_ = settings;
}

void PriceBook::add(std::span<const Quote> quotes) {
  slots_.resize(symbols_.size());
  for (const Quote& quote : quotes) {
    invariant(index(quote.symbol) < slots_.size(), "a quote's symbol is in the book's table");
  }
  const std::uint32_t max_spread_e4 = settings_.max_spread_e4();
  // Neighbouring quotes nearly always share a second, and so a window.
  Version second = Version::min();
  Version version;
  std::vector<Tick>* window = nullptr;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    const Quote& quote = quotes[i];
    const auto quote_second = std::chrono::floor<std::chrono::seconds>(quote.time);
    if (quote_second != second) {
      second = quote_second;
      version = first_version(quote.time, sealed_, wire::step_of(settings_));
      window = &open_[version];
      if (window->size() > 2 * slots_.size()) compact(version, *window);
    }
    if (i + 2 * kLookAhead < quotes.size()) {
      __builtin_prefetch(&slots_[index(quotes[i + 2 * kLookAhead].symbol)]);
      const std::uint32_t position = slots_[index(quotes[i + kLookAhead].symbol)].position;
      if (position < window->size()) {
        // It may lie across two cache lines.
        __builtin_prefetch(&(*window)[position].time_ns);
        __builtin_prefetch(&(*window)[position].price);
      }
    }
    const bool usable = is_usable(quote, max_spread_e4);
    put(version, *window, quote.symbol, usable ? count(quote.time) : kNever,
        usable ? quote.bid.nanos + quote.ask.nanos : 0);
  }
}

// It takes fields, because copying a Tick that has only just been built stalls the processor.
[[gnu::always_inline]] inline void PriceBook::put(Version version, std::vector<Tick>& window,
                                                  SymbolId symbol, std::int64_t time_ns,
                                                  std::int64_t price) {
  Slot& slot = slots_[index(symbol)];
  if (slot.version != version) [[unlikely]] {
    slot.version = version;
    slot.position = window.size();
    window.push_back({symbol, time_ns, price});
    ++open_prices_;
  } else if (Tick& held = window[slot.position]; time_ns >= held.time_ns) {
    held.time_ns = time_ns;
    held.price = price;
  }
}

// Quotes that go back and forth between windows leave several ticks of a symbol in each.
void PriceBook::compact(Version version, std::vector<Tick>& window) {
  const std::vector<Tick> ticks = std::exchange(window, {});
  open_prices_ -= ticks.size();
  for (const Tick& tick : ticks) slots_[index(tick.symbol)].version = {};
  for (const Tick& tick : ticks) put(version, window, tick.symbol, tick.time_ns, tick.price);
}

std::uint32_t PriceBook::join(SymbolId symbol) {
  std::uint32_t& instrument = slots_[index(symbol)].instrument;
  if (instrument == kNoInstrument) {
    instrument = instruments_.size();
    instruments_.push_back(symbol);
    prices_.push_back({symbol});
  }
  return instrument;
}

std::optional<Version> PriceBook::first_open() const {
  if (open_.empty()) return std::nullopt;
  return open_.begin()->first;
}

wire::Step PriceBook::seal(Version version) {
  invariant(version > sealed_ && version <= first_open().value_or(version),
            "versions are sealed in order, and only empty ones are skipped");
  const std::vector<Tick> before = prices_;
  if (const auto window = open_.extract(version)) {
    open_prices_ -= window.mapped().size();
    for (const Tick& tick : window.mapped()) {
      Tick& price = prices_[join(tick.symbol)];
      if (tick.time_ns >= price.time_ns) price = tick;
    }
  }

  wire::Step step;
  step.set_version(count(version));
  step.set_previous(count(std::exchange(sealed_, version)));
  *step.mutable_settings() = settings_;
  step.mutable_returns()->Resize(prices_.size(), 0);
  std::string& quiet = *step.mutable_quiet();
  quiet.resize((prices_.size() + 7) / 8);
  const Version oldest = version - settings_.max_gap() * wire::step_of(settings_);
  const auto is_recent = [&](const Tick& tick) {
    return std::chrono::floor<std::chrono::seconds>(to_time(tick.time_ns)) >= oldest;
  };
  for (std::size_t i = 0; i < prices_.size(); ++i) {
    if (!is_recent(prices_[i])) quiet[i / 8] = static_cast<char>(quiet[i / 8] | 1 << i % 8);
    if (i >= before.size()) {
      step.add_new_symbols(symbols_.name(instruments_[i]));
    } else if (before[i].price != prices_[i].price && is_recent(before[i])) {
      step.set_returns(i, step_return(before[i].price, prices_[i].price));
    }
  }
  return step;
}

}  // namespace comove
