// Times what remembers earlier market days, over six days at a step of 1 s.
//     bench_usual INSTRUMENTS HOURS_A_DAY
#include <fmt/format.h>
#include <malloc.h>

#include <string>
#include <vector>

#include "base/symbol_key.hpp"
#include "correlation/market_steps.hpp"
#include "cpu_time.hpp"
#include "figures/usual_correlation.hpp"
#include "usual/clock.hpp"
#include "usual/memory.hpp"

namespace comove::bench {
namespace {

void print(const char* name, const std::vector<double>& ms) {
  fmt::print("{:<32} median {:.3f}  p99 {:.3f}  most {:.3f} ms\n", name, quantile(ms, 0.5),
             quantile(ms, 0.99), quantile(ms, 1));
}

void run(int instruments, double hours) {
  Random random(1);
  wire::Step step;
  step.mutable_settings()->set_step_s(1);
  for (int i = 0; i < instruments; ++i) {
    step.add_new_symbols(fmt::format("S{}", i));
    step.add_returns(static_cast<std::int32_t>(random.below(2001)) - 1000);
  }
  usual::Clock clock;
  usual::Memory memory;
  std::vector<double> stamps;
  std::vector<double> adds;
  const usual::Runs runs(1, 1);
  for (std::int64_t start = usual::kSecondsInADay; start < 7 * usual::kSecondsInADay;
       start += usual::kSecondsInADay) {
    // The steps that no memory keeps cost it nothing.
    for (auto at = runs.after(start); at - start < hours * 3600; at = runs.after(at)) {
      step.set_previous(step.version());
      step.set_version(at);
      std::ranges::shuffle(*step.mutable_returns(), random);
      stamps.push_back(cpu_ms([&] { clock.stamp(step); }));
      clock.add(step);
      adds.push_back(cpu_ms([&] { memory.add(step); }));
      step.clear_new_symbols();
    }
  }
  print("stamping a step", stamps);
  print("taking a step of a run", adds);
  const usual::PastPtr past = memory.past();
  for (const std::size_t size : {std::size_t{4}, kMostUsualMembers}) {
    std::vector<double> ms;
    std::vector<std::uint64_t> keys(size);
    for (int turn = 0; turn < 200; ++turn) {
      for (auto& key : keys) key = symbol_key(fmt::format("S{}", random.below(instruments)));
      ms.push_back(cpu_ms([&] { usual_correlation(past, keys, {}, 1); }));
    }
    print(fmt::format("a new group of {}", size).c_str(), ms);
  }
  const auto heap = ::mallinfo2();
  fmt::print("{} steps remembered, {:.0f} MB, {} bytes in a checkpoint\n", past->samples().size(),
             static_cast<double>(heap.uordblks + heap.hblkhd) / 1e6, clock.save().size());
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) {
  if (argc != 3) return fmt::print(stderr, "usage: bench_usual INSTRUMENTS HOURS_A_DAY\n"), 2;
  comove::bench::run(std::stoi(argv[1]), std::stod(argv[2]));
}
