#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "generator/profile.hpp"

namespace comove::cli {

/// The flags of `gen` that make its market and its feed as untidy as real ones. Each replaces the
/// profile's own value.
struct RoughnessFlags {
  std::vector<std::uint32_t> lags_ms;
  std::optional<std::uint32_t> jitter_ms;
  std::optional<std::uint32_t> disorder_ms;
  std::optional<std::uint32_t> delay_s;
  std::optional<std::pair<std::uint32_t, std::uint32_t>> silence_s;
  std::optional<double> churn;
  std::optional<std::uint32_t> junk;
  std::optional<double> skew;
  std::optional<std::uint32_t> tails;

  void add_to(CLI::App& command);

  /// Throws Error for values that do not go together.
  void apply_to(generator::Profile& profile) const;
};

}  // namespace comove::cli
