#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sim/cluster/history.hpp"

namespace comove::sim {

/// Recomputes every window from a log's quotes, naively and with none of the system's arithmetic.
/// The step is one second.
class Oracle {
 public:
  using Returns = std::map<std::string, std::int64_t>;

  struct Graph {
    std::set<std::string> symbols;
    /// Each edge in both orders.
    std::set<std::pair<std::string, std::string>> edges;
    std::uint64_t digest = 0;
    std::uint32_t threshold_e4 = 0;
  };

  explicit Oracle(const std::vector<wire::Record>& log);

  /// In log order.
  const std::vector<SentQuote>& quotes() const { return quotes_; }

  bool is_sealed(std::int64_t version) const { return sealed_.contains(version); }
  /// For every instrument of a sealed version.
  const Returns& returns(std::int64_t version) const { return sealed_.at(version).returns; }
  Graph graph(std::int64_t version, const std::string& view) const;

 private:
  struct Sealed {
    wire::Settings settings;
    Returns returns;
  };

  void seal(const wire::Step& step);
  std::int64_t one_step(const std::string& symbol, std::int64_t version) const;

  std::vector<SentQuote> quotes_;
  std::vector<SentQuote> uncounted_;
  std::map<std::string, SentQuote> prices_;
  std::map<std::int64_t, Sealed> sealed_;
};

}  // namespace comove::sim
