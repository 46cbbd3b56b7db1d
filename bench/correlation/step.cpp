// Times one stripe of a generated market: a rebuild, ordinary steps, and a crash with the steps
// after it. Prints one JSON object.

#include <fmt/format.h>
#include <hwy/targets.h>
#include <sys/resource.h>

#include <map>

#include "../cpu_time.hpp"
#include "graph/edge_set.hpp"
#include "market_steps.hpp"
#include "measure/stripe.hpp"
#include "screen/json.hpp"
#include "view/tape.hpp"

namespace comove::bench {
namespace {

struct Options {
  MarketFlags market;
  std::uint32_t stripes = 1;
  unsigned threads = 1;
  bool avx2 = false;
  bool replay = false;
  int steps = 200;
};

/// The samples of each figure, by name.
using Samples = std::map<std::string, std::vector<double>>;

/// A correlator without its links.
class Subject {
 public:
  explicit Subject(const Options& options)
      : replay_(options.replay), crew_(options.threads), stripes_(options.market.views.size()) {
    for (Stripe& stripe : stripes_) stripe = Stripe({0, options.stripes}, crew_);
  }

  Tape& tape() { return tape_; }

  void take(const wire::Step& step, Samples& samples) {
    if (!replay_) flush_caches();
    std::vector<std::string> flips;
    samples["step_cpu_ms"].push_back(cpu_ms([&] {
      samples["step_ms"].push_back(time_ms([&] {
        samples["tape_ms"].push_back(time_ms([&] { tape_.push(step); }));
        for (std::size_t i = 0; i < stripes_.size(); ++i) {
          flips.push_back(stripes_[i].advance(tape_.windows()[i]).flips());
        }
      }));
    }));
    samples["flips"].push_back(check_edge_set(flips.front(), kMaxInstruments));
    samples["bytes"].push_back(flips.front().size());
    if (replay_) return;
    flush_caches();
    samples["prepare_ms"].push_back(time_ms([&] {
      for (Stripe& stripe : stripes_) {
        while (stripe.prepare()) continue;
      }
    }));
  }

  std::uint64_t edges() const {
    return check_edge_set(stripes_.front().snapshot().flips(), kMaxInstruments);
  }

 private:
  bool replay_;
  Crew crew_;
  Tape tape_;
  std::vector<Stripe> stripes_;
};

void run(const Options& options) {
  if (options.avx2) hwy::SetSupportedTargetsForTest(HWY_AVX2);
  MarketSteps market(options.market);
  Subject subject(options);
  for (auto i = wire::reach(options.market.settings()); i > 0; --i) {
    subject.tape().absorb(market.next());
  }
  Samples rebuild, usual, crash, after;
  subject.take(market.next(), rebuild);
  for (int i = 0; i < options.steps; ++i) subject.take(market.next(), usual);
  const WindowPtr window = subject.tape().windows().front();
  const auto ms = [](double value) { return screen::rounded(value, 2); };
  boost::json::object figures{{"instruments", window->instruments()},
                              {"edges", subject.edges()},
                              {"rebuild_ms", ms(rebuild["step_ms"][0])}};
  for (const auto& [name, values] : usual) {
    figures[name] = {{"p50", ms(quantile(values, 0.5))}, {"p99", ms(quantile(values, 0.99))}};
  }
  subject.take(market.crash(*window), crash);
  for (int i = 0; i < 10; ++i) subject.take(market.next(), after);
  figures["crash"] = {{"step_ms", ms(crash["step_ms"][0])},
                      {"prepare_ms", ms(options.replay ? 0 : crash["prepare_ms"][0])},
                      {"edges", subject.edges()},
                      {"worst_after_ms", ms(quantile(after["step_ms"], 1))}};
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  figures["peak_mib"] = usage.ru_maxrss / 1024 - (options.replay ? 0 : kFlushMib);
  fmt::print("{}\n", screen::compact(figures));
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  comove::bench::Options options;
  CLI::App app{"Times one stripe of the correlation matrix."};
  options.market.add_to(app);
  app.add_option("--stripes", options.stripes, "Time one of this many")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--steps", options.steps)->check(CLI::PositiveNumber);
  app.add_flag("--avx2", options.avx2, "Use nothing better than AVX2");
  app.add_flag("--replay", options.replay, "Prepare nothing, and leave the caches alone");
  CLI11_PARSE(app, argc, argv);
  comove::bench::run(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
