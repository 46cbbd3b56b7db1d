// What each version of a generated market costs on its way down the farm, in bytes and in
// processor time on one core. With --shock the market crashes at the 21st version.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cpu_time.hpp"
#include "farm/assembly.hpp"
#include "generator/generator.hpp"
#include "market/stepper.hpp"
#include "measure/stripe.hpp"
#include "round/graph_copy.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

struct Options {
  std::string profile = "desk";
  std::uint64_t seed = 1;
  std::uint32_t stripes = 4;
  int versions = 24;
  bool shock = false;
};

/// The correlators, and one node of each kind that they feed.
class Path {
 public:
  explicit Path(std::uint32_t stripes) : assembly_(stripes), searcher_(stripes), judge_(stripes) {
    for (std::uint32_t i = 0; i < stripes; ++i) stripes_.emplace_back(StripeId{i, stripes});
  }

  void run(const WindowPtr& window) {
    double correlate_ms = 0;
    double assemble_ms = 0;
    for (std::uint32_t i = 0; i < stripes_.size(); ++i) {
      wire::StripeUpdate update;
      correlate_ms += cpu_ms([&] { update = stripes_[i].advance(window); });
      assemble_ms += cpu_ms([&] { assembly_.add(std::move(update)); });
    }
    const wire::GraphUpdate update = assembly_.take({window->version(), window->id()});
    const double apply_ms = cpu_ms([&] { searcher_.apply(update); });
    const double judge_ms = cpu_ms([&] { judge_.apply(update, &window->symbols()); });
    fmt::print("{} {} {:.1f} {:.2f} {:.2f} {:.2f} {:016x}\n", searcher_.graph().edges(),
               update.ByteSizeLong(), correlate_ms, assemble_ms, apply_ms, judge_ms, judge_.hash());
  }

 private:
  std::vector<Stripe> stripes_;
  Assembly assembly_;
  GraphCopy searcher_;
  GraphCopy judge_;
};

void run(const Options& options) {
  const Version start = to_version(1'800'000'000);
  generator::Profile profile = generator::find_profile(options.profile);
  profile.rate = 0;  // One quote an instrument and second gives the same returns.
  profile.crashes |= options.shock;
  generator::Generator quotes({.profile = profile, .seed = options.seed, .start = start});
  wire::Settings settings = wire::default_settings();
  settings.mutable_views(0)->set_threshold_e4(generator::kThreshold * 10'000);
  SourceStepper steps(quotes, settings);
  Tape tape;
  Path path(options.stripes);

  fmt::print("edges flip_bytes correlate_ms assemble_ms apply_ms judge_ms hash\n");
  for (int done = 0; done < options.versions;) {
    tape.push(steps.next().value());
    if (tape.windows().front()->version() <= start) continue;
    path.run(tape.windows().front());
    ++done;
  }
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  comove::Options options;
  CLI::App app("Prints a line for each version. The first is a snapshot.");
  app.option_defaults()->always_capture_default();
  app.add_option("--profile", options.profile, "The generator's profile");
  app.add_option("--seed", options.seed);
  app.add_option("--stripes", options.stripes)->check(CLI::PositiveNumber);
  app.add_option("--versions", options.versions);
  app.add_flag("--shock", options.shock, "Crash the market, whatever the profile");
  CLI11_PARSE(app, argc, argv);
  comove::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
