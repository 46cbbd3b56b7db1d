// Times a residual view's parts on one thread: the day's fit, the leader's work on a step, and a
// judge's answer. Usage: bench_unwinds INSTRUMENTS
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <random>
#include <vector>

#include "factors/fit.hpp"
#include "factors/remover.hpp"
#include "round/early_round.hpp"
#include "round/round.hpp"
#include "usual/clock.hpp"
#include "usual/memory.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove::bench {
namespace {

constexpr int kMinutes = 390;
constexpr int kSectors = 12;

/// Minute bars with a market and sectors. One price in twenty stands still.
class Market {
 public:
  explicit Market(int instruments) : instruments_(instruments) {
    settings_.set_step_s(60);
    wire::make_residual(*settings_.mutable_views(0));
  }

  wire::Step next() {
    wire::Step step;
    step.set_previous(version_);
    step.set_version(version_ = 86'400 * (1 + steps_ / kMinutes) + 60 * (steps_ % kMinutes));
    *step.mutable_settings() = settings_;
    std::vector<float> shared(kSectors + 1);
    for (float& factor : shared) factor = normal_(random_);
    for (int v = 0; v < instruments_; ++v) {
      if (steps_ == 0) step.add_new_symbols(fmt::format("S{}", v));
      const float whole = shared.back() + shared[v % kSectors] + normal_(random_);
      step.add_returns(random_() % 20 == 0 ? 0 : static_cast<int>(3000 * whole));
    }
    ++steps_;
    clock_.stamp(step);
    clock_.add(step);
    return step;
  }

 private:
  int instruments_;
  wire::Settings settings_ = wire::default_settings();
  std::int64_t steps_ = 0;
  std::int64_t version_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run has the same market.
  std::normal_distribution<float> normal_;
  usual::Clock clock_;
};

double milliseconds(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return to_millis(std::chrono::steady_clock::now() - start);
}

void print_median(std::string_view what, std::vector<double> times) {
  std::ranges::sort(times);
  fmt::print("{}: {:.3f} ms\n", what, times[times.size() / 2]);
}

void run(int instruments) {
  Market market(instruments);
  usual::Memory memory;
  wire::Step first = market.next();
  const std::vector<std::string> holders(first.new_symbols().begin(), first.new_symbols().end());
  memory.add(first);
  for (int t = 0; t < 5 * kMinutes; ++t) memory.add(market.next());
  const auto table = std::make_shared<wire::FactorTable>();
  print_median("fit", {milliseconds([&] { *table = factors::fit(*memory.past()); })});
  fmt::print("table: {} symbols, {} bytes\n", table->symbols_size(), table->ByteSizeLong());

  factors::Remover remover(table, to_version(1), holders);
  Tape tape;
  tape.push(first);
  Drafter drafter;
  EarlyRound round(1, drafter, Crew::alone());
  ResultPtr last = std::make_shared<wire::Result>();
  std::vector<double> sealing;
  std::vector<double> judging;
  for (int t = 0; t < 29; ++t) {
    wire::Step step = market.next();
    sealing.push_back(milliseconds([&] { remover.apply(step); }));
    tape.push(step);
    if (t < 20) continue;
    judging.push_back(milliseconds([&] {
      last = std::make_shared<wire::Result>(
          round.decide(tape.windows().front(), last, {}, Round::kBudgetAlone));
    }));
  }
  print_median("a step's residuals", sealing);
  print_median("a result", judging);
  fmt::print("largest group by chance: {}\n",
             last->groups().empty() ? 0 : last->groups(0).members_size());
}

}  // namespace
}  // namespace comove::bench

int main(int count, char** arguments) {
  comove::bench::run(count > 1 ? std::stoi(arguments[1]) : 500);
}
