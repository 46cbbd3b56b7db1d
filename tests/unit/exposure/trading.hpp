// A random market and a book that trades in it, with every gain worked out the plain way.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/random.hpp"
#include "comove/step.pb.h"
#include "exposure/positions.hpp"
#include "view/digest.hpp"
#include "wire/settings.hpp"

namespace comove::risk {

struct Trading {
  static constexpr int kSlots = 20;
  static constexpr int kNames = 30;
  static constexpr std::int64_t kStart = 6000;

  struct Moment {
    wire::Step step;
    /// The holder of each slot.
    std::vector<std::string> holders;
    /// Returns and gaps as the step has them, and then each as money counts it.
    std::map<std::uint64_t, std::int32_t> sizes;
    std::map<std::uint64_t, std::int32_t> returns;
    std::map<std::uint64_t, std::int32_t> gaps;
    /// Those since the step before, and the book after them.
    std::vector<NewValue> trades;
    PositionsPtr positions;

    Version version() const { return to_version(step.version()); }

    double value_of(std::uint64_t key) const {
      const auto held = std::ranges::find(*positions, key, &Position::key);
      return held != positions->end() ? held->value : 0;
    }

    /// As the first of a chain.
    wire::Step named() const {
      wire::Step first = step;
      first.clear_reassigned();
      first.mutable_new_symbols()->Assign(holders.begin(), holders.end());
      return first;
    }
  };

  /// Slots change hands, versions are skipped, and now and then junk comes in a flood.
  Trading(std::uint64_t seed, int steps) : random(seed) {
    for (int name = 0; name < kNames; ++name) names.push_back(fmt::format("S{}", name));
    std::int64_t version = 0;
    for (int at = 0; at < steps; ++at) {
      Moment& moment = moments.emplace_back();
      moment.step.set_previous(version);
      version = std::max(version, kStart) + (random.chance(0.1) ? 1 + random.below(40) : 1);
      moment.step.set_version(version);
      *moment.step.mutable_settings() = wire::default_settings();
      move(moment);
      trade(moment);
    }
    moments.front().step = moments.front().named();
  }

  /// By key, of the steps after one version and up to another.
  std::map<std::uint64_t, double> gains(Version after, Version until,
                                        bool of_returns = true) const {
    std::map<std::uint64_t, double> sums;
    for (const Moment& moment : moments) {
      if (moment.version() <= after || moment.version() > until) continue;
      for (const auto& [key, value, symbol] : *moment.positions) {
        if (of_returns && moment.returns.contains(key))
          sums[key] += value * moment.returns.at(key) / 1e7;
        if (moment.gaps.contains(key)) sums[key] += value * moment.gaps.at(key) / 1e7;
      }
    }
    for (const Extra& extra : extras(after, until)) {
      sums[extra.key] += of_returns ? extra.gain : extra.of_gaps;
    }
    return sums;
  }

  struct Extra {
    Version version;
    std::uint64_t key = 0;
    double gain = 0;
    double of_gaps = 0;
  };

  /// What the changes that undo jumps add to the plain sums of those steps. Each position is cut
  /// at every value that it has had, and each slice is followed for as long as it is held.
  std::vector<Extra> extras(Version after, Version until) const {
    std::vector<const Moment*> range;
    for (const Moment& moment : moments) {
      if (moment.version() > after && moment.version() <= until) range.push_back(&moment);
    }
    std::vector<Extra> all;
    for (const std::string& name : names) {
      const std::uint64_t key = symbol_key(name);
      std::set<double> levels{0};
      for (const Moment* moment : range) levels.insert(moment->value_of(key));
      for (auto high = std::next(levels.begin()); high != levels.end(); ++high) {
        const double low = *std::prev(high);
        const double value = low < 0 ? low - *high : *high - low;
        std::vector<Jump> jumps;
        for (const Moment* moment : range) {
          const double held = moment->value_of(key);
          if (low < 0 ? held > low : held < *high) {
            jumps.clear();
          } else if (const auto extra = follow(jumps, *moment, key)) {
            all.push_back(
                {moment->version(), key, value * extra->gain / 1e7, value * extra->of_gaps / 1e7});
          }
        }
      }
    }
    return all;
  }

  /// The ratio of the price to that before a jump, and what has been counted since.
  struct Jump {
    Version version;
    double ratio = 1;
    double gain = 0;
    double of_gaps = 0;
    bool has_gap = false;
    bool is_cancelled = false;
  };

