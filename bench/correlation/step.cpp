// Times one stripe on one core: a rebuild, ordinary steps and a crash. Prints one JSON object.

#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cmath>
#include <random>
#include <vector>

#include "base/random.hpp"
#include "graph/edge_set.hpp"
#include "measure/stripe.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

struct Options {
  Vertex instruments = 4000;
  std::uint32_t stripes = 1;
  std::uint32_t threshold_e4 = 4000;
  std::uint32_t horizon = 1;
  bool market_neutral = false;
  bool avx2 = false;
  bool warm = false;
  int steps = 200;
};

/// Returns of about 2 basis points, from a market, 11 sectors, 66 industries and noise.
class Market {
 public:
  explicit Market(const Options& options) {
    *step_.mutable_settings() = wire::default_settings();
    wire::View& view = *step_.mutable_settings()->mutable_views(0);
    view.set_threshold_e4(options.threshold_e4);
    view.set_horizon(options.horizon);
    view.set_market_neutral(options.market_neutral);
    for (Vertex v = 0; v < options.instruments; ++v) {
      stocks_.push_back({0.25 + 0.5 * random_.unit(), random_.below(kIndustries)});
      step_.add_new_symbols(std::to_string(v));
    }
  }

  /// `crash` is added to the market's move, in standard deviations.
  const wire::Step& next(double crash = 0) {
    if (step_.version() > 0) step_.clear_new_symbols();
    step_.set_previous(step_.version());
    step_.set_version(step_.version() + 1);
    step_.clear_returns();
    const double market = normal_(random_) + crash;
    std::array<double, kSectors + kIndustries> factors{};
    for (double& factor : factors) factor = normal_(random_);
    for (const auto& [beta, industry] : stocks_) {
      const double move = beta * market + 0.3 * factors[industry % kSectors] +
                          0.2 * factors[kSectors + industry] +
                          std::sqrt(0.87 - beta * beta) * normal_(random_);
      step_.add_returns(static_cast<std::int32_t>(2000 * move));
    }
    return step_;
  }

 private:
  static constexpr std::size_t kSectors = 11;
  static constexpr std::size_t kIndustries = 66;

  struct Stock {
    double beta;
    std::size_t industry;
  };

  Random random_{1};
  std::normal_distribution<double> normal_;
  std::vector<Stock> stocks_;
  wire::Step step_;
};

template <typename Work>
double time_ms(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return to_millis(std::chrono::steady_clock::now() - start);
}

double quantile(std::vector<double> samples, double share) {
  std::ranges::sort(samples);
  return samples[static_cast<std::size_t>(share * (samples.size() - 1))];
}

void run(const Options& options) {
  if (options.avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  Market market(options);
  Tape tape;
  Stripe stripe({0, options.stripes});
  Graph graph(options.instruments);
  // A live node has a second between steps, in which other work takes over the caches.
  std::vector<char> other_work(options.warm ? 0 : 256 << 20);
  std::string flips;
  const auto advance = [&](const wire::Step& step) {
    for (std::size_t i = 0; i < other_work.size(); i += 64) ++other_work[i];
    return time_ms([&] {
      tape.push(step);
      flips = stripe.advance(tape.windows().front()).flips();
    });
  };
  const auto apply = [&] { return time_ms([&] { apply_edge_set(flips, graph); }); };
  const auto report = [&](std::string_view name, double taken_ms) {
    fmt::print(R"(,"{0}_ms":{1:.2f},"{0}_flips":{2},"{0}_bytes":{3},"{0}_apply_ms":{4:.2f})", name,
               taken_ms, check_edge_set(flips, graph.size()), flips.size(), apply());
  };

  fmt::print(R"({{"instruments":{},"stripes":{})", options.instruments, options.stripes);
  for (std::uint32_t i = 0; i < 300 + options.horizon; ++i) tape.push(market.next());
  report("rebuild", advance(market.next()));
  std::vector<double> times;
  for (int i = 0; i < options.steps; ++i) {
    times.push_back(advance(market.next()));
    apply();
  }
  advance(market.next());
  report("step", quantile(times, 0.5));
  fmt::print(R"(,"step_p99_ms":{:.2f},"edges":{})", quantile(times, 0.99), graph.edges());
  report("shock", advance(market.next(-40)));
  fmt::print("}}\n");
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  comove::Options options;
  CLI::App app{"Times one stripe of the correlation matrix on one core."};
  app.add_option("--instruments", options.instruments)->check(CLI::Range(1, 65'536));
  app.add_option("--stripes", options.stripes, "Time one of this many")->check(CLI::PositiveNumber);
  app.add_option("--threshold-e4", options.threshold_e4);
  app.add_option("--horizon", options.horizon);
  app.add_option("--steps", options.steps)->check(CLI::PositiveNumber);
  app.add_flag("--market-neutral", options.market_neutral);
  app.add_flag("--avx2", options.avx2, "Use nothing better than AVX2");
  app.add_flag("--warm", options.warm, "Leave the caches alone between steps, as a replay does");
  CLI11_PARSE(app, argc, argv);
  comove::run(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
