#include "sim/cluster/oracle.hpp"

#include <algorithm>
#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <numeric>

#include "base/random.hpp"
#include "market/quote_codec.hpp"

namespace comove::sim {
namespace {

using Wide = boost::multiprecision::int512_t;
using Series = std::vector<std::int64_t>;

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr std::int64_t kClamp = 1'000'000;

Wide covariance(const Series& x, const Series& y) {
  const auto sum = [](const Series& s) { return std::reduce(s.begin(), s.end()); };
  return std::ssize(x) * std::inner_product(x.begin(), x.end(), y.begin(), std::int64_t{0}) -
         sum(x) * sum(y);
}

std::uint64_t fold(const auto& numbers) {
  std::uint64_t hash = 0;
  for (const auto number : numbers) hash = mix(hash + number + 0x9E3779B97F4A7C15);
  return hash;
}

bool is_usable(const SentQuote& quote, const wire::Settings& settings) {
  return 0 < quote.bid && quote.bid <= quote.ask &&
         (quote.ask - quote.bid) * 20'000 <= (quote.ask + quote.bid) * settings.max_spread_e4();
}

/// The return at `version`, from the quotes behind its price and the one before. A missing quote
/// has the time 0.
std::int64_t return_between(const SentQuote& old, const SentQuote& now, std::int64_t version,
                            const wire::Settings& settings) {
  if (old.time_ns < (version - settings.max_gap()) * kSecond) return 0;
  const std::int64_t a = old.bid + old.ask;
  const std::int64_t b = now.bid + now.ask;
  const Wide size = (Wide{40'000'000} * std::abs(b - a) + a + b) / (2 * (a + b));
  return static_cast<std::int64_t>(size) * (b > a ? 1 : -1);
}

std::uint32_t window_of(const wire::View& view, const wire::Settings& settings) {
  return view.window() != 0 ? view.window() : settings.window();
}

std::size_t reach_of(const wire::View& view, const wire::Settings& settings) {
  const std::uint32_t earlier = view.emerging() ? settings.window() : 0;
  return earlier + window_of(view, settings) + view.horizon() - 1;
}

std::size_t reach_of(const wire::Settings& settings) {
  std::size_t reach = settings.window();
  for (const wire::View& view : settings.views()) reach = std::max(reach, reach_of(view, settings));
  return reach;
}

/// Clamps the values to `times` the median size of those that are not 0, taken as a power of two.
Series capped(Series values, std::int64_t times) {
  std::vector<std::uint64_t> sizes;
  for (const std::int64_t value : values) {
    if (value != 0) sizes.push_back(std::abs(value));
  }
  if (sizes.empty()) return values;
  std::ranges::sort(sizes);
  const auto cap = times * static_cast<std::int64_t>(std::bit_ceil(sizes[(sizes.size() - 1) / 2]));
  for (std::int64_t& value : values) value = std::clamp(value, -cap, cap);
  return values;
}

}  // namespace

Oracle::Oracle(const std::vector<wire::Record>& log) {
  std::vector<std::string> symbols;
  std::vector<Quote> batch;
  for (std::size_t position = 0; position < log.size(); ++position) {
    const wire::Record& record = log[position];
    if (record.has_seal()) seal(record.seal());
    if (!record.has_quotes()) continue;
    for (int i = 0; i < record.quotes().new_symbols_size(); ++i) {
      const std::size_t id = record.quotes().new_ids(i);
      symbols.resize(std::max(symbols.size(), id + 1));
      symbols[id] = record.quotes().new_symbols(i);
    }
    unpack_quotes(record.quotes().packed(), symbols.size(), batch);
    for (const Quote& quote : batch) {
      const std::string& symbol = symbols[index(quote.symbol)];
      uncounted_.push_back(quotes_.size());
      by_symbol_[symbol].push_back(quotes_.size());
      quotes_.push_back({{count(quote.time), symbol, quote.bid.nanos, quote.ask.nanos},
                         record.quotes().line(),
                         position});
    }
    const wire::TwinNumbers& twin = record.quotes().twin();
    std::size_t place = quotes_.size() - batch.size();
    std::uint64_t number = twin.first();
    for (int i = 0; i < twin.stored().length_size(); ++i) {
      number += twin.stored().skipped(i);
      for (auto left = twin.stored().length(i); left > 0; --left) {
        numbers_[quotes_[place++].quote] = number++;
      }
    }
  }
}

/// A tie goes to the later in the source: for twins the higher number, and else the later stored.
bool Oracle::replaces(std::size_t place, const SentQuote& price) const {
  const SentQuote& quote = quotes_[place].quote;
  if (quote.time_ns != price.time_ns) return quote.time_ns > price.time_ns;
  return !numbers_.contains(quote) || !numbers_.contains(price) ||
         numbers_.at(quote) > numbers_.at(price);
}

void Oracle::seal(const wire::Step& step) {
  const std::int64_t version = step.version();
  Sealed sealed{.settings = step.settings(), .stored = quotes_.size()};
  std::int64_t previous = 0;
  if (!sealed_.empty()) {
    previous = sealed_.rbegin()->first;
    sealed.newest_usable_ns = sealed_.rbegin()->second.newest_usable_ns;
    sealed.last_usable_version = sealed_.rbegin()->second.last_usable_version;
    sealed.swayed_from = sealed_.rbegin()->second.swayed_from;
  }

  std::map<std::string, SentQuote> before;
  std::erase_if(uncounted_, [&](std::size_t place) {
    const auto& [quote, line, record] = quotes_[place];
    if (quote.time_ns >= version * kSecond) return false;
    ++sealed.counted;
    if (quote.time_ns < previous * kSecond) {
      ++sealed.late[line];
      ever_late_.insert(quote.symbol);
    }
    if (!is_usable(quote, sealed.settings)) return true;
    sealed.newest_usable_ns = std::max(sealed.newest_usable_ns, quote.time_ns);
    sealed.last_usable_version = version;
    SentQuote& price = prices_[quote.symbol];
    before.emplace(quote.symbol, price);
    if (replaces(place, price)) price = quote;
    return true;
  });
  for (const auto& [symbol, old] : before) {
    const std::int64_t value = return_between(old, prices_[symbol], version, sealed.settings);
    if (value != 0) sealed.returns[symbol] = value;
  }
  if (!sealed.settings.trading_time() || sealed.returns.size() > few())
    sealed.swayed_from = version;
  sealed.remembered = remember(version, sealed, is_after_hours(sealed.returns));
  sealed_[version] = std::move(sealed);
}

/// No simulation lasts long enough for a breadth to expire by its age.
std::size_t Oracle::few() const {
  std::vector recent(breadths_.end() - std::min<std::ptrdiff_t>(300, std::ssize(breadths_)),
                     breadths_.end());
  std::ranges::sort(recent);
  const std::size_t rank = std::max<std::size_t>(3, recent.size() / 10);
  const std::size_t usual = recent.size() >= rank ? recent[recent.size() - rank] : 0;
  return std::min(usual / 10, 20 + usual / 100);
}

bool Oracle::is_after_hours(const Returns& returns) {
  if (returns.empty()) return false;
  for (const auto& [symbol, value] : returns) stragglers_.insert(symbol);
  if (stragglers_.size() <= few()) return true;
  breadths_.push_back(returns.size());
  stragglers_.clear();
  return false;
}

/// A version is forgotten once it is beyond the reach of the settings, and a longer reach does not
/// bring it back.
std::vector<std::int64_t> Oracle::remember(std::int64_t version, const Sealed& sealed,
                                           bool after_hours) const {
  const bool trading_time = sealed.settings.trading_time();
  std::vector<std::int64_t> versions;
  if (!trading_time || (!sealed.returns.empty() && !after_hours)) versions.push_back(version);
  if (sealed_.empty()) return versions;
  const auto& [previous, last] = *sealed_.rbegin();
  const std::size_t reach = std::min(reach_of(last.settings), reach_of(sealed.settings));
  for (auto empty = version - 1; !trading_time && empty > previous && versions.size() < reach;) {
    versions.push_back(empty--);
  }
  versions.insert(versions.end(), last.remembered.begin(), last.remembered.end());
  versions.resize(std::min(versions.size(), reach));
  return versions;
}

std::int64_t Oracle::one_step(const std::string& symbol, std::int64_t version) const {
  const auto sealed = sealed_.find(version);
  if (sealed == sealed_.end() || !sealed->second.returns.contains(symbol)) return 0;
  return sealed->second.returns.at(symbol);
}

std::set<std::string> Oracle::unfaithful_lines(std::int64_t version, const wire::View& view) const {
  const Sealed& sealed = sealed_.at(version);
  std::set<std::string> lines;
  if (sealed.remembered.empty()) return lines;
  const std::size_t reach = reach_of(view, sealed.settings);
  const std::int64_t oldest = sealed.remembered[std::min(reach, sealed.remembered.size()) - 1];
  for (const std::string& symbol : ever_late_) {
    const std::vector<std::size_t>& places = by_symbol_.at(symbol);
    // The quote behind the price at each version in the file, from the one before `oldest` on.
    std::map<std::int64_t, SentQuote> prices;
    for (const std::size_t place : places) {
      const SentQuote& quote = quotes_[place].quote;
      if (place >= sealed.stored || !is_usable(quote, sealed.settings)) continue;
      SentQuote& price = prices[std::max(oldest - 1, quote.time_ns / kSecond + 1)];
      if (replaces(place, price)) price = quote;
    }
    for (std::int64_t at = oldest; at <= version; ++at) {
      prices.emplace(at, prices[at - 1]);
      if (return_between(prices[at - 1], prices[at], at, sealed.settings) != one_step(symbol, at)) {
        lines.insert(quotes_[places.front()].line);
      }
    }
  }
  return lines;
}

struct Oracle::Window {
  /// One for each version, oldest first.
  std::vector<std::uint64_t> hashes;
  /// The series of the symbols that moved enough to have edges.
  std::map<std::string, Series> active;
  /// Each edge once, in the order of the symbols.
  std::set<std::pair<std::string, std::string>> edges;
};

/// The view's window as if it were not emerging, ending `lag` places before the sealed version.
Oracle::Window Oracle::window(const Sealed& sealed, const std::set<std::string>& symbols,
                              const wire::View& view, std::int64_t lag) const {
  const std::int64_t size = window_of(view, sealed.settings);
  const std::uint32_t usual_moves = sealed.settings.min_moves();
  const std::uint32_t min_moves =
      view.window() != 0 ? std::min(usual_moves, 2 * view.window() / 3) : usual_moves;
  Window window{.hashes = std::vector<std::uint64_t>(size)};
  std::vector<Series> across(size);
  for (const std::string& symbol : symbols) {
    const auto steps_ago = [&](std::int64_t age) {
      return age < std::ssize(sealed.remembered) ? one_step(symbol, sealed.remembered[age]) : 0;
    };
    Series x(size);
    std::uint32_t moves = 0;
    for (std::int64_t i = 0; i < size; ++i) {
      const std::int64_t age = lag + size - 1 - i;
      for (std::int64_t k = 0; k < view.horizon(); ++k)
        x[i] += std::clamp(steps_ago(age + k), -kClamp, kClamp);
      x[i] = std::clamp(x[i], -kClamp, kClamp);
      moves += steps_ago(age) != 0 ? 1 : 0;
      across[i].push_back(x[i]);
      window.hashes[i] ^= x[i] != 0 ? mix(fold(symbol) + x[i]) : 0;
    }
    if (moves >= min_moves) window.active[symbol] = view.robust() ? capped(x, 3) : x;
  }
  Series market;
  for (Series& all : across) {
    if (view.robust()) all = capped(all, 4);
    market.push_back(std::reduce(all.begin(), all.end()));
  }

  const Wide market_variance = view.market_neutral() ? covariance(market, market) : 0;
  const auto partial = [&](const Series& x, const Series& y) -> Wide {
    if (market_variance == 0) return covariance(x, y);
    return covariance(x, y) * market_variance - covariance(x, market) * covariance(y, market);
  };
  const Wide t = view.threshold_e4();
  for (const auto& [a, x] : window.active) {
    for (const auto& [b, y] : window.active) {
      if (a == b) break;
      const Wide p = partial(x, y);
      if (p <= 0 || 100'000'000 * p * p < t * t * partial(x, x) * partial(y, y)) continue;
      window.edges.emplace(b, a);
    }
  }
  return window;
}

Oracle::Graph Oracle::graph(std::int64_t version, const wire::View& view) const {
  const Sealed& sealed = sealed_.at(version);
  Graph graph;
  for (const std::int64_t at : sealed.remembered) {
    if (!sealed_.contains(at)) continue;
    for (const auto& [symbol, unused] : sealed_.at(at).returns) graph.symbols.insert(symbol);
  }
  Window own = window(sealed, graph.symbols, view, 0);
  if (view.emerging()) {
    wire::View earlier_view = view;
    earlier_view.clear_window();
    earlier_view.set_threshold_e4(3000);
    const Window earlier = window(sealed, graph.symbols, earlier_view, std::ssize(own.hashes));
    std::erase_if(own.edges, [&](const auto& edge) {
      return earlier.edges.contains(edge) || !earlier.active.contains(edge.first) ||
             !earlier.active.contains(edge.second);
    });
    own.hashes.insert(own.hashes.begin(), earlier.hashes.begin(), earlier.hashes.end());
  }
  std::uint64_t& of_edges = own.hashes.emplace_back(0);
  for (const auto& [a, b] : own.edges) {
    graph.edges.insert({{a, b}, {b, a}});
    of_edges ^= mix(fold(a) + fold(b));
  }
  graph.digest = fold(own.hashes);
  return graph;
}

}  // namespace comove::sim
