#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "comove/step.pb.h"
#include "wire/rules.hpp"
#include "wire/settings.hpp"

namespace comove::test {

using Returns = std::vector<std::int32_t>;

/// A kind of view, for tests that hold in all of them.
struct Kind {
  bool market_neutral = false;
  std::uint32_t horizon = 1;
};

inline constexpr Kind kKinds[] = {{false, 1}, {true, 1}, {false, 3}, {true, 3}};

inline wire::Settings settings_for(Kind kind, std::uint32_t window, std::uint32_t threshold_e4) {
  wire::Settings settings = wire::default_settings();
  settings.set_window(window);
  settings.set_min_moves(2);
  wire::View& view = *settings.mutable_views(0);
  view.set_threshold_e4(threshold_e4);
  view.set_market_neutral(kind.market_neutral);
  view.set_horizon(kind.horizon);
  return settings;
}

/// Makes a chain of steps. Instruments are named S0, S1...
struct Steps {
  wire::Settings settings;
  std::int64_t version = 0;
  std::vector<wire::Step> made;

  /// The next step, after `empty` empty versions.
  const wire::Step& next(const Returns& returns, int empty = 0) {
    wire::Step step;
    step.set_previous(made.empty() ? 0 : version);
    step.set_version(version += (empty + 1) * settings.step_s());
    step.set_rules(wire::kRules);
    *step.mutable_settings() = settings;
    step.mutable_returns()->Assign(returns.begin(), returns.end());
    for (std::size_t v = made.empty() ? 0 : made.back().returns_size(); v < returns.size(); ++v) {
      step.add_new_symbols("S" + std::to_string(v));
    }
    return made.emplace_back(std::move(step));
  }
};

/// Returns of up to `scale` from a market factor, three sectors and noise.
inline Returns random_returns(Random& random, std::size_t instruments, int scale) {
  const auto draw = [&] { return static_cast<int>(random.below(2 * scale + 1)) - scale; };
  const int market = draw();
  const int sectors[] = {draw(), draw(), draw()};
  Returns returns(instruments);
  for (std::size_t v = 0; v < instruments; ++v) {
    const int sum = market + sectors[v % 3] + draw();
    returns[v] = random.chance(0.1) ? 0 : std::clamp(sum, -scale, scale);
  }
  return returns;
}

}  // namespace comove::test
