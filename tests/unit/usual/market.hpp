#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "usual/clock.hpp"
#include "usual/runs.hpp"

namespace comove::usual {

inline constexpr std::int64_t kDay = kSecondsInADay;
inline constexpr std::int64_t kHour = 3600;
inline constexpr std::int64_t kMidnight = 19'000 * kDay;

/// Seals steps as a ledger does. Each names all its slots.
struct Market {
  const wire::Step& seal(std::int64_t version, const std::vector<std::int32_t>& returns) {
    wire::Step step;
    step.set_version(version);
    step.set_previous(steps.empty() ? 0 : steps.back().version());
    step.mutable_settings()->set_step_s(step_s);
    step.set_instruments(returns.size());
    for (const std::int32_t value : returns) {
      step.add_new_symbols("S" + std::to_string(step.returns_size()));
      step.add_returns(value);
    }
    clock.stamp(step);
    clock.add(step);
    return steps.emplace_back(std::move(step));
  }

  std::uint32_t step_s = 60;
  Clock clock;
  std::vector<wire::Step> steps;
};

}  // namespace comove::usual
