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
/// It knows instruments by their symbols alone. From a seal it takes only the version, the settings
/// and the place among the quotes. The step is one second.
class Oracle {
 public:
  /// By symbol. Returns of 0 are left out.
  using Returns = std::map<std::string, std::int64_t>;

  struct StoredQuote {
    SentQuote quote;
    std::string line;
    /// The place of its record in the log.
    std::size_t record = 0;
  };

  struct Graph {
    /// All that have an edge, and perhaps others.
    std::set<std::string> symbols;
    /// Each edge in both orders.
    std::set<std::pair<std::string, std::string>> edges;
    std::uint64_t digest = 0;
  };

  struct Sealed {
    wire::Settings settings;
    Returns returns;
    /// How many quotes count from this version on, and by line how many of those came late.
    std::size_t counted = 0;
    std::map<std::string, std::int64_t> late;
    /// The greatest time among the usable quotes so far, and the last version that one counted for.
    std::int64_t newest_usable_ns = 0;
    std::int64_t last_usable_version = 0;
    /// How many quotes the log had before the seal.
    std::size_t stored = 0;
    /// The versions whose returns are remembered, newest first. Older ones count as 0.
    std::vector<std::int64_t> remembered;
    /// The late quotes of the versions from this one on may have decided that it takes a place: in
    /// trading time it is the last in which more than a few moved.
    std::int64_t swayed_from = 0;
  };

  explicit Oracle(const std::vector<wire::Record>& log);

  /// In log order.
  const std::vector<StoredQuote>& quotes() const { return quotes_; }
  /// The versions that have a seal of their own. Those between them were empty.
  const std::map<std::int64_t, Sealed>& sealed() const { return sealed_; }

  Graph graph(std::int64_t version, const wire::View& view) const;

  /// The lines that carry a symbol whose returns, in the view's window at `version`, are not those
  /// that a file of all quotes stored until then would give.
  std::set<std::string> unfaithful_lines(std::int64_t version, const wire::View& view) const;

 private:
  struct Window;

  Window window(const Sealed& sealed, const std::set<std::string>& symbols, const wire::View& view,
                std::int64_t lag) const;
  void seal(const wire::Step& step);
  bool replaces(std::size_t place, const SentQuote& price) const;
  /// The most instruments that do not make a market.
  std::size_t few() const;
  bool is_after_hours(const Returns& returns);
  std::vector<std::int64_t> remember(std::int64_t version, const Sealed& sealed,
                                     bool after_hours) const;
  std::int64_t one_step(const std::string& symbol, std::int64_t version) const;

  std::vector<StoredQuote> quotes_;
  /// Those of twins, by quote.
  std::map<SentQuote, std::uint64_t> numbers_;
  /// Places in `quotes_`.
  std::vector<std::size_t> uncounted_;
  std::map<std::string, std::vector<std::size_t>> by_symbol_;
  /// The symbols that have ever had a late quote. No other can differ from the file.
  std::set<std::string> ever_late_;
  std::map<std::string, SentQuote> prices_;
  std::map<std::int64_t, Sealed> sealed_;
  /// How many moved in each version in which the market was open, and who has moved since.
  std::vector<std::size_t> breadths_;
  std::set<std::string> stragglers_;
};

}  // namespace comove::sim
