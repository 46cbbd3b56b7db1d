#include "reference.hpp"

#include <algorithm>
#include <boost/process.hpp>
#include <optional>
#include <sstream>

#include "base/error.hpp"
#include "graph/dimacs.hpp"

namespace comove::bench {
namespace {

constexpr Work kShortSearch = 1'000'000;

/// The part of `left` that can hold a clique of `size`: each vertex has size - 1 neighbours in it.
Graph core_of(const Graph& graph, VertexSet left, std::size_t size) {
  for (std::uint32_t before = 0; std::exchange(before, left.count()) != left.count();) {
    for (const Vertex v : left.members()) {
      if (left.count_in(graph.row(v)) + 1 < size) left.erase(v);
    }
  }
  const std::vector<Vertex> kept = left.members();
  Graph core(kept.size());
  for (Vertex a = 0; a < kept.size(); ++a) {
    for (Vertex b = 0; b < a; ++b) {
      if (graph.adjacent(kept[a], kept[b])) core.flip(a, b);
    }
  }
  return core;
}

std::optional<std::size_t> solve_exactly(const std::string& solver, const Graph& graph) {
  namespace process = boost::process;
  process::opstream input;
  process::ipstream output;
  process::child child("/bin/sh", "-c", solver, (process::std_in < input),
                       (process::std_out > output));
  write_dimacs(input, graph);
  input.flush();
  input.pipe().close();
  std::string last;
  for (std::string line; std::getline(output, line);) last = line;
  child.wait();
  if (child.exit_code() != 0) return std::nullopt;
  std::size_t size = 0;
  if (!(std::istringstream(last) >> size)) throw Error("the solver ended with \"{}\"", last);
  return size;
}

Clique search_among(const Graph& graph, const VertexSet& allowed, Work work) {
  Search search(graph.edges());
  search.rebase(graph, allowed);
  search.run(work);
  return search.best();
}

}  // namespace

void Reference::add_options(CLI::App& app) {
  app.add_option("--solver", solver,
                 "A command that reads a DIMACS graph and prints its largest clique's size last");
  app.add_option("--solver-ranks", solver_ranks, "How many ranks the solver is asked about")
      ->capture_default_str();
  app.add_option("--reference-work", work, "For each rank that no solver settles, in millions")
      ->capture_default_str();
}

std::vector<RankCheck> check_ranks(const Graph& graph, const Groups& groups,
                                   const std::vector<std::vector<Vertex>>& plants,
                                   const Reference& reference) {
  std::vector<RankCheck> checks;
  VertexSet left = VertexSet::all(graph);
  for (const Clique& group : groups) {
    if (!graph.is_clique(group)) throw Error("group {} is not a clique", checks.size() + 1);
    std::optional<std::size_t> proven;
    if (!reference.solver.empty() && checks.size() < reference.solver_ranks) {
      proven = solve_exactly(reference.solver, core_of(graph, left, group.size()));
    }
    if (proven && *proven < group.size()) throw Error("the solver missed a known clique");
    std::size_t best = proven.value_or(group.size());
    if (!proven) {
      const auto work = static_cast<Work>(reference.work * 1e6);
      best = std::max(best, search_among(graph, left, work).size());
      for (std::vector<Vertex> plant : plants) {
        std::erase_if(plant, [&](Vertex v) { return !left.contains(v); });
        best = std::max(best, clique_within(graph, plant).size());
      }
    }
    checks.push_back({group.size(), best, proven.has_value()});
    left.erase(group);
  }
  return checks;
}

Clique clique_within(const Graph& graph, const std::vector<Vertex>& members) {
  VertexSet allowed = VertexSet::none(graph);
  allowed.insert(members);
  return search_among(graph, allowed, kShortSearch);
}

}  // namespace comove::bench
