#include "sim/cluster/oracle.hpp"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <numeric>

#include "base/random.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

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

}  // namespace

Oracle::Oracle(const std::vector<wire::Record>& log) {
  std::vector<std::string> symbols;
  std::vector<Quote> batch;
  for (const wire::Record& record : log) {
    if (record.has_seal()) seal(record.seal());
    if (!record.has_quotes()) continue;
    for (const std::string& symbol : record.quotes().new_symbols()) symbols.push_back(symbol);
    unpack_quotes(record.quotes().packed(), symbols.size(), batch);
    for (const Quote& quote : batch) {
      quotes_.push_back(
          {count(quote.time), symbols[index(quote.symbol)], quote.bid.nanos, quote.ask.nanos});
      uncounted_.push_back(quotes_.back());
    }
  }
}

void Oracle::seal(const wire::Step& step) {
  const std::map<std::string, SentQuote> before = prices_;
  std::erase_if(uncounted_, [&](const SentQuote& quote) {
    if (quote.time_ns >= step.version() * kSecond) return false;
    SentQuote& price = prices_[quote.symbol];
    const bool usable = 0 < quote.bid && quote.bid <= quote.ask &&
                        (quote.ask - quote.bid) * 20'000 <=
                            (quote.ask + quote.bid) * step.settings().max_spread_e4();
    if (usable && quote.time_ns >= price.time_ns) price = quote;
    return true;
  });

  Sealed& sealed = sealed_[step.version()] = {step.settings(), {}};
  for (const auto& [symbol, now] : prices_) {
    std::int64_t& result = sealed.returns[symbol];
    const auto old = before.find(symbol);
    const std::int64_t oldest = (step.version() - step.settings().max_gap()) * kSecond;
    if (old == before.end() || old->second.time_ns < oldest) continue;
    const Wide a = old->second.bid + old->second.ask;
    const Wide b = now.bid + now.ask;
    const auto size = static_cast<std::int64_t>((40'000'000 * abs(b - a) + a + b) / (2 * (a + b)));
    result = std::min(size, kClamp) * (b > a ? 1 : -1);
  }
}

std::int64_t Oracle::one_step(const std::string& symbol, std::int64_t version) const {
  return is_sealed(version) && returns(version).contains(symbol) ? returns(version).at(symbol) : 0;
}

Oracle::Graph Oracle::graph(std::int64_t version, const std::string& view_name) const {
  const wire::Settings& settings = sealed_.at(version).settings;
  const wire::View& view = *wire::find_view(settings, view_name);
  const std::int64_t window = settings.window();
  Graph graph{.threshold_e4 = view.threshold_e4()};
  Series market(window);
  std::vector<std::uint64_t> hashes(window + 1);
  std::map<std::string, Series> active;
  for (const auto& [symbol, unused] : returns(version)) {
    graph.symbols.insert(symbol);
    Series x(window);
    std::uint32_t moves = 0;
    for (std::int64_t i = 0; i < window; ++i) {
      const std::int64_t at = version - window + 1 + i;
      for (std::int64_t k = 0; k < view.horizon(); ++k) x[i] += one_step(symbol, at - k);
      x[i] = std::clamp(x[i], -kClamp, kClamp);
      moves += one_step(symbol, at) != 0 ? 1 : 0;
      market[i] += x[i];
      hashes[i] ^= x[i] != 0 ? mix(fold(symbol) + x[i]) : 0;
    }
    if (moves >= settings.min_moves()) active[symbol] = x;
  }

  const Wide market_variance = view.market_neutral() ? covariance(market, market) : 0;
  const auto partial = [&](const Series& x, const Series& y) -> Wide {
    if (market_variance == 0) return covariance(x, y);
    return covariance(x, y) * market_variance - covariance(x, market) * covariance(y, market);
  };
  const Wide t = view.threshold_e4();
  for (const auto& [a, x] : active) {
    for (const auto& [b, y] : active) {
      if (a == b) break;
      const Wide p = partial(x, y);
      if (p <= 0 || 100'000'000 * p * p < t * t * partial(x, x) * partial(y, y)) continue;
      graph.edges.insert({{a, b}, {b, a}});
      hashes.back() ^= mix(fold(a) + fold(b));
    }
  }
  graph.digest = fold(hashes);
  return graph;
}

}  // namespace comove::sim
