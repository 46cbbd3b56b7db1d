#include "sim/cluster/market.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/quote.hpp"

namespace comove::sim {
namespace {

constexpr std::int64_t kCent = Price::kOne / 100;
constexpr Duration kTick = 50ms;

/// The same for every producer, so that instruments on different lines move together.
std::int64_t level(std::uint64_t factor, UnixNanos time, std::int64_t cents) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return static_cast<std::int64_t>(mix(mix(factor) + count(second)) % cents) * kCent;
}

/// What the exchange publishes for one line, a tick at a time.
class Exchange {
 public:
  Exchange(Random& random, const RoughLine& line, int number, int lines)
      : random_(random), line_(line), number_(number) {
    for (int instrument = number; instrument < kInstruments; instrument += lines) {
      // A thin instrument hovers around `min_moves`, so it keeps gaining and losing its edges.
      const bool thin = line.churns && random.chance(0.25);
      listings_.push_back({.instrument = instrument, .activity = thin ? 0.025 : line.activity});
    }
  }

  /// In time order.
  std::vector<SentQuote> tick(UnixNanos start) {
    std::vector<SentQuote> quotes;
    for (Listing& listing : listings_) {
      if (line_.churns && random_.chance(0.002)) ++listing.generation;
      if (line_.churns && random_.chance(0.002)) listing.halted_until = start + up_to(random_, 25s);
      if (start < listing.halted_until || !random_.chance(listing.activity)) continue;
      quotes.push_back(draw_quote(random_, listing.instrument,
                                  fmt::format("S{}.{}", listing.instrument, listing.generation),
                                  start + up_to(random_, kTick - 1ns)));
    }
    if (line_.churns && random_.chance(0.01)) add_junk(quotes, start);
    std::ranges::sort(quotes);
    return quotes;
  }

 private:
  struct Listing {
    int instrument = 0;
    double activity = 0;
    int generation = 0;
    UnixNanos halted_until;
  };

  /// The names come from a pool, so that some are seen again and have a move or two.
  void add_junk(std::vector<SentQuote>& quotes, UnixNanos start) {
    for (auto left = random_.below(100); left > 0; --left) {
      const std::string symbol = fmt::format("J{}.{}", number_, random_.below(300));
      SentQuote& quote =
          quotes.emplace_back(draw_quote(random_, 0, symbol, start + up_to(random_, kTick - 1ns)));
      if (random_.chance(0.5)) quote.bid = quote.ask = 0;
    }
  }

  Random& random_;
  const RoughLine& line_;
  int number_;
  std::vector<Listing> listings_;
};

void lose_packets(Random& random, Source& source) {
  source.is_lossy = true;
  // The checker knows a quote by its content, and coarse stamps now and then give two the same.
  std::set<SentQuote> seen;
  std::erase_if(source.arrivals, [&](const auto& each) { return !seen.insert(each.quote).second; });
  const double rate = random.chance(0.5) ? 0.005 : 0.08;
  const double noticed = 0.5 * static_cast<double>(random.below(3));
  source.stride = std::array{0, 1, 1000}.at(random.below(3));
  std::array<Loss, 2> packet{};
  for (Source::Arrival& arrival : source.arrivals) {
    if (random.chance(0.3)) {
      std::ranges::generate(packet, [&] {
        if (!random.chance(rate)) return Loss::kNone;
        return random.chance(noticed) ? Loss::kNoticed : Loss::kUnnoticed;
      });
      if (source.stride != 0 && packet[0] == Loss::kUnnoticed && packet[1] == Loss::kUnnoticed) {
        packet[1] = Loss::kNoticed;
      }
    }
    arrival.losses = packet;
  }
}

}  // namespace

SentQuote draw_quote(Random& random, int instrument, std::string symbol, UnixNanos time) {
  // The last digits are the quote's own, so that the checker can tell any two apart.
  const auto serial = static_cast<std::int64_t>(random.below(kCent));
  const std::int64_t bid = 100 * Price::kOne + level(99, time, 10) +
                           level(instrument % 4, time, 20) +
                           static_cast<std::int64_t>(random.below(12)) * kCent + serial;
  const std::int64_t spread = random.chance(0.97) ? kCent : random.chance(0.5) ? -kCent : bid;
  return {count(time), std::move(symbol), bid, bid + spread};
}

Source make_source(Random& random, const RoughLine& line, int number, int lines, UnixNanos end) {
  Exchange exchange(random, line, number, lines);
  Source source;
  UnixNanos in_order;
  for (UnixNanos start = line.opens; start < line.closes.value_or(end); start += kTick) {
    const auto covers = [&](const auto& span) { return span.from <= start && start < span.to; };
    if (std::ranges::any_of(line.silences, covers)) continue;
    const Duration lag = line.lag + up_to(random, line.jitter);
    for (SentQuote& quote : exchange.tick(start)) {
      in_order = std::max(in_order, to_time(quote.time_ns) + lag);
      const Duration extra = random.chance(0.1) ? up_to(random, line.disorder) : 0s;
      quote.time_ns -= quote.time_ns % line.stamp.count();
      source.arrivals.push_back({in_order + extra, std::move(quote)});
    }
  }
  std::ranges::stable_sort(source.arrivals, {}, &Source::Arrival::at);
  if (line.lossy_twins) lose_packets(random, source);
  return source;
}

}  // namespace comove::sim