  std::optional<Extra> follow(std::vector<Jump>& jumps, const Moment& moment,
                              std::uint64_t key) const {
    if (!moment.sizes.contains(key)) return {};
    const double size = moment.sizes.at(key);
    const bool is_gap = moment.gaps.contains(key);
    const double counted = (is_gap ? moment.gaps : moment.returns).at(key);
    const auto as_return = [](double ratio) { return 2e7 * (ratio - 1) / (ratio + 1); };
    std::erase_if(jumps,
                  [&](const Jump& it) { return moment.version() - it.version > undoing_time; });
    if (std::abs(size) > 1e6) jumps.push_back({moment.version()});
    std::optional<Extra> extra;
    for (Jump& jump : jumps) {
      const double away = std::abs(as_return(jump.ratio));
      jump.ratio *= (2e7 + size) / (2e7 - size);
      jump.gain += counted;
      jump.of_gaps += is_gap ? counted : 0;
      jump.has_gap |= is_gap;
      double left = as_return(jump.ratio);
      jump.is_cancelled |= extra.has_value();
      if (jump.is_cancelled || away <= 5e5 ||
          std::abs(left) > std::max(std::min(1e6, away / 2), away / 4)) {
        continue;
      }
      left = std::round(left);
      if (std::abs(left) > 1e6) left = std::round(2e7 * left / (2e7 - left));
      extra = {.gain = left - jump.gain, .of_gaps = (jump.has_gap ? left : 0) - jump.of_gaps};
    }
    for (Jump& jump : jumps) {
      jump.gain += extra.value_or(Extra{}).gain;
      jump.of_gaps += extra.value_or(Extra{}).of_gaps;
    }
    if (jumps.size() > 32) jumps.erase(jumps.begin());
    return extra;
  }

  double gain(Version after, Version until, bool of_returns = true) const {
    double sum = 0;
    for (const auto& [key, each] : gains(after, until, of_returns)) sum += each;
    return sum;
  }

  void move(Moment& moment) {
    wire::Step& step = moment.step;
    const std::size_t slot = random.below(kSlots);
    std::swap(names[slot], names[kSlots + random.below(kNames - kSlots)]);
    step.add_reassigned()->set_slot(slot);
    step.mutable_reassigned(0)->set_symbol(names[slot]);
    moment.holders.assign(names.begin(), names.begin() + kSlots);
    for (int at = 0; const std::string& name : names) {
      const auto size = static_cast<std::int32_t>(random.below(6'000'000)) - 3'000'000;
      const auto exact = static_cast<std::int32_t>(std::lround(2e7 * size / (2e7 - size)));
      const bool is_gap = random.chance(0.1);
      const bool moves = !is_gap && random.chance(0.7);
      if (is_gap) {
        step.add_gap_symbols(name);
        step.add_gap_returns(size);
        moment.gaps[symbol_key(name)] = exact;
      }
      if (moves || is_gap) moment.sizes[symbol_key(name)] = size;
      if (moves) moment.returns[symbol_key(name)] = std::abs(size) > 1'000'000 ? exact : size;
      if (at++ < kSlots) {
        step.add_returns(moves ? size : 0);
      } else if (moves) {
        step.add_unslotted_symbols(name);
        step.add_unslotted_returns(size);
      }
    }
    for (int junk = random.chance(0.02) ? 5000 : 0; junk > 0; --junk) {
      step.add_gap_symbols(fmt::format("J{}", random()));
      step.add_gap_returns(1);
    }
  }

  void trade(Moment& moment) {
    const bool is_first = moments.size() == 1;
    for (auto left = is_first ? 20 : random.below(2) * random.below(4); left > 0; --left) {
      const std::uint64_t key = symbol_key(fmt::format("S{}", random.below(kNames + 2)));
      values[key] = random.chance(0.3) ? 0 : 2e4 * random.unit() - 1e4;
      moment.trades.push_back({moment.version() - 1s, key, values[key]});
    }
    Positions positions;
    for (const auto& [key, value] : values) {
      if (value != 0) positions.push_back({key, value});
    }
    moment.positions = moment.trades.empty() ? moments.rbegin()[1].positions
                                             : std::make_shared<const Positions>(positions);
  }

  std::chrono::seconds undoing_time = 300s;
  Random random;
  std::vector<std::string> names;
  std::map<std::uint64_t, double> values;
  std::vector<Moment> moments;
};

}  // namespace comove::risk
