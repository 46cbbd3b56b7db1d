// A crash's first group, two ways: swept by the judge from the returns, or made of the missing
// edges that correlators find among the instruments closest to the market. One correlator of
// STRIPES is timed, and the network is left out, both of which favour the second way.
#include <fmt/format.h>

#include "arena/sweep.hpp"
#include "correlation/market_steps.hpp"
#include "graph/edge_set.hpp"
#include "measure/stripe.hpp"
#include "search/cliques.hpp"
#include "view/tape.hpp"

using namespace comove;

int main(int argc, char** argv) {
  bench::MarketFlags flags{.profile = "stress", .crashes = true};
  unsigned threads = 8;
  std::uint32_t stripes = 5;
  CLI::App app("Finds a crash's first group with and without the correlators.");
  flags.add_to(app);
  app.add_option("--threads", threads);
  app.add_option("--stripes", stripes);
  CLI11_PARSE(app, argc, argv);

  Crew crew(threads);
  bench::MarketSteps steps(flags);
  Tape tape;
  Links links;
  Stripe share({0, stripes}, crew);
  Stripe whole({}, crew);
  Graph graph;
  for (int i = 0; i < 316; ++i) tape.push(steps.next());
  for (int i = 0; i < 9; ++i) {
    tape.push(steps.next());
    const WindowPtr window = tape.windows().front();
    const Vertex slots = window->instruments();
    links.move_to(window, crew);
    std::vector<Vertex> all(slots);
    std::iota(all.begin(), all.end(), 0);
    std::vector<Contender> ranked;
    const auto scores = links.series().closeness({&all, 1}, crew).front();
    for (const Vertex v : all) ranked.push_back({scores[v], v});
    std::sort(ranked.begin(), ranked.end());

    Clique swept;
    const double sweep_ms = bench::time_ms(
        [&] { swept = clique_within(sweep(links, ranked, crew), 0, 1, crew).members; });
    const double stripe_ms = bench::time_ms([&] { share.advance(window); });
    while (share.prepare()) {
    }

    graph.grow(slots);
    apply_edge_set(whole.advance(window).flips(), graph);
    // The correlators are told the size to aim for, which a real design would have to guess.
    std::vector<Vertex> top;
    for (std::size_t k = 0; k < swept.size() * 11 / 10; ++k) top.push_back(ranked[k].slot);
    VertexSet set = VertexSet::none(graph);
    set.insert(top);
    std::size_t missing = 0;
    const double list_ms = bench::time_ms([&] {
      for (const Vertex v : top) missing += top.size() - 1 - set.count_in(graph.row(v));
    });
    fmt::print(
        "{} edges: swept {} in {:.1f} ms; stripe {:.1f} ms, {} missing edges listed in {:.1f}"
        " ms on one thread, a clique of {}\n",
        graph.edges(), swept.size(), sweep_ms, stripe_ms, missing / 2, list_ms,
        repair_clique(graph, set, top).size());
  }
}
