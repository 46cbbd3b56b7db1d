#include "replay/export.hpp"

#include <fmt/compile.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/cores.hpp"
#include "base/csv.hpp"
#include "base/error.hpp"
#include "graph/dimacs.hpp"
#include "graph/edge_set.hpp"
#include "measure/stripe.hpp"
#include "view/digest.hpp"
#include "view/exact.hpp"

namespace comove {
namespace {

/// A larger graph is computed in several stripes, which holds their pairs to 256 MB.
constexpr std::uint64_t kPairsAtOnce = 224 << 20;

/// An instrument, with its returns side by side in memory.
struct Series {
  std::string field;
  Vertex slot = 0;
  Loading loading;
  std::vector<std::int64_t> returns;
};

/// Sorted by symbol.
std::vector<Vertex> find_instruments(const Window& window, std::span<const std::string> symbols) {
  const std::vector<std::string>& names = window.symbols().names;
  for (const std::string& symbol : symbols) {
    if (std::ranges::find(names, symbol) == names.end()) {
      throw Error("there is no instrument \"{}\" that moved in the window of version {}", symbol,
                  count(window.version()));
    }
  }
  std::vector<Vertex> found;
  for (Vertex v = 0; v < window.instruments(); ++v) {
    if (symbols.empty() || std::ranges::find(symbols, names[v]) != symbols.end()) {
      found.push_back(v);
    }
  }
  std::ranges::sort(found, {}, [&](Vertex v) -> const std::string& { return names[v]; });
  return found;
}

}  // namespace

void export_graph(std::ostream& out, const WindowPtr& window) {
  Graph graph(window->instruments());
  const std::uint32_t stripes = std::uint64_t{graph.size()} * graph.size() / 2 / kPairsAtOnce + 1;
  Crew crew(count_cores());
  for (std::uint32_t i = 0; i < stripes; ++i) {
    apply_edge_set(Stripe({i, stripes}, crew).advance(window).flips(), graph);
  }
  const Symbols& symbols = window->symbols();
  out << fmt::format("c version {}\nc view {}\nc threshold {}\nc digest {:016x}\n",
                     count(window->version()), window->view().name(), window->threshold_e4() / 1e4,
                     digest(*window, hash_graph(graph, symbols)));
  for (Vertex v = 0; v < graph.size(); ++v) {
    if (!symbols.names[v].empty()) out << fmt::format("c v {} {}\n", v + 1, symbols.names[v]);
  }
  write_dimacs(out, graph);
}

void export_correlations(std::ostream& out, const Window& window,
                         std::span<const std::string> symbols, double least) {
  std::vector<Series> all;
  for (const Vertex v : find_instruments(window, symbols)) {
    Series series{csv_cell(window.symbols().names[v]), v, loading(window, v)};
    for (const Place& place : window.places()) series.returns.push_back(window.at(place, v));
    if (series.loading.spread > 0) all.push_back(std::move(series));
  }
  out << "a,b,correlation\n";
  fmt::memory_buffer rows;
  for (auto a = all.begin(); a != all.end() && out; ++a) {
    rows.clear();
    for (auto b = a + 1; b != all.end(); ++b) {
      const std::int64_t products = std::transform_reduce(a->returns.begin(), a->returns.end(),
                                                          b->returns.begin(), std::int64_t{0});
      const double value = correlation(window, a->slot, a->loading, b->slot, b->loading, products);
      if ((window.view().residual() ? std::abs(value) : value) < least) continue;
      fmt::format_to(fmt::appender(rows), FMT_COMPILE("{},{},{}\n"), a->field, b->field, value);
    }
    out.write(rows.data(), std::ssize(rows));
  }
}

}  // namespace comove
