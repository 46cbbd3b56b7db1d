// Times two designs that list, before a window closes, the pairs that its last step could flip. One
// keeps a sum for every pair, and one screens them all afresh at each step. The product's Stripe
// runs beside them on the same core, and checks every flip. They need AVX-512 with VNNI.

#include <fmt/format.h>

#include <map>

#include "correlation/market_steps.hpp"
#include "dense_sums.hpp"
#include "hot_list.hpp"
#include "measure/stripe.hpp"
#include "screen.hpp"
#include "view/tape.hpp"

namespace comove::experiment {
namespace {

struct Options {
  bench::MarketFlags market;
  std::uint32_t stripes = 1;
  bool dense = false;
  double z = 4;
  int steps = 300;
};

double time_cold(const auto& work) {
  bench::flush_caches();
  return bench::time_ms(work);
}

template <typename Source>
void run(const Options& options) {
  bench::MarketSteps market(options.market);
  Tape tape;
  for (std::uint32_t i = 0; i <= options.market.window; ++i) tape.absorb(market.next());
  WindowPtr window = tape.open("plain");
  const StripeId id{0, options.stripes};
  Stripe stripe(id);
  HotList<Source> design(id, window, stripe.advance(window).flips(), options.z);
  const double pairs = 0.5 * window->instruments() * window->instruments() / id.count;

  std::map<std::string, std::vector<double>> samples;
  int wrong = 0;
  for (int i = 0; i <= options.steps; ++i) {
    samples["before_ms"].push_back(time_cold([&] { design.prepare(); }));
    samples["product_before_ms"].push_back(time_cold([&] {
      while (stripe.prepare()) continue;
    }));
    tape.push(i < options.steps ? market.next() : market.crash(*window));
    const WindowPtr next = tape.windows().front();
    std::string flips, expected;
    samples["after_ms"].push_back(time_cold([&] { flips = design.close(next); }));
    samples["product_after_ms"].push_back(
        time_cold([&] { expected = stripe.advance(next).flips(); }));
    samples["listed_percent"].push_back(100 * static_cast<double>(design.listed) / pairs);
    samples["loud_percent"].push_back(100.0 * design.loud_slots / next->instruments());
    wrong += flips == expected ? 0 : 1;
    design.apply(expected);
    window = next;
  }
  for (auto& [name, values] : samples) {
    const double crash = values.back();
    values.pop_back();
    fmt::print("{:18} p50 {:7.2f}  p99 {:7.2f}  crash {:7.2f}\n", name,
               bench::quantile(values, 0.5), bench::quantile(values, 0.99), crash);
  }
  fmt::print("{} MB for the source and {} for the list; {} steps wrong\n",
             design.source_bytes() / 1'000'000, design.listed * 8 / 1'000'000, wrong);
}

}  // namespace
}  // namespace comove::experiment

int main(int argc, char** argv) {
  using namespace comove::experiment;
  Options options;
  CLI::App app{"Times a hot list against the product's stripe."};
  options.market.add_to(app);
  app.add_option("--stripes", options.stripes, "Time one of this many");
  app.add_option("--steps", options.steps);
  app.add_option("-z", options.z, "A return of more standard deviations is loud");
  app.add_flag("--dense", options.dense, "Keep a sum for every pair, in place of screening");
  CLI11_PARSE(app, argc, argv);
  options.dense ? run<DenseSums>(options) : run<Screen>(options);
  return 0;
}
